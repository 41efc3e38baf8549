package io.tidemark.origin.tables;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.store.Table;

/** The counts of one loaded table, as {@link Table} has them. Those of its parts add up. */
public record TableFigures(
    long version, long rows, long rowBytes, long memoryBytes, long anomalies, long shrunkAt) {
  static TableFigures of(Table table) {
    return new TableFigures(
        table.version(),
        table.rows(),
        table.rowBytes(),
        table.memoryBytes(),
        table.anomalies(),
        table.shrunkAt());
  }

  public TableFigures plus(TableFigures other) {
    return new TableFigures(
        version,
        rows + other.rows,
        rowBytes + other.rowBytes,
        memoryBytes + other.memoryBytes,
        anomalies + other.anomalies,
        Math.max(shrunkAt, other.shrunkAt));
  }

  /** As an origin has them whose memory holds none of the rows. */
  public TableFigures heldElsewhere() {
    return new TableFigures(version, rows, rowBytes, 0, anomalies, shrunkAt);
  }

  public void write(FieldWriter out) {
    out.uint(1, version)
        .uint(2, rows)
        .uint(3, rowBytes)
        .uint(4, memoryBytes)
        .uint(5, anomalies)
        .uint(6, shrunkAt);
  }

  public static TableFigures read(FieldReader in) {
    return new TableFigures(in.uint(1), in.uint(2), in.uint(3), in.uint(4), in.uint(5), in.uint(6));
  }
}
