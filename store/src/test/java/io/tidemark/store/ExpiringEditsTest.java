package io.tidemark.store;

import static io.tidemark.store.Model.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.Deadlines;
import io.tidemark.simkit.Seed;
import io.tidemark.store.ExpiryModel.Tag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A delta edits a row that goes on changing, and loses tags, before a host has staged it. */
class ExpiringEditsTest {
  private static final byte[] KEY = bytes("u");
  private static final Tag LASTING = new Tag("1", Deadlines.NEVER);
  private static final Change SWEEP = Change.sweepShards(Shards.of(KEY), Shards.of(KEY) + 1);

  private final Table table = Fixtures.emptyTable(Fixtures.SETTINGS, new Fixtures.ManualClock());
  private final Table exact = Fixtures.emptyTable(Fixtures.SETTINGS, new Fixtures.ManualClock());

  @AfterEach
  void free() {
    table.close();
    exact.close();
  }

  /** Whether the stage came to a state, which must then be the right one. */
  private boolean stages(Map<String, Tag> old, Map<String, Tag> next, List<Change> log) {
    Fixtures.apply(table, Change.put(KEY, ExpiryModel.tags(old)));
    Fixtures.apply(exact, Change.put(KEY, ExpiryModel.tags(next)));
    long position = table.position();
    for (Change change : log) {
      Fixtures.apply(table, change);
      Fixtures.apply(exact, change);
    }
    Stage stage = table.stage(2, position);
    try {
      stage.overlay(edit(old, next));
      for (int from = 0, to; from < log.size(); from = to) {
        to = Math.min(log.size(), from + 1 + (int) (position + from) % 3);
        stage.replay(log.subList(from, to), position + to);
      }
      while (stage.work(100)) {}
      assertThat(stage.digest()).as("%s to %s, then %s", old, next, log).isEqualTo(exact.digest());
      return true;
    } catch (DivergedException e) {
      assertThat(e).hasMessageContaining("empty or absent");
      return false;
    } finally {
      stage.abandon();
      Fixtures.settle(table);
    }
  }

  private static RowChunk edit(Map<String, Tag> old, Map<String, Tag> next) {
    var set = new TreeMap<>(next);
    set.entrySet().removeAll(old.entrySet());
    next.entrySet().stream()
        .filter(tag -> tag.getValue().deadline() != Deadlines.NEVER)
        .min(Comparator.comparingLong(tag -> tag.getValue().deadline()))
        .ifPresent(first -> set.put(first.getKey(), first.getValue()));
    var removed = new TreeMap<String, String>();
    old.keySet().stream()
        .filter(name -> !next.containsKey(name))
        .forEach(name -> removed.put(name, ""));
    var entries = new Encoder();
    RowChunk.addEdit(
        entries, RandomRows.row(KEY, ExpiryModel.tags(set)), Tags.of(removed).encoded());
    return new RowChunk(0, Shards.COUNT, entries.toBytes());
  }

  @Test
  void aStageIsExactOrSaysThatItCannotTell() {
    var random = new SplittableRandom(Seed.fresh());
    int refused = 0;
    long now = 1000;
    for (int round = 0; round < 5000; round++) {
      Map<String, Tag> old = tags(random, 4, now);
      var next = new TreeMap<>(old);
      next.remove(name(random));
      next.putAll(tags(random, random.nextInt(2), now));
      var log = new ArrayList<Change>();
      for (int left = random.nextInt(1, 12); left > 0; left--) {
        now += random.nextInt(3);
        log.add(change(random, now).at(now));
      }
      refused += stages(old, next, log) ? 0 : 1;
    }
    assertThat(refused).isBetween(1, 2500);
  }

  @Test
  void aRowThatIsOnlyDeletedOnlyExpiresOrIsOnlyEmptiedIsNoObstacle() {
    var old = Map.of("a", new Tag("1", 100), "b", new Tag("1", 200), "c", LASTING);
    var next = Map.of("a", new Tag("1", 100), "b", new Tag("1", 200));
    Change removal = Change.removeTags("u", "a", "b").at(20);
    assertThat(stages(old, next, List.of(Change.delete(KEY).at(10), removal, removal, removal)))
        .isTrue();
    assertThat(stages(old, next, List.of(removal))).isTrue();
    assertThat(stages(old, next, List.of(SWEEP.at(150), SWEEP.at(250)))).isTrue();
  }

  @Test
  void anIncrementDoesNotOutliveItsTagInARowThatHasExpired() {
    var old = Map.of("a", new Tag("1", 100), "b", new Tag("1", 200));
    var next = Map.of("a", new Tag("1", 100), "b", new Tag("1", 200), "c", LASTING);
    var increment =
        new Change(Change.Op.INCREMENT, KEY, ExpiryModel.tags(Map.of("b", new Tag("", 900))), 1);
    assertThat(stages(old, next, List.of(increment.at(50), SWEEP.at(250)))).isTrue();
  }

  private static Change change(SplittableRandom random, long now) {
    return switch (random.nextInt(24)) {
      case 0 -> Change.delete(KEY);
      case 1 -> Change.put(KEY, ExpiryModel.tags(tags(random, random.nextInt(2), now - 3)));
      case 2, 3, 4 ->
          Change.setTags(KEY, ExpiryModel.tags(tags(random, random.nextInt(2), now - 3)));
      case 5 ->
          new Change(
              Change.Op.INCREMENT,
              KEY,
              ExpiryModel.tags(Map.of(name(random), new Tag("", now + 2))),
              1);
      case 6, 7, 8, 9, 10 -> SWEEP;
      default -> Change.removeTags("u", name(random));
    };
  }

  private static Map<String, Tag> tags(SplittableRandom random, int count, long now) {
    var tags = new TreeMap<String, Tag>();
    for (int i = 0; i < count; i++) {
      tags.put(
          name(random),
          random.nextInt(3) == 0 ? LASTING : new Tag("1", now + random.nextInt(1, 9)));
    }
    return tags;
  }

  private static String name(SplittableRandom random) {
    return "t" + random.nextInt(4);
  }
}
