package io.tidemark.publish.build;

import io.tidemark.api.publish.Partitions;
import io.tidemark.core.row.HeldChunk;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.RowSource;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Weight;
import io.tidemark.store.Scan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A version in memory, as it stood when the scan began. Each partition can be read once. */
record ScannedRows(Order.Base base, Scans scans) implements RowSource {
  @Override
  public Rows read(int partition, @Nullable Keys keys) {
    int first = partition * Partitions.SHARDS;
    Scan scan = scans.of(base.pin(), first);
    int end = first + Partitions.SHARDS;
    HeldChunk rows =
        keys == null
            ? scan.hold(first, end)
            : new HeldChunk(
                first, end, scan.find(keys.all().stream().map(EncodedRow::key).toList()));
    return Rows.of(partition, List.of(rows), true, keys);
  }

  @Override
  public Weight weight() {
    return base.weight();
  }
}
