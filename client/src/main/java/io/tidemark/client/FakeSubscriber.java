package io.tidemark.client;

import io.tidemark.client.watch.WatchSource;
import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Slice;
import io.tidemark.core.TableName;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.io.Clock;
import io.tidemark.core.source.Cursors;
import io.tidemark.replica.ReplicaSettings;
import io.tidemark.store.Scan;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A subscriber for tests of code that reads from one. It has the real table and no network, disk or
 * threads: the test publishes rows, applies changes and sets the staleness.
 *
 * {@snippet :
 * try (var table = new FakeSubscriber()) {
 *   table.publish(Map.of("user-17", Map.of("auto", "1")));
 *   table.apply(Change.increment("user-17", "seen", 1));
 *   table.staleness(Duration.ofSeconds(9));
 *   assertTrue(new Bidder(table).bid("user-17").cautious());
 * }
 * }
 *
 * <p>It is not ready before the first {@link #publish}.
 */
public final class FakeSubscriber extends StoreSubscriber {
  /** Time stands still, so that the staleness stays what the test set. */
  private static final Clock STILL =
      new Clock() {
        @Override
        public long nanos() {
          return 0;
        }

        @Override
        public long wallMillis() {
          return 0;
        }
      };

  private final Table table = new Table(TableSettings.defaults(), STILL);
  private Duration staleness = Duration.ZERO;
  private Instant time = Instant.ofEpochSecond(Instant.now().getEpochSecond());
  private volatile TableName name = TableName.DEFAULT;
  private volatile boolean closed;
  private volatile boolean dropped;
  private final Slice slice;
  private volatile Status status;

  public FakeSubscriber() {
    this(Slice.WHOLE);
  }

  /** One that passes over all rows and changes outside this slice. */
  public FakeSubscriber(Slice slice) {
    this.slice = slice;
    table.holdGroups(slice.groups());
    status = describe();
  }

  /** A subscriber with these tables, by name. Closing it closes them. */
  public static Subscriber holding(Map<String, FakeSubscriber> tables) {
    var set = new TableSet<FakeSubscriber>();
    set.held.putAll(new TreeMap<>(tables));
    set.held.forEach((name, table) -> table.name = new TableName(name));
    return set;
  }

  /** Does what {@code tidemark table drop} does to a host. */
  public synchronized void drop() {
    dropped = true;
    table.close();
    status = describe();
  }

  /** Switches to a new version that has exactly these rows. */
  public synchronized void publish(Map<String, Map<String, String>> rows) {
    var entries = new Encoder();
    rows.forEach((key, tags) -> {
      var row = new Encoder().string(key).raw(Tags.of(tags).encoded());
      RowChunk.addRow(entries, row.array(), 0, row.length());
    });
    var stage = table.stage(table.version() + 1, table.position());
    stage.replace(new RowChunk(0, Shards.COUNT, entries.toBytes()));
    stage.switchOver();
    changed();
  }

  /** Shows these changes all at once, and returns the position of the last. */
  public synchronized long apply(Change... changes) {
    table.apply(
        Write.of(List.of(changes)).savedAt(time.toEpochMilli()).exactly().changes(),
        table.position() + changes.length);
    changed();
    return table.position();
  }

  /** Sets the staleness that views report from now on. Like a real one, it errs 0.1% high. */
  public synchronized void staleness(Duration value) {
    staleness = value;
    changed();
  }

  /**
   * Moves on the time by which tags expire. It starts at the present, and otherwise stands still.
   */
  public synchronized void advance(Duration passed) {
    if (passed.isNegative()) {
      throw new IllegalArgumentException("time does not go back");
    }
    time = time.plus(passed);
    changed();
  }

  private void changed() {
    table.setTime(time.toEpochMilli(), STILL.nanos());
    table.freshAsOf(-staleness.toNanos());
    table.work(Integer.MAX_VALUE);
    status = describe();
    signal();
  }

  private Status describe() {
    boolean ready = table.loaded();
    boolean behind = staleness.compareTo(ReplicaSettings.defaults().behindAfter()) > 0;
    var state = ready ? (behind ? Health.State.BEHIND : Health.State.LIVE) : Health.State.LOADING;
    long version = ready ? table.version() : Health.NONE;
    long position = ready ? table.position() : Health.NONE;
    long millis = ready ? staleness.toMillis() : Health.NONE;
    String reason = ready ? "" : "no table has been published";
    var health =
        new Health(
            state,
            null,
            version,
            position,
            millis,
            position,
            false,
            version,
            Health.NONE,
            reason,
            Health.NONE);
    return new Status(
        new Node("fake", Role.SUBSCRIBER, "default", "", "").holding(slice),
        ready,
        health,
        null,
        0,
        0,
        table.anomalies(),
        table.rows(),
        table.rowBytes(),
        table.memoryBytes(),
        0,
        0,
        0);
  }

  @Override
  TableName name() {
    return name;
  }

  @Override
  Table store() {
    return table;
  }

  @Override
  WatchSource.@Nullable Written written() {
    return isReady() ? new WatchSource.Written(table, this::runAsWriter) : null;
  }

  private synchronized void runAsWriter(Runnable task) {
    task.run();
  }

  @Override
  public boolean isDropped() {
    return dropped;
  }

  @Override
  Clock clock() {
    return STILL;
  }

  @Override
  public boolean isReady() {
    return status.ready();
  }

  @Override
  public synchronized Scan scan() {
    return table.scan().hideExpiredBy(time.getEpochSecond());
  }

  @Override
  public Capture capture() {
    Scan scan = scan();
    return new Capture(scan, new UUID(0, 0), Cursors.none(scan.position()));
  }

  @Override
  public Status status() {
    return status;
  }

  @Override
  boolean isClosed() {
    return closed;
  }

  @Override
  public synchronized void close() {
    closed = true;
    table.close();
    status = describe();
  }
}
