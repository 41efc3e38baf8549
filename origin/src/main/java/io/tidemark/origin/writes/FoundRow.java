package io.tidemark.origin.writes;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import org.jspecify.annotations.Nullable;

/**
 * A table server's answer to a {@link WantedRow}. Its parts are as {@link CheckedRows} has them.
 *
 * @param tags null if there is no row, or if only its size was wanted
 */
public record FoundRow(
    long position, long time, int storedBytes, boolean overgrown, byte @Nullable [] tags) {
  public void write(FieldWriter out) {
    out.uint(1, position)
        .uint(2, time)
        .uint(3, storedBytes)
        .bool(4, overgrown)
        .optionalBytes(5, tags);
  }

  public static FoundRow read(FieldReader in) {
    return new FoundRow(
        in.uint(1), in.uint(2), in.upTo(3, Integer.MAX_VALUE), in.bool(4), in.optionalBytes(5));
  }
}
