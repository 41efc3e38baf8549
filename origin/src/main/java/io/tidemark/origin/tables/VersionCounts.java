package io.tidemark.origin.tables;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;

/**
 * The counts of one loaded version, be it served or staged. Those of its parts add up.
 *
 * @param misfits how many logged changes did not fit their rows, at least up to the position
 * @param packedBytes what its rows take as they lie in memory, by a sample; 0 if that is not known
 */
public record VersionCounts(
    long version, long position, long misfits, long rows, long rowBytes, long packedBytes) {
  public VersionCounts plus(VersionCounts other) {
    return new VersionCounts(
        version,
        Math.min(position, other.position),
        misfits + other.misfits,
        rows + other.rows,
        rowBytes + other.rowBytes,
        packedBytes + other.packedBytes);
  }

  /** Of two copies of the same rows the later one's, but with any misfit that either has met. */
  public VersionCounts or(VersionCounts other) {
    VersionCounts later = other.position > position ? other : this;
    return new VersionCounts(
        version,
        later.position,
        Math.max(misfits, other.misfits),
        later.rows,
        later.rowBytes,
        later.packedBytes);
  }

  public void write(FieldWriter out) {
    out.uint(1, version).uint(2, position).uint(3, misfits);
    out.uint(4, rows).uint(5, rowBytes).uint(6, packedBytes);
  }

  public static VersionCounts read(FieldReader in) {
    return new VersionCounts(
        in.uint(1), in.uint(2), in.uint(3), in.uint(4), in.uint(5), in.uint(6));
  }
}
