package io.tidemark.api.write;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;

/**
 * The answer to a {@link Submission}.
 *
 * @param epoch that in which the write was saved; 0 if that is unknown
 * @param askedMillis the shortest time between frames that a host of the table has asked for, by
 *     which a writer paces its requests; 0 if none has
 */
public record Confirmation(Receipt receipt, long epoch, int askedMillis) {
  public Confirmation(Receipt receipt, long epoch) {
    this(receipt, epoch, 0);
  }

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
    return FieldWriter.toBytes(
        out -> out.message(1, receipt, Receipt::write).fixed(2, epoch).uint(3, askedMillis));
  }

  public static Confirmation fromBytes(byte[] bytes) {
    var in = FieldReader.of(bytes);
    return new Confirmation(
        in.message(1, Receipt::read), in.fixed(2), in.upTo(3, Integer.MAX_VALUE));
  }
}
