package io.tidemark.store;

import static io.tidemark.store.Fixtures.apply;
import static io.tidemark.store.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.version.Manifest;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that changes have grown to the very cap are loaded again under the same cap. */
class RestoreAtTheCapTest {
  private static final TableSettings SETTINGS = Fixtures.SETTINGS.withMemoryCapBytes(20_000_000);
  private final Fixtures.ManualClock clock = new Fixtures.ManualClock();

  @ParameterizedTest
  @ValueSource(ints = {20, 100, 300, 1000, 2000, 9000, 60_000})
  void byTheNextProcess(int rowBytes) {
    try (Table full = filled(rowBytes);
        var next = new Table(SETTINGS, clock)) {
      load(next.stageCheckpoint(full.version(), full.position()), rowsOf(full));
      assertThat(next.digest()).isEqualTo(full.digest());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 100, 300, 1000, 2000, 9000, 60_000})
  void afterTheyWereDropped(int rowBytes) {
    try (Table table = filled(rowBytes)) {
      Digest digest = table.digest();
      RowChunk rows = rowsOf(table);
      var nothing = new RowChunk(0, Shards.COUNT, new byte[0]);
      load(table.stage(table.version(), table.position()), nothing);
      Fixtures.settle(table);
      load(table.stage(table.version(), table.position()), rows);
      assertThat(table.digest()).isEqualTo(digest);
    }
  }

  @Test
  void anAgentsReplayInTheirPlaceIsNotRefusedForItsOwnGarbage(@TempDir Path folder)
      throws IOException {
    var nothing = new RowChunk(0, Shards.COUNT, new byte[0]);
    try (Table table = SharedTables.open(folder.resolve("table"), -1, SETTINGS, clock, _ -> {})) {
      load(table.stage(1, 0), nothing);
      table.showToReaders();
      table.reserveRoomFor(new Manifest(null, List.of()));
      var all = new BitSet();
      all.set(0, Shards.COUNT);
      table.distrust(all);

      Stage next = table.stage(2, 0);
      next.replace(nothing);
      for (int position = 1; position <= 5000; position++) {
        next.replay(List.of(put("hot", 9000)), position);
      }
      next.switchOver();
      assertThat(table.rows()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void alsoLargeRowsAmongSmallOnes(int seed, @TempDir Path folder) throws IOException {
    var random = new SplittableRandom(seed);
    var nothing = new RowChunk(0, Shards.COUNT, new byte[0]);
    try (Table table =
        seed % 2 == 0
            ? new Table(SETTINGS, clock)
            : SharedTables.open(folder.resolve("table"), -1, SETTINGS, clock, _ -> {})) {
      load(table.stage(1, 0), nothing);
      IntStream.range(0, 20_000).forEach(i -> apply(table, put("u" + i, random.nextInt(300))));
      for (int bytes : new int[] {50_000, 300}) {
        assertThatThrownBy(
                () -> {
                  while (true) {
                    String value = "x".repeat(bytes);
                    String key = "u" + random.nextInt(20_000);
                    apply(table, Change.setTags(key, Map.of("t1", value, "t2", value)));
                    clock.advance(Duration.ofSeconds(1));
                    table.work(1000);
                  }
                })
            .isInstanceOf(TableFullException.class);
      }
      Digest digest = table.digest();
      RowChunk rows = rowsOf(table);
      load(table.stage(1, table.position()), nothing);
      Fixtures.settle(table);

      load(table.stage(1, table.position()), rows);
      assertThat(table.digest()).isEqualTo(digest);
    }
  }

  private Table filled(int rowBytes) {
    Table table = Fixtures.emptyTable(SETTINGS, clock);
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 10_000_000; i++) {
                apply(table, put("user-" + i, rowBytes));
              }
            })
        .isInstanceOf(TableFullException.class);
    return table;
  }

  private static RowChunk rowsOf(Table table) {
    try (Scan scan = table.scan()) {
      return scan.read(0, Shards.COUNT);
    }
  }

  private static void load(Stage stage, RowChunk rows) {
    stage.replace(rows);
    stage.switchOver();
  }

  @ParameterizedTest
  @ValueSource(strings = {"header", "key", "list", "page's header"})
  void inThePlaceOfALargeRowThatHasRottedInIts(String part) {
    try (Table table = Fixtures.emptyTable(SETTINGS.withMemoryCapBytes(2_500_000), clock)) {
      Fixtures.settle(table);
      apply(table, put("large", 900_000));
      assertThatThrownBy(
              () -> IntStream.range(0, 9999).forEach(i -> apply(table, put("u" + i, 9000))))
          .isInstanceOf(TableFullException.class);
      Digest digest = table.digest();
      byte[] key = Model.bytes("large");
      int shard = Shards.of(key);
      RowChunk rows;
      try (Scan scan = table.scan()) {
        rows = scan.read(shard, shard + 1);
      }
      long image = Slot.address(table.shards()[shard].find(Shards.hash(key, 0, key.length), key));
      long list = Pages.list(Block.tags(image));
      long at =
          switch (part) {
            case "header" -> image;
            case "key" -> Block.body(image);
            case "list" -> Pages.entry(list, 0);
            default -> Pages.block(list, 0);
          };
      Block.write(at, new byte[] {(byte) (Block.u8(at) ^ 2)}, 0, 1);

      var damaged = new BitSet();
      damaged.set(shard);
      load(table.stageInPlaceOf(damaged, table.position()), rows);
      Fixtures.settle(table);

      assertThat(table.digest()).isEqualTo(digest);
      assertThat(IntStream.range(0, Shards.COUNT)).allMatch(table::scrub);
    }
  }
}
