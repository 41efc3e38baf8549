package io.tidemark.api.write;

import io.tidemark.core.FieldReader;
import io.tidemark.core.FieldWriter;

/**
 * The answer to a {@link Submission}.
 *
 * @param epoch that in which the write was saved; 0 if that is unknown
 */
public record Confirmation(Receipt receipt, long epoch) {
  /** A confirmed position. A request for a new id may carry one, and is told if it is lost. */
  public record Place(long position, long epoch) {
    public byte[] toBytes() {
      return FieldWriter.toBytes(out -> out.uint(1, position).fixed(2, epoch));
    }

    public static Place fromBytes(byte[] bytes) {
      var in = FieldReader.of(bytes);
      return new Place(in.uint(1), in.fixed(2));
    }
  }

  public byte[] toBytes() {
    return FieldWriter.toBytes(out -> out.message(1, receipt, Receipt::write).fixed(2, epoch));
  }

  public static Confirmation fromBytes(byte[] bytes) {
    var in = FieldReader.of(bytes);
    return new Confirmation(in.message(1, Receipt::read), in.fixed(2));
  }
}
