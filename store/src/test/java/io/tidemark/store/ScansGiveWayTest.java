package io.tidemark.store;

import static io.tidemark.store.Fixtures.apply;
import static io.tidemark.store.Fixtures.put;
import static io.tidemark.store.Fixtures.settle;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A scan holds only what it reads, and gives that up to a change or a version that needs it. */
class ScansGiveWayTest {
  private static final int ROWS = 20_000;

  private final Fixtures.ManualClock clock = new Fixtures.ManualClock();
  private Table table = Fixtures.emptyTable(Fixtures.SETTINGS, clock);

  @AfterEach
  void close() {
    table.close();
  }

  private void capAt(long bytes) {
    table.close();
    table = Fixtures.emptyTable(Fixtures.SETTINGS.withMemoryCapBytes(bytes), clock);
  }

  private Stage stage(long version, int rows, IntFunction<Map<String, String>> tags) {
    try (Table source = Fixtures.emptyTable(Fixtures.SETTINGS, clock)) {
      for (int i = 0; i < rows; i++) {
        apply(source, Change.put("user-" + i, tags.apply(i)));
      }
      Stage stage = table.stage(version, table.position());
      try (Scan scan = source.scan()) {
        for (int shard = 0; shard < Shards.COUNT; shard += 64) {
          stage.replace(scan.read(shard, shard + 64));
        }
        return stage;
      } catch (TableFullException e) {
        stage.abandon();
        settle(table);
        throw e;
      }
    }
  }

  private Stage stage(long version, int rows, int bytes) {
    return stage(version, rows, _ -> Map.of("v", version + "x".repeat(bytes)));
  }

  private static void readAll(Scan scan) {
    while (scan.next() != null) {}
  }

  /** Returns the memory of two versions after a rewrite, as a share of that before it. */
  private double rewriteUnderAScan(IntFunction<Stage> versions) {
    versions.apply(2).switchOver();
    settle(table);
    Stage kept = versions.apply(3).switchOverKeepingServed();
    settle(table);
    long before = table.memoryBytes();
    try (Scan scan = table.scan()) {
      kept.abandon();
      settle(table);
      versions.apply(4).seal();
      long after = table.memoryBytes();
      readAll(scan);
      return (double) after / before;
    }
  }

  @Test
  void aScanHoldsNoSmallRowOfTheVersionBefore() {
    assertThat(rewriteUnderAScan(version -> stage(version, 150_000, 60))).isLessThan(1.1);
  }

  @Test
  void aScanHoldsNoPageOfTheVersionBefore() {
    IntFunction<Stage> wide =
        version -> {
          var tags = new TreeMap<String, String>();
          IntStream.range(0, 200).forEach(i -> tags.put("t" + i, version + "x".repeat(200)));
          return stage(version, 400, _ -> tags);
        };
    assertThat(rewriteUnderAScan(wide)).isLessThan(1.1);
  }

  @Test
  void theFewRowsThatAScanHasAmongThoseOfTheVersionBeforeDoNotKeepItsRoomFromTheNext() {
    IntFunction<Stage> mostlyNew =
        version ->
            stage(version, ROWS, i -> Map.of("v", (i % 50 == 0 ? 0 : version) + "x".repeat(1300)));
    assertThat(rewriteUnderAScan(mostlyNew)).isLessThan(1.1);
  }

  @Test
  void aScanOfAnOldVersionGivesWayToTheNext() {
    capAt(70 << 20);
    stage(2, ROWS, 1300).switchOver();
    try (Scan scan = table.scan()) {
      stage(3, ROWS, 1300).switchOver();
      settle(table);
      stage(4, ROWS, 1300).switchOver();
      assertThatThrownBy(scan::next).isInstanceOf(ViewExpiredException.class);
    }
  }

  @Test
  void aVersionThatDidNotFitWithoutScansEndsNoneWhenItIsTriedAgain() {
    capAt(45 << 20);
    stage(2, ROWS, 1300).switchOver();
    assertThatThrownBy(() -> stage(3, ROWS, 1300)).isInstanceOf(TableFullException.class);
    try (Scan scan = table.scan()) {
      IntStream.range(0, ROWS / 4).forEach(i -> apply(table, put("user-" + i, 1300)));
      assertThatThrownBy(() -> stage(3, ROWS, 1300)).isInstanceOf(TableFullException.class);
      readAll(scan);
    }
  }

  private static Change[] rewrite(int rows) {
    return IntStream.range(0, rows).mapToObj(i -> put("user-" + i, 121)).toArray(Change[]::new);
  }

  @Test
  void aScanGivesWayToAStepThatFitsButForTheIndexesThatItHolds() {
    Runnable fill =
        () -> {
          stage(2, 200_000, 120).switchOver();
          settle(table);
        };
    fill.run();
    capAt(table.memoryBytes() + (1 << 20));
    fill.run();
    try (Scan scan = table.scan()) {
      assertThatThrownBy(() -> apply(table, rewrite(30_000)))
          .isInstanceOf(TableFullException.class);
      assertThat(scan.next()).as("a step that cannot fit ends no scan").isNotNull();

      apply(table, rewrite(4000));
      assertThatThrownBy(scan::next).isInstanceOf(ViewExpiredException.class);
      apply(table, put("of another size", 20_000));
    }
  }
}
