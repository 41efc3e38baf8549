package io.tidemark.api.write;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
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
      return new Encoder().varint(position).i64(restart).toBytes();
    }

    public static Place fromBytes(byte[] bytes) {
      return Decoder.whole(bytes, in -> new Place(in.varint(), in.i64()));
    }
  }

  public void encode(Encoder out) {
    receipt.encode(out);
    out.i64(restart);
  }

  public static Confirmation fromBytes(byte[] bytes) {
    return Decoder.whole(
        bytes, in -> new Confirmation(Receipt.decode(in), in.hasMore() ? in.i64() : 0));
  }
}
