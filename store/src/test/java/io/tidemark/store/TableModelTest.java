package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Groups;
import io.tidemark.core.Limits;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.PackedChunk;
import io.tidemark.simkit.Seed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Runs random histories of everything a table can do, beside a model. {@code -Dhistories} runs
 * more.
 */
class TableModelTest {
  private static final List<String> KEYS = new ArrayList<>(Fixtures.crowdedKeys(150, 3));

  static {
    KEYS.addAll(List.of("", "k".repeat(127), "k".repeat(128), "k".repeat(Limits.KEY_BYTES)));
    for (int i = 0; i < 50; i++) {
      KEYS.add("user-" + i);
    }
  }

  @Test
  void everyViewScanAndStageShowsExactlyTheModelsState() {
    long seed = Seed.fresh();
    for (int i = 0; i < Integer.getInteger("histories", 80); i++) {
      try {
        new History(seed + i).run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("replay with -Dhistories=1 -Dseed=" + (seed + i), e);
      }
    }
  }

  private record HeldView(TableView view, Model model, long version, long position) {}

  private static final class OpenScan {
    final Scan scan;
    final Model expected;
    final Model found = new Model();
    int nextShard;

    OpenScan(Scan scan, Model expected) {
      this.scan = scan;
      this.expected = expected;
    }
  }

  /** Positions count batches here, which is all the same to a table. */
  private static final class History {
    private final SplittableRandom random;
    private final Table table = new Table(Fixtures.SETTINGS, new Fixtures.ManualClock());
    private final List<List<Change>> log = new ArrayList<>();
    private final List<HeldView> views = new ArrayList<>();
    private final List<OpenScan> scans = new ArrayList<>();

    /** The served version at each position since it switched in. */
    private final TreeMap<Long, Model> states = new TreeMap<>();

    /** Large values fill slabs, and changing their size makes the table drain them. */
    private final boolean largeValues;

    /** Some rows have enough tags for several pages. */
    private final boolean wideRows;

    /** With short values, most rows lie in buckets. */
    private final int longestValue;

    private int largeBytes = 20_000;

    History(long seed) {
      random = new SplittableRandom(seed);
      largeValues = random.nextInt(8) == 0;
      wideRows = random.nextInt(4) == 0;
      longestValue = random.nextBoolean() ? 200 : 40;
    }

    void run() {
      try (table) {
        refreshBySnapshot(random.nextInt(3), mutate(new Model(), 80));
        for (int round = 0; round < (largeValues ? 4 : 12); round++) {
          largeBytes = 10_000 + 10_000 * random.nextInt(4);
          switch (random.nextInt(4)) {
            case 0 -> {
              long at =
                  random.nextBoolean() ? pastPosition() : table.position() + random.nextInt(4);
              refreshBySnapshot(at, mutate(stateAt(at), random.nextInt(100)));
            }
            case 1 -> repair();
            default -> refreshByDelta();
          }
          carryOn(true);
        }
        checkItsImage();
        checkNothingLeaks();
      }
    }

    private void refreshBySnapshot(long at, Model target) {
      Stage stage = table.stage(table.version() + 1, at);
      Pass pass =
          at < table.position() && random.nextBoolean() ? passTo(table.position(), stage) : null;
      for (int[] range : ranges()) {
        PreparedChunk chunk = prepare(target.snapshot(range[0], range[1]));
        if (random.nextBoolean()) {
          table.plan(chunk);
          carryOn(true);
        }
        stage.startReplacing(chunk);
        for (int steps = pass == null ? 0 : random.nextInt(8); steps > 0; steps--) {
          pass.step();
          stage.fill(random.nextInt(1, 20));
        }
        fill(stage);
        Runnable copy = range[0] % 2 == 0 ? stage.nextTask() : null;
        if (copy != null) {
          copy.run();
          stage.linkCopies();
        }
      }
      if (pass != null) {
        assertThat(stage.loadedAs(target.digest(), Groups.ALL)).isTrue();
        pass.finish(() -> carryOn(false));
      }
      long goal = Math.max(at, table.position()) + random.nextInt(3);
      if (!table.loaded() || random.nextBoolean()) {
        while (stage.position() < goal) {
          stage.replay(batch(stage.position()), stage.position() + 1);
          carryOn(false);
        }
        finish(stage, target, at);
      } else {
        levelAndFinish(stage, target, at);
      }
    }

    private void refreshByDelta() {
      long at = pastPosition();
      Model base = stateAt(at);
      Model target = mutate(base, random.nextInt(60));
      Stage stage = table.stage(table.version() + 1, at);
      for (int[] range : ranges()) {
        stage.startOverlaying(
            prepare(target.deltaFrom(base, range[0], range[1], random::nextBoolean)));
        fill(stage);
        if (random.nextInt(40) == 0) {
          stage.abandon();
          return;
        }
      }
      levelAndFinish(stage, target, at);
    }

    /** The table moves on in the middle of a shard, too. */
    private void fill(Stage stage) {
      for (int budget = 1 + random.nextInt(20); stage.fill(budget); budget *= 2) {
        carryOn(true);
      }
      carryOn(true);
    }

    private void repair() {
      long at = random.nextBoolean() ? pastPosition() : table.position() + random.nextInt(4);
      Model truth = stateAt(at);
      Stage stage = table.stage(table.version(), at);
      for (int[] range : ranges()) {
        if (random.nextBoolean()) {
          stage.replace(truth.snapshot(range[0], range[1]));
          carryOn(true);
        }
      }
      levelAndFinish(stage, truth, at);
    }

    private Pass passTo(long position, Stage stage) {
      var changes = new ArrayList<Change>();
      for (long at = stage.position(); at < position; at++) {
        changes.addAll(batch(at));
      }
      return new Pass(stage, changes, position, random);
    }

    private void checkItsImage() {
      Model expected = stateAt(table.position());
      Image image = Image.of(table, () -> carryOn(true));
      try (var loaded = new Table(Fixtures.SETTINGS, new Fixtures.ManualClock())) {
        image.loadInto(loaded);
        assertThat(loaded.digest()).isEqualTo(expected.digest());
        try (TableView view = loaded.newView().open()) {
          KEYS.forEach(key -> assertThat(Model.read(view, key)).isEqualTo(expected.rows.get(key)));
        }
      }
    }

    private void levelAndFinish(Stage stage, Model target, long at) {
      stage.seal();
      while (stage.position() != table.position()) {
        if (stage.position() < table.position() && random.nextInt(4) == 0) {
          passTo(random.nextLong(stage.position(), table.position()) + 1, stage)
              .finish(() -> carryOn(random.nextInt(20) == 0));
        } else if (stage.position() < table.position()) {
          stage.replay(batch(stage.position()), stage.position() + 1);
          carryOn(random.nextInt(6) == 0);
        } else {
          applyNext();
        }
      }
      while (stage.work(1 + random.nextInt(20))) {
        carryOn(true);
      }
      for (int i = random.nextInt(3); i > 0; i--) {
        hold(
            stage.newView(),
            advance(target, at, stage.position()),
            stage.version(),
            stage.position());
        carryOn(true);
      }
      finish(stage, target, at);
    }

    private void finish(Stage stage, Model target, long at) {
      Model staged = advance(target, at, stage.position());
      assertThat(stage.digest()).isEqualTo(staged.digest());
      if (table.loaded() && random.nextInt(5) == 0) {
        stage.abandon();
      } else {
        stage.switchOver();
        states.clear();
        states.put(table.position(), staged);
      }
      assertThat(table.digest()).isEqualTo(served().digest());
      assertThat(table.rows()).isEqualTo(served().rows.size());
      KEYS.forEach(key -> assertThat(table.scrub(Model.shard(key))).isTrue());
      hold(table.newView(), served(), table.version(), table.position());
    }

    /** What goes on around a stage: changes, background work, views and scans. */
    private void carryOn(boolean withChanges) {
      for (int i = table.loaded() ? random.nextInt(7) : 0; i > 0; i--) {
        switch (random.nextInt(8)) {
          case 0, 1, 2 -> {
            if (withChanges) {
              applyNext();
            }
          }
          case 3, 4 -> table.work(1 + random.nextInt(random.nextBoolean() ? 30 : 10_000));
          case 5 -> hold(table.newView(), served(), table.version(), table.position());
          case 6 -> releaseViews(random.nextInt(3));
          default -> scanSome();
        }
      }
    }

    private void applyNext() {
      Model next = served().copy().apply(batch(table.position()));
      table.apply(batch(table.position()), table.position() + 1);
      states.put(table.position(), next);
    }

    private void hold(TableView view, Model model, long version, long position) {
      views.add(new HeldView(view.open(), model, version, position));
    }

    private void releaseViews(int keep) {
      while (views.size() > keep) {
        HeldView held = views.remove(random.nextInt(views.size()));
        assertThat(held.view.version()).isEqualTo(held.version);
        assertThat(held.view.position()).isEqualTo(held.position);
        for (String key : KEYS) {
          if (!Objects.equals(Model.read(held.view, key), held.model.rows.get(key))) {
            throw new AssertionError("a view shows the wrong row for " + key);
          }
        }
        held.view.close();
      }
    }

    private void scanSome() {
      if (scans.size() < 3 && random.nextBoolean()) {
        scans.add(new OpenScan(table.scan(), served()));
      } else if (!scans.isEmpty()) {
        OpenScan open = scans.get(random.nextInt(scans.size()));
        readOn(open, open.nextShard < 3 ? open.nextShard + 1 : Shards.COUNT);
      }
    }

    private void readOn(OpenScan open, int endShard) {
      open.found.add(open.scan.read(open.nextShard, endShard));
      open.nextShard = endShard;
      if (endShard == Shards.COUNT) {
        assertThat(open.found.rows).isEqualTo(open.expected.rows);
        scans.remove(open);
      }
    }

    private void checkNothingLeaks() {
      table.apply(KEYS.stream().map(Change::delete).toList(), table.position() + 1);
      Fixtures.settle(table);
      List.copyOf(scans).forEach(open -> readOn(open, Shards.COUNT));
      releaseViews(0);
      Fixtures.settle(table);
      assertThat(table.digest()).isEqualTo(Digest.ZERO);
      assertThat(table.memoryBytes()).isEqualTo(table.dictionary().memoryBytes());
    }

    private PreparedChunk prepare(RowChunk chunk) {
      return random.nextBoolean()
          ? table.prepare(chunk)
          : table.prepare(PackedChunk.open(chunk.pack(), new Encoder(0)), new Encoder(0));
    }

    private Model served() {
      return states.lastEntry().getValue();
    }

    private long pastPosition() {
      return random.nextLong(states.firstKey(), table.position() + 1);
    }

    private Model stateAt(long position) {
      return advance(states.floorEntry(position).getValue(), states.floorKey(position), position);
    }

    private Model advance(Model model, long from, long to) {
      Model later = model.copy();
      for (long position = from; position < to; position++) {
        later.apply(batch(position));
      }
      return later;
    }

    private List<int[]> ranges() {
      int cut = random.nextInt(4, Shards.COUNT);
      var ranges =
          new ArrayList<>(
              List.of(
                  new int[] {0, 1},
                  new int[] {1, 3},
                  new int[] {3, cut},
                  new int[] {cut, Shards.COUNT}));
      Collections.shuffle(ranges, random);
      return ranges;
    }

    private Model mutate(Model model, int percent) {
      var changes = new ArrayList<Change>();
      for (String key : KEYS) {
        for (int i = random.nextInt(100) < percent ? 2 : 0; i > 0; i--) {
          changes.add(change(key));
        }
      }
      return model.copy().apply(changes);
    }

    private List<Change> batch(long after) {
      while (log.size() <= after) {
        var changes = new ArrayList<Change>();
        for (int i = random.nextInt(40); i > 0; i--) {
          changes.add(change(KEYS.get(random.nextInt(random.nextBoolean() ? 8 : KEYS.size()))));
        }
        log.add(changes);
      }
      return log.get((int) after);
    }

    private Change change(String key) {
      return switch (random.nextInt(10)) {
        case 0, 1 -> Change.put(key, tags());
        case 2 -> key.hashCode() % 2 == 0 ? Change.delete(key) : Change.erase(key);
        case 3, 4 -> Change.setTags(key, tags());
        case 5 -> Change.removeTags(key, name(), name());
        default -> Change.increment(key, name(), random.nextInt(-3, 9));
      };
    }

    private Map<String, String> tags() {
      var tags = new HashMap<String, String>();
      for (int i = random.nextInt(5); i > 0; i--) {
        tags.put(
            name(),
            random.nextBoolean()
                ? "" + random.nextInt(100)
                : "v".repeat(random.nextInt(longestValue)));
      }
      if (largeValues) {
        tags.put("large", "w".repeat(largeBytes));
      }
      for (int i = wideRows && random.nextInt(12) == 0 ? random.nextInt(150) : 0; i > 0; i--) {
        tags.put(name() + random.nextInt(40), "x".repeat(random.nextInt(600)));
      }
      return tags;
    }

    private String name() {
      return "t".repeat(random.nextInt(7));
    }
  }
}
