package io.tidemark.server.origin.publish;

import io.tidemark.core.Digest;
import java.util.Collection;

/** What some rows amount to. */
record Totals(long rows, long bytes, Digest digest) {
  static final Totals ZERO = new Totals(0, 0, Digest.ZERO);

  static Totals of(Collection<Row> rows) {
    long bytes = 0;
    Digest digest = Digest.ZERO;
    for (Row row : rows) {
      bytes += row.length();
      digest = digest.plus(Digest.ofRow(row.array(), row.offset(), row.length()));
    }
    return new Totals(rows.size(), bytes, digest);
  }

  Totals plus(Totals other) {
    return new Totals(rows + other.rows, bytes + other.bytes, digest.plus(other.digest));
  }
}
