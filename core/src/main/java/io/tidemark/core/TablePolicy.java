package io.tidemark.core;

/**
 * What a table allows. Hosts only carry its settings, for their backups. A rate of 0 is no cap.
 *
 * @param erasedThrough a table before this position lacks an erasure that is due, and may not be
 *     kept
 */
public record TablePolicy(boolean builds, long maxRate, long maxWriterRate, long erasedThrough) {
  public static final TablePolicy DEFAULT = new TablePolicy(true, 0, 0, 0);

  public void write(FieldWriter out) {
    out.bool(1, !builds).uint(2, maxRate).uint(3, maxWriterRate).uint(4, erasedThrough);
  }

  public static TablePolicy read(FieldReader in) {
    return new TablePolicy(!in.bool(1), in.uint(2), in.uint(3), in.uint(4));
  }
}
