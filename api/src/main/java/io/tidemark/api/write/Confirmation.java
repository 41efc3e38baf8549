package io.tidemark.api.write;

import io.tidemark.core.FieldReader;
import io.tidemark.core.FieldWriter;
import io.tidemark.core.Restart;

/**
 * The answer to a {@link Submission}.
 *
 * @param restart see {@link Restart#before}; 0 from release 0.2.0, which sends only the receipt
 */
public record Confirmation(Receipt receipt, long restart) {
  /** A confirmed position. A request for a new id may carry one, and is told if it is lost. */
  public record Place(long position, long restart) {
    public byte[] toBytes() {
      return FieldWriter.toBytes(out -> out.uint(1, position).fixed(2, restart));
    }

    public static Place fromBytes(byte[] bytes) {
      var in = FieldReader.of(bytes);
      return new Place(in.uint(1), in.fixed(2));
    }
  }

  public byte[] toBytes() {
    return FieldWriter.toBytes(out -> out.message(1, receipt, Receipt::write).fixed(2, restart));
  }

  public static Confirmation fromBytes(byte[] bytes) {
    var in = FieldReader.of(bytes);
    return new Confirmation(in.message(1, Receipt::read), in.fixed(2));
  }
}
