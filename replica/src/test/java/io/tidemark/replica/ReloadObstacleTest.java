package io.tidemark.replica;

import static io.tidemark.replica.WholeLog.WENT_BACK;
import static io.tidemark.replica.WholeLog.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.Health;
import io.tidemark.simkit.Simulation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A subscription failed on version 2, and its successor has loaded version 1. */
class ReloadObstacleTest {
  private final Simulation sim = new Simulation(1);
  private final WholeLog feed = new WholeLog();
  private final ReplicaParts failed = feed.parts(sim.host("failed"));
  private final ReplicaParts next = feed.parts(sim.host("next"));
  private Succession succession;

  @BeforeEach
  void failOnVersionTwo() {
    WholeLog.loadEmpty(failed.table(), failed.served());
    failed.served().switched(WholeLog.ID, Batch.FIRST_CHAIN, true, at(10));
    var shown =
        new Health(
            Health.State.LIVE, WholeLog.ID, 2, 0, 0, 0, false, 2, Health.NONE, "", Health.NONE);
    var former = new Predecessor(failed, shown);
    WholeLog.loadEmpty(next.table(), next.served());
    next.served().switched(WholeLog.ID, Batch.FIRST_CHAIN, true, at(3));
    succession = new Succession(former, next, new Target.ByRollout("s", former, null));
  }

  @AfterEach
  void freeMemory() {
    failed.table().close();
    next.table().close();
  }

  @Test
  void underALateCatalogItSaysThatItGoesBackToNoEarlierVersion() {
    feed.offer(at(3), 1, at(3).head(), "first");
    assertThat(succession.isDue()).isFalse();
    assertThat(succession.awaitsAdoption()).isFalse();
    assertThat(succession.obstacle())
        .isEqualTo("it has served version 2, and goes back to no earlier one");

    feed.offer(at(10), 2, at(10).head(), "second");
    assertThat(succession.isDue()).isFalse();
    assertThat(succession.obstacle()).isEmpty();
  }

  @Test
  void underACatalogThatLostTheVersionItAsksForAdoptionInstead() {
    feed.offer(WENT_BACK, 1, at(3).head(), "first");
    assertThat(succession.isDue()).isFalse();
    assertThat(succession.awaitsAdoption()).isTrue();
    assertThat(succession.obstacle()).isEqualTo(Reasons.FOREIGN);
  }
}
