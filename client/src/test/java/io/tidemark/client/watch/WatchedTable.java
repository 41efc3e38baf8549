package io.tidemark.client.watch;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Slice;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.io.Clock;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A real table that the test's own thread writes, under a clock that the test moves. */
final class WatchedTable implements WatchSource, Clock, AutoCloseable {
  static final long START = 1_800_000_000;

  final Slice slice;
  final TableSettings settings;
  volatile Table table;
  volatile long nanos;

  WatchedTable(Slice slice, long capBytes) {
    this.slice = slice;
    settings = new TableSettings(capBytes, Duration.ofSeconds(10));
    table = newTable();
  }

  WatchedTable() {
    this(Slice.WHOLE, 1L << 30);
  }

  private Table newTable() {
    var made = new Table(settings, this);
    made.holdGroups(slice.groups());
    return made;
  }

  /** As after a failure: another table takes this one's place. */
  synchronized void reload(Map<String, Tags> rows) {
    Table former = table;
    Table next = newTable();
    Stage stage = next.stage(former.version(), former.position());
    stage.replace(chunk(rows));
    stage.switchOver();
    table = next;
    former.close();
  }

  synchronized Stage stage(long version, Map<String, Tags> rows) {
    Stage stage = table.stage(version, table.position());
    stage.replace(chunk(rows));
    return stage;
  }

  synchronized void publish(Map<String, Tags> rows) {
    stage(table.version() + 1, rows).switchOver();
  }

  synchronized void apply(List<Change> changes) {
    long now = seconds();
    table.apply(
        changes.stream().map(change -> change.at(now)).toList(), table.position() + changes.size());
  }

  synchronized void work() {
    while (table.work(100_000)) {}
  }

  static RowChunk chunk(Map<String, Tags> rows) {
    var entries = new Encoder();
    rows.forEach((key, tags) -> {
      var row = new Encoder().string(key).raw(tags.encoded());
      RowChunk.addRow(entries, row.array(), 0, row.length());
    });
    return new RowChunk(0, Shards.COUNT, entries.toBytes());
  }

  synchronized void pass(Duration time) {
    nanos += time.toNanos();
  }

  long seconds() {
    return wallMillis() / 1000;
  }

  @Override
  public Written served() {
    Table current = table;
    return new Written(
        current,
        task -> {
          synchronized (this) {
            task.run();
          }
        });
  }

  @Override
  public String reason() {
    return "it is being repaired";
  }

  @Override
  public Clock clock() {
    return this;
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return START * 1000 + nanos / 1_000_000;
  }

  @Override
  public synchronized void close() {
    table.close();
  }
}
