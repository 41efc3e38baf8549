package io.tidemark.origin.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DowntimeTest {
  private static final Duration DAY = Duration.ofDays(1);

  private final Simulation sim = new Simulation(1);
  private final SimHost host = sim.host("origin");
  private final long lastMillis = host.clock().wallMillis();

  @BeforeEach
  void stopForAMinute() {
    host.clock().bootId("first");
    open().note(lastMillis);
    sim.runFor(Duration.ofMinutes(1));
    host.clock().wallOffset(DAY);
  }

  @Test
  void aRestartWithTheClockAheadCountsOnlyTheTrueDowntime() {
    assertThat(open().endMillis(lastMillis) - lastMillis).isBetween(59_999L, 60_001L);
    host.clock().wallOffset(DAY.multipliedBy(400));
    assertThat(open().endMillis(lastMillis) - lastMillis).isBetween(59_999L, 60_001L);
  }

  @Test
  void afterARebootTheWallClockIsBelievedUpToTheLimit() {
    host.clock().bootId("second");
    assertThat(open().endMillis(lastMillis)).isEqualTo(host.clock().wallMillis());
    host.clock().wallOffset(DAY.multipliedBy(8));
    assertThatThrownBy(() -> open().endMillis(lastMillis))
        .isInstanceOf(DoubtfulClockException.class);
  }

  @Test
  void aNoteThatTheLogHasPassedIsIgnored() {
    assertThat(open().endMillis(lastMillis + 3_600_000)).isEqualTo(host.clock().wallMillis());
  }

  @Test
  void soIsADamagedOne() throws IOException {
    try (var file = host.disk().open("boot-clock")) {
      file.truncate(5);
    }
    assertThat(open().endMillis(lastMillis)).isEqualTo(host.clock().wallMillis());
  }

  private Downtime open() {
    return new Downtime(host.env(), host.disk(), DAY.multipliedBy(7));
  }
}
