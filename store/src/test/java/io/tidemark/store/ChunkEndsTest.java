package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChunkEndsTest {
  private static List<RowChunk> snapshotOf(int kilobytes) {
    var model = new Model();
    for (int row = 0; row < kilobytes; row++) {
      model.rows.put("k" + row, Map.of("v", "x".repeat(1000)));
    }
    try (var table = new Table(Fixtures.SETTINGS, new Fixtures.ManualClock())) {
      Fixtures.load(table, model);
      try (Scan scan = table.scan()) {
        return Stream.generate(scan::next).takeWhile(Objects::nonNull).toList();
      }
    }
  }

  @Test
  void noChunkOfASmallTableLiesInTwoQuarters() {
    int quarter = Shards.COUNT / 4;

    assertThat(snapshotOf(5000))
        .isNotEmpty()
        .allMatch(chunk -> chunk.firstShard() / quarter == (chunk.endShard() - 1) / quarter);
  }

  @Test
  void aTinyTableIsOneChunk() {
    assertThat(snapshotOf(50)).hasSize(1);
  }
}
