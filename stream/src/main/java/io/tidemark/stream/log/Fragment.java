package io.tidemark.stream.log;

import io.tidemark.core.Batch;
import io.tidemark.core.Limits;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.Arrays;

/**
 * A piece of a large batch on the wire. A parent cuts each as the link takes it, so a child costs
 * it a few fragments and never a copy of the batch. An {@link Assembly} joins them.
 *
 * @param piece the batch, with only this fragment of its packed bytes
 * @param length of all its packed bytes
 */
public record Fragment(Batch piece, int offset, int length) {
  /** Packing adds a few bytes to what does not compress. */
  private static final int MAX_LENGTH = Limits.BATCH_BYTES + (1 << 20);

  public static Fragment of(Batch batch, int offset, int mostBytes) {
    byte[] packed = batch.packed();
    int end = Math.min(packed.length, offset + mostBytes);
    return new Fragment(
        batch.withPacked(Arrays.copyOfRange(packed, offset, end)), offset, packed.length);
  }

  /** Where the next fragment starts. */
  public int end() {
    return offset + piece.packed().length;
  }

  public void write(FieldWriter out) {
    out.uint(1, offset).uint(2, length).value(3, piece, Batch::encode);
  }

  public static Fragment read(FieldReader in) {
    int offset = in.upTo(1, MAX_LENGTH);
    int length = in.upTo(2, MAX_LENGTH);
    var fragment = new Fragment(in.value(3, Batch::decode), offset, length);
    Decoder.require(fragment.end() > offset && fragment.end() <= length, "a fragment out of range");
    return fragment;
  }
}
