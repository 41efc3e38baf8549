package io.tidemark.origin.tables;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.io.Disk;
import io.tidemark.simkit.Simulation;
import org.junit.jupiter.api.Test;

class LastShrinkingTest {
  private final Disk disk = new Simulation(1).host("origin").disk();

  @Test
  void itOutlastsTheTableThatSawItAndTheProcess() {
    var last = new LastShrinking(disk);
    assertThat(last.update(70, 0, 80)).isEqualTo(70);
    assertThat(last.update(0, 0, 90)).isEqualTo(70);
    assertThat(new LastShrinking(disk).update(0, 0, 90)).isEqualTo(70);
  }

  @Test
  void anOriginThatJoinedAllowsForAPeakBeforeTheSnapshotThatItLoaded() {
    var joined = new LastShrinking(disk);
    assertThat(joined.update(0, 60, 80)).isEqualTo(60);
    assertThat(joined.update(0, 10, 80)).as("after a rollback").isEqualTo(60);
  }

  @Test
  void oneOfALongerLogMakesNoSnapshotDue() {
    new LastShrinking(disk).update(70, 0, 80);
    var restored = new LastShrinking(disk);
    assertThat(restored.update(0, 0, 5)).isZero();
    assertThat(restored.update(8, 0, 9)).isEqualTo(8);
  }
}
