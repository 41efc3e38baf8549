package io.tidemark.replica;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Groups;
import io.tidemark.core.Shards;
import io.tidemark.simkit.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointByCostTest {
  private static final long TEXT_BYTES = 10_000_000_000L;
  private static final long PACKED_BYTES = 3_000_000_000L;

  @ParameterizedTest(name = "the host replays slowly: {0}")
  @ValueSource(booleans = {false, true})
  void theSameSmallLogIsWorthACheckpointOnlyWhereItReplaysSlowly(boolean slow) {
    var sim = new Simulation(1);
    var versions = new Versions(sim.host("origin"), sim.random());
    try (var host = new Host(sim, versions)) {
      host.start();
      sim.runFor(ofSeconds(30));
      long first = host.keepsLogAfter;

      host.stepCost = slow ? ofSeconds(3) : Duration.ZERO;
      for (int batch = 0; batch < 60; batch++) {
        versions.save(
            IntStream.range(0, 1000)
                .mapToObj(i -> Change.increment("hot" + i % 5, "n", 1))
                .toArray(Change[]::new));
      }
      sim.runUntil(() -> host.replica.table().position() == versions.feed.head(), ofSeconds(60));
      sim.runFor(ofSeconds(60));

      assertThat(host.keepsLogAfter > first)
          .as("a replay of %.0f ns", host.replica.parts().served().costs().replayNanos(60_000))
          .isEqualTo(slow);
    }
  }

  @ParameterizedTest(name = "the changes are to its own keys: {0}")
  @ValueSource(booleans = {false, true})
  void aSliceWritesOneOnlyForItsOwnChanges(boolean own) {
    var sim = new Simulation(1);
    var versions = new Versions(sim.host("origin"), sim.random());
    Groups hot = Groups.only(Shards.groupOf(Shards.of("hot".getBytes(StandardCharsets.UTF_8))));
    try (var host = new Host(sim, versions)) {
      host.groups = own ? hot : new Groups(~hot.bits());
      host.start();
      sim.runFor(ofSeconds(30));
      long first = host.keepsLogAfter;

      host.stepCost = ofSeconds(3);
      for (int batch = 0; batch < 60; batch++) {
        versions.feed.save(Collections.nCopies(1000, Change.increment("hot", "n", 1)));
      }
      sim.runUntil(() -> host.replica.table().position() == versions.feed.head(), ofSeconds(60));
      sim.runFor(ofSeconds(200));

      assertThat(host.keepsLogAfter > first).isEqualTo(own);
    }
  }

  @Test
  void howeverSlowTheHostADaysCheckpointsStayUnder100Gigabytes() {
    var costs = new Costs();
    costs.replayed(1_000_000, ofSeconds(1000).toNanos());

    assertThat(2000L * 86_400 / changesUntilDue(costs) * PACKED_BYTES)
        .isBetween(90_000_000_000L, 100_000_000_000L);
  }

  @Test
  void checkpointsThatProveSmallerComeSooner() {
    var costs = new Costs();
    costs.replayed(1_000_000, ofSeconds(1000).toNanos());
    costs.stored(TEXT_BYTES, PACKED_BYTES / 2);

    assertThat(2000L * 86_400 / changesUntilDue(costs) * PACKED_BYTES / 2)
        .isBetween(90_000_000_000L, 100_000_000_000L);
  }

  @Test
  void aHostThatLoadsSlowlyLetsTheReplayTakeHalfAsLong() {
    var costs = new Costs();
    costs.loaded(TEXT_BYTES, Duration.ofMinutes(5).toNanos());

    assertThat(costs.replayNanos(changesUntilDue(costs)) / costs.loadNanos(TEXT_BYTES))
        .isBetween(0.5, 0.505);
  }

  private static long changesUntilDue(Costs costs) {
    long changes = 0;
    while (!costs.isWorthACheckpoint(changes, TEXT_BYTES, PACKED_BYTES)) {
      changes += 10_000;
    }
    return changes;
  }
}
