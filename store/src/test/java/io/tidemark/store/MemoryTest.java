package io.tidemark.store;

import static io.tidemark.store.Fixtures.apply;
import static io.tidemark.store.Fixtures.put;
import static io.tidemark.store.Fixtures.settle;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.digest.Digest;
import io.tidemark.simkit.Seed;
import io.tidemark.store.memory.Space;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryTest {
  private static final long CAP_BYTES = 64 << 20;
  private static final int ROWS = 30_000;

  private final Fixtures.ManualClock clock = new Fixtures.ManualClock();
  private final Table table =
      Fixtures.emptyTable(Fixtures.SETTINGS.withMemoryCapBytes(CAP_BYTES), clock);
  private final SplittableRandom random = new SplittableRandom(Seed.fresh());

  @AfterEach
  void close() {
    table.close();
  }

  private void writeAll(int bytes) {
    for (int i = 0; i < ROWS; i++) {
      apply(table, put("user-" + i, bytes));
    }
  }

  /** Tiny rows have the largest share of index. */
  @ParameterizedTest
  @CsvSource({"20", "23", "26", "29"})
  void indexesThatGrowKeepToTheCap(long capMegabytes) {
    long cap = capMegabytes << 20;
    try (Table small = Fixtures.emptyTable(Fixtures.SETTINGS.withMemoryCapBytes(cap), clock)) {
      assertThatThrownBy(
              () -> {
                while (true) {
                  long from = small.position();
                  small.apply(
                      LongStream.range(from, from + 40_000).mapToObj(i -> put("k" + i, 1)).toList(),
                      from + 40_000);
                  assertThat(small.memoryBytes()).isLessThanOrEqualTo(cap);
                }
              })
          .isInstanceOf(TableFullException.class);
      assertThat(small.rows()).isPositive().isEqualTo(small.position());
    }
  }

  @Test
  void keysThatComeAndGoLeaveNothingBehindThoughViewsOverlap() {
    int each = 20_000;
    List<TableView> views = List.of(table.newView(), table.newView());
    views.forEach(TableView::open);
    long early = 0;
    for (int round = 0; round < 60; round++) {
      var changes = new ArrayList<Change>();
      for (int i = 0; i < each; i++) {
        changes.add(put("session-" + round + "-" + i, 1));
        changes.add(Change.delete("session-" + (round - 1) + "-" + i));
      }
      table.apply(changes, table.position() + changes.size());
      views.get(round % 2).close();
      views.get(round % 2).open();
      settle(table);
      early = round == 15 ? table.memoryBytes() : early;
    }
    assertThat(table.rows()).isEqualTo(each);
    assertThat(table.memoryBytes()).isLessThan(early * 3 / 2);
    views.forEach(TableView::close);
  }

  private static Model model(int rows, int bytes) {
    var model = new Model();
    var tags = Map.of("v", "x".repeat(bytes));
    for (int i = 0; i < rows; i++) {
      model.rows.put("user-" + i, tags);
    }
    return model;
  }

  @Test
  void aTinyTableTakesLittleMemory() {
    for (int i = 0; i < 100; i++) {
      apply(table, put("user-" + i, random.nextInt(2000)));
    }
    assertThat(table.memoryBytes()).isLessThan(512 << 10);
  }

  @Test
  void memoryFollowsTheRowsAsTheirSizesDrift() {
    writeAll(1500);
    for (int bytes = 1400; bytes >= 800; bytes -= 150) {
      for (int i = 0; i < ROWS; i++) {
        apply(table, put("user-" + random.nextInt(ROWS), bytes));
        table.work(2);
      }
      settle(table);
      // Each size in use may leave a slab's worth of cells free, which only a small table notices.
      assertThat(table.memoryBytes()).isLessThan(table.rowBytes() * 5 / 4 + 4L * Space.UNIT_BYTES);
    }
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      assertThat(table.scrub(shard)).isTrue();
    }
  }

  @Test
  void aSnapshotCostsOnlyTheRowsThatDiffer() {
    Model model = model(ROWS, 1000);
    Fixtures.load(table, model);
    settle(table);
    long before = table.memoryBytes();
    for (int i = 0; i < ROWS; i += 10) {
      model.rows.put("user-" + i, Map.of("v", "y".repeat(1000)));
    }
    table.stage(3, 0).replace(model.snapshot(0, Shards.COUNT));
    assertThat(table.memoryBytes()).isLessThan(before * 115 / 100);
  }

  @Test
  void aScanHoldsOneImageOfEachRowAndNoneOfShardsItHasPassed() {
    writeAll(500);
    long before = table.memoryBytes();
    try (Scan scan = table.scan()) {
      var found = new Model();
      found.add(scan.read(0, Shards.COUNT * 3 / 4));
      for (int round = 0; round < 4; round++) {
        writeAll(501);
      }
      assertThat(table.memoryBytes()).isLessThan(before * 14 / 10);
      found.add(scan.read(Shards.COUNT * 3 / 4, Shards.COUNT));
      assertThat(found.rows).isEqualTo(model(ROWS, 500).rows);
    }
  }

  @Test
  void changesPastTheCapAreRefusedWhole() {
    writeAll(1500);
    Digest digest = table.digest();
    var changes = new ArrayList<Change>(List.of(Change.delete("user-1")));
    for (int i = 0; i < 10; i++) {
      changes.add(put("large-" + i, 3 << 20));
    }
    assertThatThrownBy(() -> table.apply(changes, ROWS + 11))
        .isInstanceOf(TableFullException.class);
    assertThat(table.digest()).isEqualTo(digest);
    assertThat(table.position()).isEqualTo(ROWS);
    assertThat(Model.read(table.newView().open(), "user-1")).isNotNull();
  }

  /** As text, each table is larger than its cap. */
  @ParameterizedTest(name = "{0} rows of {1} tags")
  @CsvSource({"8000, 40", "40, 8000"})
  void aWriteThatTouchesEveryRowNeedsOnlyTheRoomThatItTakes(int rows, int tags) {
    try (Table small = Fixtures.emptyTable(Fixtures.SETTINGS.withMemoryCapBytes(7 << 20), clock)) {
      var counters = new HashMap<String, String>();
      for (int tag = 0; tag < tags; tag++) {
        counters.put("segment-%05d".formatted(tag), "" + (1_799_000_000 + tag * 17 % 5000));
      }
      Tags row = Tags.of(counters);
      var increments = new ArrayList<Change>();
      for (int i = 0; i < rows; i++) {
        apply(small, Change.put(("user-" + i).getBytes(UTF_8), row));
        increments.add(Change.increment("user-" + i, "n", 1));
      }
      assertThat(small.rowBytes()).isGreaterThan(7 << 20);
      for (int round = 0; round < 3; round++) {
        small.apply(increments, small.position() + rows);
        assertThat(small.memoryBytes()).isLessThanOrEqualTo(7 << 20);
      }
      assertThat(Model.read(small.newView().open(), "user-7")).containsEntry("n", "3");
    }
  }

  @Test
  void aRefusedWriteLeavesNothingInTheTableOrItsStage() {
    var model = new Model();
    var wide = new HashMap<String, String>();
    IntStream.range(0, 500).forEach(tag -> wide.put("t" + tag, "x".repeat(100)));
    model.rows.putAll(Map.of("shared", wide, "own", wide));
    Fixtures.load(table, model);
    model.rows.put("own", Map.of("v", "staged"));
    Stage stage = table.stage(9, table.position());
    stage.replace(model.snapshot(0, Shards.COUNT));
    Digest staged = stage.digest();
    Digest served = table.digest();
    settle(table);
    long before = table.memoryBytes();

    var edits = List.of(Change.increment("shared", "t7", 1), Change.increment("own", "n", 1));
    var changes = new ArrayList<>(edits);
    IntStream.range(0, 22).forEach(i -> changes.add(put("large-" + i, 3 << 20)));
    for (int tries = 0; tries < 3; tries++) {
      assertThatThrownBy(() -> table.apply(changes, 24)).isInstanceOf(TableFullException.class);
      assertThatThrownBy(() -> stage.replay(changes, 24)).isInstanceOf(TableFullException.class);
      settle(table);
    }
    assertThat(table.memoryBytes()).isLessThan(before + (64 << 10));
    assertThat(table.anomalies()).isZero();
    assertThat(table.digest()).isEqualTo(served);
    assertThat(stage.digest()).isEqualTo(staged);

    table.apply(edits, 2);
    assertThat(IntStream.range(0, Shards.COUNT))
        .allMatch(shard -> table.scrub(shard) && stage.scrub(shard));
  }

  @Test
  void aDeletedRowComesBackInTheWriteThatGrowsItsIndex() {
    List<String> keys = Fixtures.crowdedKeys(40, 1);
    apply(table, put(keys.getLast(), 10));
    apply(table, Change.delete(keys.getLast()));
    table.apply(keys.stream().map(key -> put(key, 10)).toList(), 42);
    assertThat(table.scrub(0)).isTrue();
    assertThat(table.rows()).isEqualTo(40);
  }

  @Test
  void aVersionThatWillNotFitLeavesRoomForChanges() {
    writeAll(1200);
    long before = table.memoryBytes();
    Stage stage = table.stage(2, table.position());
    RowChunk chunk = model(ROWS, 1201).snapshot(0, Shards.COUNT);
    assertThatThrownBy(() -> stage.replace(chunk)).isInstanceOf(TableFullException.class);
    assertThat(table.memoryBytes()).isLessThan(CAP_BYTES);
    apply(table, put("user-1", 1));
    stage.abandon();
    settle(table);
    assertThat(table.memoryBytes()).isLessThan(before + 2L * Space.UNIT_BYTES);
  }

  @Test
  void aForgottenScanAndASlowViewGiveWayToChanges() {
    writeAll(1300);
    Scan scan = table.scan();
    TableView view = table.newView().open();
    apply(table, put("user-0", 1300));
    clock.advance(Fixtures.SETTINGS.viewLifetime());
    writeAll(1301);
    assertThat(table.memoryBytes()).isLessThanOrEqualTo(CAP_BYTES);
    assertThatThrownBy(scan::next).isInstanceOf(ViewExpiredException.class);
    assertThatThrownBy(() -> Model.read(view, "user-0")).isInstanceOf(ViewExpiredException.class);
  }
}
