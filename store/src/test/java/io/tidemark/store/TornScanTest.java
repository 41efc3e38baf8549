package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Shards;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TornScanTest {
  @Test
  void aTableThatFailedAtAnyRowOfAStepGivesTheStateBefore() {
    var settings = new TableSettings(256 << 20, Duration.ofSeconds(10));
    for (int linked = 0; linked < 20; linked++) {
      try (var table = new Table(settings, new Fixtures.ManualClock())) {
        Timeline.refreshBySnapshot(table);
        for (int i = 0; i < linked; i++) {
          Timeline.applyNext(table);
        }
        byte[] before = table.scan().read(0, Shards.COUNT).entries();
        int[] left = {linked};
        table.runMidway(() -> Table.require(left[0]-- > 0, "failed"));
        assertThatThrownBy(() -> Timeline.applyNext(table)).hasMessage("failed");

        Scan scan = table.scanLastState();
        assertThat(scan.position()).isEqualTo(linked);
        assertThat(scan.read(0, Shards.COUNT).entries()).hasSameSizeAs(before);
      }
    }
  }
}
