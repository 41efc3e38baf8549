package io.tidemark.client.watch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.Slice;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.row.RowEditor;
import io.tidemark.simkit.Seed;
import io.tidemark.store.Row;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The promise: at each {@code Synced}, the first state plus the events is exactly what a view of
 * that version, position and time shows. The model is a plain map for each state.
 */
class WatchModelTest {
  private static final int HISTORIES = Integer.getInteger("histories", 15);

  @Test
  void watchersOfEverySpeedAndSizeFollowTheTableThroughFaults() {
    long seed = Seed.fresh();
    int synced = 0;
    for (int i = 0; i < HISTORIES; i++) {
      try (var history = new History(seed + i)) {
        List<Watcher> watchers = Stream.generate(history::newWatcher).limit(4).toList();
        for (int step = 0; step < 150; step++) {
          history.step();
          for (int speed = 0; speed < watchers.size(); speed++) {
            if (history.random.nextInt(1 << (2 * speed)) == 0 || history.random.nextInt(10) == 0) {
              watchers.get(speed).take(1 << history.random.nextInt(12));
            }
          }
        }
        history.repair();
        watchers.forEach(history::requireCatchesUp);
        synced += history.checked.get();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("-Dhistories=1 -Dseed=" + (seed + i), e);
      }
    }
    assertThat(synced).isGreaterThan(20 * HISTORIES);
  }

  @Test
  void watchersOnThreadsOfTheirOwnDoToo() throws Exception {
    var done = new AtomicBoolean();
    try (var history = new History(Seed.fresh());
        var threads = Executors.newCachedThreadPool()) {
      List<Watcher> watchers = Stream.generate(history::newWatcher).limit(3).toList();
      var running = new ArrayList<Future<?>>();
      for (Watcher watcher : watchers) {
        running.add(
            threads.submit(() -> {
              while (!done.get()) {
                Optional.ofNullable(watcher.watch.poll(Duration.ofMillis(5)))
                    .ifPresent(watcher::accept);
              }
              return null;
            }));
      }
      try {
        for (int step = 0; step < 40 * HISTORIES; step++) {
          history.step();
        }
      } finally {
        done.set(true);
      }
      for (Future<?> watcher : running) {
        watcher.get();
      }
      history.repair();
      watchers.forEach(history::requireCatchesUp);
    }
  }

  private static final class History implements AutoCloseable {
    private static final List<String> PREFIXES = List.of("", "", "a", "ab", "b");

    final Random random;
    final AtomicInteger checked = new AtomicInteger();
    private final WatchedTable host;
    private final List<String> keys;
    private final boolean smallRows;
    private final Map<List<Long>, Map<String, Tags>> states = new ConcurrentHashMap<>();
    private final Map<Watcher, String> prefixes = new HashMap<>();
    private Map<String, Tags> rows = new HashMap<>();
    private Map<String, Tags> rowsBefore = new HashMap<>();
    private Stage versionBefore;
    private boolean damaged;

    History(long seed) {
      random = new Random(new SplittableRandom(seed).nextLong());
      smallRows = random.nextInt(3) == 0;
      host = new WatchedTable(random.nextInt(4) == 0 ? new Slice(0, 2) : Slice.WHOLE, 1L << 30);
      // Few shards, so that each has many rows.
      keys =
          Stream.generate(() -> PREFIXES.get(random.nextInt(5)) + random.nextInt(1_000_000))
              .filter(key -> Shards.of(key.getBytes(UTF_8)) % 1024 == 0)
              .distinct()
              .limit(20 + random.nextInt(200))
              .toList();
      build();
    }

    Watcher newWatcher() {
      String prefix = PREFIXES.get(random.nextInt(5));
      var options = WatchOptions.prefix(prefix).memoryBytes(4096L << (3 * random.nextInt(5)));
      var watcher = new Watcher(host, options);
      prefixes.put(watcher, prefix);
      watcher.onSynced =
          at -> {
            var state = states.get(List.of(at.version(), at.position()));
            assertThat(watcher.rows).as("%s", at).isEqualTo(shown(state, prefix, at.time()));
            checked.incrementAndGet();
          };
      return watcher;
    }

    private Map<String, Tags> shown(Map<String, Tags> state, String prefix, long time) {
      var shown = new HashMap<String, Tags>();
      state.forEach((key, tags) -> {
        if (key.startsWith(prefix) && host.slice.holds(key.getBytes(UTF_8))) {
          var builder = new Tags.Builder();
          for (var tag = tags.cursor(); tag.next(); ) {
            if (tag.deadline() > time) {
              builder.put(tag.name(), tag.value(), tag.deadline());
            }
          }
          Tags live = builder.build();
          if (!live.equals(Tags.EMPTY) || tags.equals(Tags.EMPTY)) {
            shown.put(key, live);
          }
        }
      });
      return shown;
    }

    void requireCatchesUp(Watcher watcher) {
      for (int round = 0; round < 3; round++) {
        host.work();
        watcher.drain();
      }
      try (TableView view = host.table.newView().open()) {
        var viewed = new HashMap<String, Tags>();
        for (String key : keys) {
          byte[] bytes = key.getBytes(UTF_8);
          Row row =
              key.startsWith(prefixes.get(watcher)) && host.slice.holds(bytes)
                  ? view.get(bytes)
                  : null;
          if (row != null) {
            viewed.put(key, row.tags());
          }
        }
        assertThat(watcher.rows).isEqualTo(viewed);
        WatchEvent.Synced at = watcher.synced;
        assertThat(List.of(at.version(), at.position(), at.time()))
            .containsExactly(view.version(), view.position(), view.time());
      }
    }

    void step() {
      synchronized (host) {
        switch (random.nextInt(40)) {
          case 0, 1 -> build();
          case 2 -> rollBack();
          case 3 -> rot();
          case 4, 5, 6, 7 -> repair();
          case 8 -> reload();
          case 9 -> apply(List.of(Change.sweepShards(0, Shards.COUNT)));
          case 10 -> host.pass(Duration.ofSeconds(random.nextInt(100)));
          case 11, 12, 13, 14, 15 -> host.pass(Duration.ofMillis(random.nextInt(3000)));
          case 16, 17, 18, 19 -> host.work();
          case 20 -> apply(Stream.generate(this::change).limit(300).toList());
          default -> apply(Stream.generate(this::change).limit(1 + random.nextInt(5)).toList());
        }
      }
    }

    private String key() {
      return keys.get(random.nextInt(1 + random.nextInt(keys.size())));
    }

    private Tags tags() {
      var tags = new Tags.Builder();
      int count =
          smallRows ? random.nextInt(2) : random.nextInt(200) == 0 ? 100 : random.nextInt(5);
      for (int i = 0; i < count; i++) {
        String value = count == 100 ? "in pages ".repeat(30) : "" + random.nextInt(4);
        long deadline =
            random.nextBoolean() ? Deadlines.NEVER : host.seconds() + 1 + random.nextInt(30);
        tags.put(
            ("t" + random.nextInt(3 * count)).getBytes(UTF_8), value.getBytes(UTF_8), deadline);
      }
      return tags.build();
    }

    private Change change() {
      String key = key();
      return switch (random.nextInt(8)) {
        case 0 -> Change.delete(key);
        case 1 -> Change.erase(key);
        case 2 -> Change.put(key.getBytes(UTF_8), tags());
        case 3 -> Change.removeTags(key, "t" + random.nextInt(3));
        case 4 -> Change.increment(key, "seen", 1);
        default -> Change.setTags(key.getBytes(UTF_8), tags());
      };
    }

    private void apply(List<Change> changes) {
      for (Change change : changes) {
        if (change.op() != Change.Op.SWEEP) {
          edit(rows, change.at(host.seconds()));
          edit(rowsBefore, change.at(host.seconds()));
        }
      }
      note(host.table.version(), host.table.position() + changes.size());
      host.apply(changes);
    }

    private static void edit(Map<String, Tags> state, Change change) {
      state.compute(
          new String(change.key(), UTF_8),
          (_, tags) -> {
            var editor = new RowEditor();
            var row = new Encoder().bytes(change.key());
            int keyBytes = row.length();
            if (tags == null) {
              editor.loadAbsent(change.key());
            } else {
              editor.load(row.raw(tags.encoded()).array(), 0, row.length());
            }
            editor.apply(change);
            return editor.exists()
                ? Tags.fromEncoded(Arrays.copyOfRange(editor.array(), keyBytes, editor.length()))
                : null;
          });
    }

    private void note(long version, long position) {
      states.put(List.of(version, position), Map.copyOf(rows));
    }

    private void build() {
      repair();
      rowsBefore = new HashMap<>(rows);
      for (int i = random.nextInt(2 * keys.size()); i > 0; i--) {
        rows.compute(key(), (_, _) -> random.nextInt(6) == 0 ? null : tags());
      }
      Table table = host.table;
      note(table.version() + 1, table.position());
      Stage stage = host.stage(table.version() + 1, rows);
      if (table.loaded() && random.nextBoolean()) {
        versionBefore = stage.switchOverKeepingServed();
      } else {
        stage.switchOver();
      }
    }

    private void rollBack() {
      if (!damaged && versionBefore != null && !versionBefore.ended()) {
        rows = new HashMap<>(rowsBefore);
        note(host.table.version() + 1, host.table.position());
        versionBefore.renumber(host.table.version() + 1);
        versionBefore.switchOver();
      }
    }

    private void rot() {
      String key = key();
      if (!damaged && shown(rows, key, host.seconds()).containsKey(key)) {
        damaged = true;
        host.table.flipByte(key.getBytes(UTF_8));
        if (random.nextBoolean()) {
          host.table.scrub(Shards.of(key.getBytes(UTF_8)));
          host.table.distrust(host.table.damagedShards());
        }
      }
    }

    void repair() {
      if (damaged) {
        damaged = false;
        host.stage(host.table.version(), rows).switchOver();
        host.table.distrust(new BitSet());
      }
    }

    private void reload() {
      damaged = false;
      host.reload(rows);
    }

    @Override
    public void close() {
      host.close();
    }
  }
}
