package io.tidemark.rig.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.client.watch.Watch;
import io.tidemark.client.watch.WatchEvent;
import io.tidemark.client.watch.WatchOptions;
import io.tidemark.client.watch.WatchSource;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.io.Clock;
import io.tidemark.replica.Replica;
import io.tidemark.simkit.SimHost;
import io.tidemark.store.DivergedException;
import io.tidemark.store.Row;
import io.tidemark.store.TableView;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a map from a watch's events alone, with naps of any length. Whenever it has caught up, the
 * map must equal a view, which the {@link Reader} holds to the model.
 */
final class SimWatcher implements WatchSource {
  private final SimHost host;
  private final Replica replica;
  private final Written written;
  private final SplittableRandom random;
  private final String prefix;
  private final Watch watch;
  private final Map<String, Tags> rows = new HashMap<>();
  private WatchEvent.@Nullable Synced synced;
  private long wakesAtNanos;

  SimWatcher(SimHost host, Replica replica, Executor loop, long seed) {
    this.host = host;
    this.replica = replica;
    written = new Written(replica.table(), loop);
    random = new SplittableRandom(seed);
    prefix = random.nextBoolean() ? "" : Traffic.key(1);
    watch = new Watch(this, WatchOptions.prefix(prefix).memoryBytes(4096L << random.nextInt(12)));
  }

  /** Called after every event of the simulation. */
  void check(long nowNanos) {
    if (nowNanos >= wakesAtNanos && !host.isPaused()) {
      int longestMillis = random.nextInt(20) == 0 ? 8000 : 200;
      wakesAtNanos = nowNanos + Duration.ofMillis(random.nextInt(longestMillis)).toNanos();
      var _ = catchUp();
    }
  }

  /** Takes all the events that there are, and says whether they have led to what views show. */
  boolean catchUp() {
    for (WatchEvent event; (event = watch.poll()) != null; ) {
      take(event);
    }
    WatchEvent.Synced at = synced;
    if (at == null || !replica.table().loaded()) {
      return false;
    }
    try (TableView view = replica.table().newView().open()) {
      boolean level =
          at.version() == view.version()
              && at.position() == view.position()
              && at.time() == view.time();
      require(!level || rows.equals(rowsOf(view)), "its rows are not those of a view");
      return level;
    } catch (DivergedException e) {
      return false;
    }
  }

  private void take(WatchEvent event) {
    synced = event instanceof WatchEvent.Synced state ? state : null;
    if (event instanceof WatchEvent.Reset) {
      rows.clear();
    } else if (event instanceof WatchEvent.Changed row) {
      require(
          Objects.equals(rows.get(row.keyText()), row.before()),
          "it was never told that " + row.keyText() + " was so");
      rows.compute(row.keyText(), (_, _) -> row.after());
    }
  }

  private Map<String, Tags> rowsOf(TableView view) {
    var shown = new HashMap<String, Tags>();
    // Those that it has include the eraser's.
    var keys = new HashSet<>(rows.keySet());
    IntStream.range(0, Traffic.KEYS).mapToObj(Traffic::key).forEach(keys::add);
    for (String key : keys) {
      byte[] bytes = key.getBytes(UTF_8);
      boolean watched =
          key.startsWith(prefix) && replica.table().groups().hasShard(Shards.of(bytes));
      Row row = watched ? view.get(bytes) : null;
      if (row != null) {
        shown.put(key, row.tags());
      }
    }
    return shown;
  }

  private void require(boolean holds, String broken) {
    if (!holds) {
      throw new AssertionError(
          "%s's watcher at %s breaks WATCHED: %s".formatted(host, synced, broken));
    }
  }

  @Override
  public @Nullable Written served() {
    return replica.ready() ? written : null;
  }

  @Override
  public String reason() {
    return replica.health().reason();
  }

  @Override
  public Clock clock() {
    return host.clock();
  }
}
