package io.tidemark.reads.races;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.io.Clock;
import io.tidemark.store.Row;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import io.tidemark.store.TableView;
import io.tidemark.store.ViewExpiredException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A table with two counters that every whole state has equal. It lasts for a whole JVM, as a table
 * costs too much to make for each of millions of races; outcomes are relative to the view's own
 * numbers.
 */
final class SmallTable implements Clock {
  static final int WHOLE = 0;
  static final int EXPIRED = 1;
  static final int WRONG = 2;

  private static final List<String> KEYS = List.of("a", "b");
  private static final byte[] COUNT = "count".getBytes(UTF_8);
  private static final byte[] VERSION = "version".getBytes(UTF_8);

  private final Table table;
  private long nanos;

  /** Time passes by a second each time that the table looks. */
  SmallTable(Duration viewLifetime) {
    table = new Table(new TableSettings(1L << 30, viewLifetime), this);
    Stage stage = table.stage(1, 0);
    stage.replace(chunk(1, 0));
    stage.switchOver();
  }

  private static RowChunk chunk(long version, long count) {
    var entries = new Encoder();
    for (String key : KEYS) {
      byte[] row =
          new Encoder()
              .string(key)
              .raw(Tags.of(Map.of("count", "" + count, "version", "" + version)).encoded())
              .toBytes();
      RowChunk.addRow(entries, row, 0, row.length);
    }
    return new RowChunk(0, Shards.COUNT, entries.toBytes());
  }

  /** The lock only hands the writer's role from one of jcstress's threads to the next. */
  synchronized void increment() {
    table.apply(
        KEYS.stream().map(key -> Change.increment(key, "count", 1)).toList(), table.position() + 1);
  }

  synchronized void refresh() {
    Stage stage = table.stage(table.version() + 1, table.position());
    stage.overlay(chunk(stage.version(), table.position()));
    stage.switchOver();
    boolean more = true;
    while (more) {
      more = table.work(1000);
    }
  }

  /** Reads both rows through one view. */
  int read() {
    try (TableView view = table.newView().open()) {
      for (String key : KEYS) {
        Row row = view.get(key.getBytes(UTF_8));
        if (row == null
            || !is(row.tag(COUNT), view.position())
            || !is(row.tag(VERSION), view.version())) {
          return WRONG;
        }
      }
      return WHOLE;
    } catch (ViewExpiredException e) {
      return EXPIRED;
    }
  }

  private static boolean is(byte @Nullable [] value, long number) {
    return Arrays.equals(value, Long.toString(number).getBytes(UTF_8));
  }

  @Override
  public long nanos() {
    nanos += 1_000_000_000;
    return nanos;
  }

  @Override
  public long wallMillis() {
    return 0;
  }
}
