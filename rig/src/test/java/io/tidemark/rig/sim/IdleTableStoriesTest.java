package io.tidemark.rig.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Health;
import io.tidemark.core.TableName;
import io.tidemark.simkit.Seed;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A named table whose chores have slowed down still watches its relay. */
class IdleTableStoriesTest {
  private final Simulation sim = new Simulation(Seed.fresh());
  private final Fleet cluster = new Fleet(sim, 1, 3, 2);
  private final TableOperator operator = new TableOperator(cluster, _ -> {});
  private SimSubscriber host;
  private SimHost primary;

  @BeforeEach
  void becomeIdle() {
    cluster.haveTablesOf(operator);
    cluster.writing(false);
    cluster.start();
    Fleet ads = operator.create(new TableName("ads"));
    ads.writing(false);
    host = ads.subscribers().getFirst();
    sim.runUntil(() -> host.health().state() == Health.State.LIVE, ofSeconds(30));
    sim.runFor(ofMillis(40_000 + sim.random().nextInt(4000)));
    primary = sim.host(host.subscription().replica().upstream());
  }

  @AfterEach
  void free() {
    cluster.freeMemory();
    operator.freeMemory();
  }

  @Test
  void itLeavesAFrozenRelayAtOnce() {
    primary.pause();

    assertThat(worstStalenessMillis()).isLessThan(260);
  }

  @Test
  void itLeavesARelayThatIsCutOffAndStillTalks() {
    List<SimHost> others =
        Stream.concat(cluster.origins().stream(), cluster.relays().stream())
            .map(member -> member.host)
            .filter(other -> other != primary)
            .toList();
    sim.network().partition(List.of(primary), others);

    assertThat(worstStalenessMillis()).isLessThan(900);
  }

  private long worstStalenessMillis() {
    long worst = 0;
    for (int look = 0; look < 600; look++) {
      sim.runFor(ofMillis(5));
      worst = Math.max(worst, host.health().stalenessMillis());
    }
    return worst;
  }
}
