package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.io.Clock;
import io.tidemark.core.version.Manifest;
import io.tidemark.store.memory.SharedCap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SharedCapTest implements Clock {
  private static final long CAP = 96 << 20;
  private static final Map<String, String> TAGS = Map.of("v", "x".repeat(1000));

  private final SharedCap cap = new SharedCap(CAP, 2);

  @Override
  public long nanos() {
    return 0;
  }

  @Override
  public long wallMillis() {
    return 0;
  }

  private Table table(SharedCap.Share share) {
    var table = new Table(new TableSettings(CAP, Duration.ofSeconds(10), share), this);
    var stage = table.stage(1, 0);
    stage.replace(new RowChunk(0, Shards.COUNT, new byte[0]));
    stage.switchOver();
    return table;
  }

  private static void add(Table table, int rows) {
    for (int i = 0; i < rows; i++) {
      table.apply(List.of(Change.put("row" + table.position(), TAGS)), table.position() + 1);
    }
  }

  @Test
  void aTableThatFillsTheCapLeavesAnotherRoomToGrow() {
    try (Table quiet = table(cap.newShare());
        Table flooded = table(cap.newShare())) {
      add(quiet, 2000);
      assertThatThrownBy(() -> add(flooded, 200_000)).isInstanceOf(TableFullException.class);
      assertThat(flooded.memoryBytes()).isGreaterThan(CAP * 2 / 3);

      add(quiet, 8000);

      assertThatThrownBy(() -> add(quiet, 200_000)).isInstanceOf(TableFullException.class);
      assertThat(quiet.memoryBytes() + flooded.memoryBytes()).isLessThanOrEqualTo(CAP);
    }
  }

  @Test
  void aTableThatDropsItsRowsKeepsTheirRoomUntilItIsAtTheHeadAgain() {
    try (Table reloading = table(cap.newShare());
        Table flooded = table(cap.newShare())) {
      add(reloading, 50_000);
      reloading.reserveRoomFor(new Manifest(null, List.of()));
      var nothing = reloading.stage(1, reloading.position());
      nothing.replace(new RowChunk(0, Shards.COUNT, new byte[0]));
      nothing.switchOver();
      Fixtures.settle(reloading);
      assertThatThrownBy(() -> add(flooded, 200_000)).isInstanceOf(TableFullException.class);

      add(reloading, 20_000);
      reloading.freshAsOf(nanos());
      Fixtures.settle(reloading);
      add(flooded, 10_000);
    }
  }

  @Test
  void theShareOfATableThatIsGoneIsTheOthers() {
    SharedCap.Share share = cap.newShare();
    try (Table staying = table(cap.newShare())) {
      try (Table going = table(share)) {
        add(going, 50_000);
      }
      share.release();

      add(staying, 70_000);

      assertThat(staying.rows()).isEqualTo(70_000);
    }
  }
}
