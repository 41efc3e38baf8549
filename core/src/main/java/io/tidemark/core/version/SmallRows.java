package io.tidemark.core.version;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import org.jspecify.annotations.Nullable;

/**
 * How many of one chunk's rows are small enough for a node's buckets. Keys are hashed, so a chunk
 * is a random sample of its table.
 */
public record SmallRows(int count, int of) {
  /** The largest compact row that a bucket takes. */
  public static final int MAX_BYTES = 96;

  /** Null if the snapshot does not say. */
  public static @Nullable SmallRows in(Manifest snapshot) {
    return snapshot.chunks().isEmpty() ? null : snapshot.chunks().getFirst().small();
  }

  double share() {
    return (double) count / of;
  }

  void write(FieldWriter out) {
    out.uint(1, count).uint(2, of);
  }

  static SmallRows read(FieldReader in) {
    int of = in.upTo(2, Integer.MAX_VALUE);
    Decoder.require(of > 0, "a count of small rows among none");
    return new SmallRows(in.upTo(1, of), of);
  }
}
