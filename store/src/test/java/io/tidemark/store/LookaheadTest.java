package io.tidemark.store;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that other threads work out give the same table as the writer alone. */
class LookaheadTest {
  private static final int KEYS = 3000;

  private final long seed = Long.getLong("seed", 1);
  private final Random random = new Random(seed);
  private final Fixtures.ManualClock clock = new Fixtures.ManualClock();
  private final Table table = new Table(Fixtures.SETTINGS, clock);
  private Model served = new Model().apply(changes(3 * KEYS));

  @BeforeEach
  void load() {
    System.out.println("seed " + seed);
    Fixtures.load(table, served);
  }

  @AfterEach
  void freeMemory() {
    table.close();
  }

  private List<Change> changes(int count) {
    return Stream.generate(
            () -> {
              String key = "k" + random.nextInt(KEYS);
              String name = "t" + random.nextInt(12);
              String value = "x".repeat(random.nextInt(200) == 0 ? 9000 : random.nextInt(40));
              return switch (random.nextInt(10)) {
                case 0 -> Change.delete(key);
                case 1 -> Change.put(key, Map.of(name, value));
                case 2 -> Change.removeTags(key, name);
                case 3, 4, 5 -> Change.increment(key, "n", 1);
                default -> Change.setTags(key, Map.of(name, value));
              };
            })
        .limit(count)
        .toList();
  }

  private List<Change> apply(int count) {
    List<Change> changes = changes(count);
    table.apply(changes, table.position() + count);
    served.apply(changes);
    Fixtures.settle(table);
    return changes;
  }

  private void assertSound() {
    assertThat(table.digest()).isEqualTo(served.digest());
    assertThat(IntStream.range(0, Shards.COUNT).filter(shard -> !table.scrub(shard))).isEmpty();
  }

  @Test
  void helpersShareLargeStepsOfTheTableAndOfTheVersionBefore() {
    var woken = new AtomicInteger();
    try (var pool = new ForkJoinPool(3)) {
      table.helpedBy(task -> {
        woken.incrementAndGet();
        pool.execute(task);
      });
      Model before = served.copy();
      Stage next = table.stage(2, 0);
      next.overlay(served.apply(changes(KEYS)).deltaFrom(before, 0, Shards.COUNT, () -> false));
      Stage kept = next.switchOverKeepingServed();

      for (int step = 0; step < 60; step++) {
        before.apply(apply(1000));
      }

      assertThat(woken.get()).isGreaterThanOrEqualTo(60);
      assertSound();
      kept.switchOver();
      served = before;
      assertSound();
      table.helpedBy(Runnable::run);
    }
  }

  @ParameterizedTest(name = "their pins expire: {0}")
  @ValueSource(booleans = {false, true})
  void aStageUsesNothingThatWasWorkedOutForARowWhichHasSinceChanged(boolean expire) {
    Model next = served.copy().apply(changes(2 * KEYS));
    PreparedChunk delta = table.prepare(next.deltaFrom(served, 0, Shards.COUNT, () -> true));
    var log = new ArrayList<>(apply(1000));
    Stage stage = table.stage(2, 0);
    Runnable tasksThenChanges =
        () -> {
          for (Runnable task; (task = stage.nextTask()) != null; ) {
            task.run();
          }
          log.addAll(apply(300));
          clock.advance(ofSeconds(expire ? 6 : 0));
        };

    stage.startOverlaying(delta);
    do {
      tasksThenChanges.run();
    } while (stage.fill(400));
    stage.seal();
    new Pass(stage, log, table.position(), random)
        .finish(() -> clock.advance(ofSeconds(expire ? 6 : 0)));
    do {
      tasksThenChanges.run();
    } while (stage.work(400));

    stage.switchOver();
    served = next.apply(log);
    assertSound();
    apply(10);
    assertThat(table.isHeldByViews()).as("a pin is left").isFalse();
  }

  @Test
  void smallChangesToWideRowsLeaveOnlySoManyImagesOnTheHeap() {
    Map<String, String> wide = Map.of("wide", "x".repeat(6000));
    table.apply(IntStream.range(0, KEYS).mapToObj(i -> Change.put("k" + i, wide)).toList(), KEYS);
    List<Change> counts =
        IntStream.range(0, KEYS).mapToObj(i -> Change.increment("k" + i, "n", 1)).toList();
    var ahead = new Lookahead(table.engine(), (tools, rows) -> tools.workOut(rows, table.shards()));

    ahead.of(RowChanges.group(counts, table.groups())).run();
    ahead.close();

    assertThat(
            ahead.rows().stream()
                .map(row -> row.staged)
                .filter(Objects::nonNull)
                .mapToInt(NextImage::length)
                .sum())
        .isBetween(1, Lookahead.MOST_BYTES);
  }
}
