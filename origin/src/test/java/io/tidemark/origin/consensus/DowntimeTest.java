package io.tidemark.origin.consensus;

import static org.assertj.core.api.Assertions.assertThat;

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
    assertThat(open().endMillis(lastMillis).orElseThrow() - lastMillis).isBetween(59_999L, 60_001L);
    host.clock().wallOffset(DAY.multipliedBy(400));
    assertThat(open().endMillis(lastMillis).orElseThrow() - lastMillis).isBetween(59_999L, 60_001L);
  }

  @Test
  void afterARebootTheWallClockIsBelievedUpToALimitThatIsGiven() {
    host.clock().bootId("second");
    assertThat(open().endMillis(lastMillis)).hasValue(host.clock().wallMillis());
    host.clock().wallOffset(DAY.multipliedBy(8));
    assertThat(open().endMillis(lastMillis)).isEmpty();
  }

  @Test
  void butNotOneThatIsBehindTheLogUntilItIsSet() {
    host.clock().bootId("second");
    host.clock().wallOffset(Duration.ofHours(-1));
    Downtime downtime = open();
    assertThat(downtime.endMillis(lastMillis)).isEmpty();
    host.clock().wallOffset(Duration.ZERO);
    assertThat(downtime.endMillis(lastMillis)).hasValue(host.clock().wallMillis());
  }

  @Test
  void andWithNoneOnlyOnceItIsSynchronised() {
    host.clock().bootId("second");
    var downtime = new Downtime(host.env(), host.disk(), Duration.ZERO);
    assertThat(downtime.endMillis(lastMillis)).isEmpty();
    host.clock().wallOffset(DAY.negated());
    assertThat(downtime.endMillis(lastMillis)).isEmpty();
    assertThat(downtime.endMillis(0)).as("a new log has nothing to expire").isPresent();
    host.clock().wallOffset(Duration.ZERO);
    host.clock().synchronised(true);
    assertThat(downtime.endMillis(lastMillis)).hasValue(host.clock().wallMillis());
  }

  @Test
  void aNoteThatTheLogHasPassedIsIgnored() {
    assertThat(open().endMillis(lastMillis + 3_600_000)).hasValue(host.clock().wallMillis());
  }

  @Test
  void soIsADamagedOne() throws IOException {
    try (var file = host.disk().open("boot-clock")) {
      file.truncate(5);
    }
    assertThat(open().endMillis(lastMillis)).hasValue(host.clock().wallMillis());
  }

  private Downtime open() {
    return new Downtime(host.env(), host.disk(), DAY.multipliedBy(7));
  }
}
