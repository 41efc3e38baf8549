package io.tidemark.core;

/** What a table allows. Hosts only carry it, for their backups. A rate of 0 is no cap. */
public record TablePolicy(boolean builds, long maxRate, long maxWriterRate) {
  public static final TablePolicy DEFAULT = new TablePolicy(true, 0, 0);

  public void write(FieldWriter out) {
    out.bool(1, !builds).uint(2, maxRate).uint(3, maxWriterRate);
  }

  public static TablePolicy read(FieldReader in) {
    return new TablePolicy(!in.bool(1), in.uint(2), in.uint(3));
  }
}
