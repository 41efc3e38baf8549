package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The version before a switch, kept as a stage. */
class KeptStageTest {
  private static final long CAP_BYTES = 32 << 20;

  private final Table table =
      new Table(Fixtures.SETTINGS.withMemoryCapBytes(CAP_BYTES), new Fixtures.ManualClock());

  @AfterEach
  void freeMemory() {
    table.close();
  }

  private static Model rows(int count, String letter) {
    var model = new Model();
    IntStream.range(0, count)
        .forEach(i -> model.rows.put("k" + i, Map.of("v", letter.repeat(1000))));
    return model;
  }

  private Stage switchTo(Model next) {
    Stage stage = table.stage(table.version() + 1, table.position());
    stage.replace(next.snapshot(0, Shards.COUNT));
    return stage.switchOverKeepingServed();
  }

  @Test
  void aChangeThatNeedsItsMemoryTakesIt() {
    Fixtures.load(table, rows(12_000, "a"));
    Model served = rows(12_000, "b");
    Stage kept = switchTo(served);
    List<Change> more =
        IntStream.range(0, 10_000).mapToObj(i -> Fixtures.put("new" + i, 1000)).toList();

    table.apply(more, more.size());

    assertThat(kept.ended()).isTrue();
    assertThat(table.digest()).isEqualTo(served.apply(more).digest());
  }

  @Test
  void tombstonesDoNotPileUpThoughSomeVersionIsAlwaysKept() {
    Model served = rows(8000, "a");
    Fixtures.load(table, served);
    var memory = new ArrayList<Long>();
    for (int round = 0; round < 12; round++) {
      Model next = rows(8000, round % 2 == 0 ? "b" : "a");
      Stage stage = table.stage(table.version() + 1, table.position());
      stage.overlay(next.deltaFrom(served, 0, Shards.COUNT, () -> false));
      stage.switchOverKeepingServed();
      served = next;
      for (int i = 0; i < 10_000; i++) {
        Fixtures.apply(table, Fixtures.put(round + "-" + i, 1000));
        Fixtures.apply(table, Change.delete(round + "-" + i));
      }
      Fixtures.settle(table);
      memory.add(table.engine().allocator.usedBytes());
    }

    assertThat(memory.getLast() - memory.get(3)).isLessThan(300_000);
  }

  @Test
  void aScanOfTheServedVersionHoldsNothingOfTheOneBefore() {
    assertThatAScanHoldsOnly(rows(10_000, "b"), rows(10_000, "a"));
  }

  @Test
  void norItsPages() {
    assertThatAScanHoldsOnly(rows(300, "b".repeat(30)), rows(300, "a".repeat(30)));
  }

  private void assertThatAScanHoldsOnly(Model served, Model before) {
    Fixtures.settle(Fixtures.load(table, before));
    long oneVersion = table.engine().allocator.usedBytes();
    Stage kept = switchTo(served);

    try (Scan scan = table.scan()) {
      kept.abandon();
      Fixtures.settle(table);
      assertThat(table.engine().allocator.usedBytes()).isLessThan(oneVersion * 11 / 10);
      var found = new Model();
      found.add(scan.read(0, Shards.COUNT));
      assertThat(found.rows).isEqualTo(served.rows);
    }
  }
}
