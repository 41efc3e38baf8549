package io.tidemark.replica;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.simkit.Simulation;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskRoomTest {
  private static final Map<String, String> BLOB = Map.of("blob", "x".repeat(100_000));

  private final Simulation sim = new Simulation(1);
  private final Versions versions = new Versions(sim.host("origin"), sim.random());

  @ParameterizedTest(name = "with {0} bytes free, and then {1}: {2}")
  @CsvSource({
    "100000000, 100000000, false",
    "600000, 600000, true",
    "30000, 30000, false",
    "100000000, 600000, false"
  })
  void aCheckpointGivesWayToTheNextOnlyOnADiskThatThisFills(
      long freeBytes, long laterFreeBytes, boolean givesWay) {
    versions.publish(rows -> IntStream.range(0, 100).forEach(i -> rows.put("b" + i, BLOB)));
    versions.cutSnapshot();
    try (var host = new Host(sim, versions)) {
      host.settings =
          new ReplicaSettings(ofSeconds(5), ofSeconds(30), 1, 1 << 20, 1, 1, ofSeconds(1), 1000);
      host.start();
      sim.runFor(ofSeconds(30));
      long first = host.checkpoints.checkpointOf(2).snapshot().position();
      host.disk().capacity(host.disk().usedBytes() + freeBytes);
      host.pieceCost = ofMillis(300);
      versions.save(Change.increment("seen", "n", 1));
      host.assertLevel();
      assertThat(host.checkpoints.checkpointSoon()).isTrue();
      sim.runFor(ofSeconds(3));
      host.disk().capacity(host.disk().usedBytes() + laterFreeBytes);

      assertThat(sim.tryUntil(() -> host.checkpoints.checkpointOf(2) == null, ofSeconds(20)))
          .isEqualTo(givesWay);
      host.pieceCost = Duration.ZERO;
      sim.runUntil(() -> host.keepsLogAfter > first, ofMinutes(5));
      assertThat(host.checkpoints.checkpointOf(2).snapshot().position()).isGreaterThan(first);
      host.start();
      host.assertLevel();
      assertThat(host.replica.counts().snapshotLoads()).isZero();
    }
  }
}
