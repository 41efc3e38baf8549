package io.tidemark.replica;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Catalog;
import io.tidemark.core.Change;
import io.tidemark.core.Problem;
import io.tidemark.simkit.Simulation;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A stage must overtake a table that does not wait for it. */
class RefreshAtRateTest {
  private final Simulation sim = new Simulation(Long.getLong("seed", 1));
  private final Versions versions = new Versions(sim.host("origin"), sim.random());
  private final Host host = new Host(sim, versions);

  @AfterEach
  void freeMemory() {
    host.close();
  }

  @Test
  void aRefreshEndsThoughItsBudgetWouldReplayFewerChangesThanArrive() {
    host.settings = host.settings.withStagingCores(0.02);
    host.pieceCost = ofMillis(1);
    host.start();
    Change[] batch =
        IntStream.range(0, 1000)
            .mapToObj(i -> Change.increment("hot" + i % 5, "n", 1))
            .toArray(Change[]::new);
    versions.publish(
        rows -> IntStream.range(0, 5).forEach(i -> rows.put("hot" + i, Map.of("n", "7"))));

    for (int frame = 0; host.replica.table().version() < 2; frame++) {
      assertThat(frame).as("frames of 25 ms").isLessThan(200);
      versions.save(batch);
      sim.runFor(ofMillis(25));
    }

    host.assertLevel();
  }

  @Test
  void aStageThatLosesGroundIsAProblemUntilItCatchesUp() {
    host.start();
    long at = versions.feed.head();
    Catalog before = versions.feed.catalog;
    versions.publish();
    Catalog after = versions.feed.catalog;
    versions.feed.catalog = before;
    versions.write();
    sim.runFor(ofSeconds(1));

    versions.feed.readableAfter = at + 1;
    versions.feed.catalog = after;
    sim.runFor(ofSeconds(5));
    assertThat(host.replica.health().problems()).isEmpty();
    versions.write();
    sim.runFor(ofSeconds(7));

    assertThat(host.replica.health().problems())
        .map(Problem::text)
        .containsExactly(
            "staging the delta to version 2 is losing ground: it is 200 changes behind the table");
    versions.feed.readableAfter = 0;
    host.assertLevel();
    assertThat(host.replica.health().problems()).isEmpty();
  }
}
