package io.tidemark.rig.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import io.tidemark.origin.control.Terms;
import io.tidemark.simkit.Simulation;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Small builds go out under steady writes while a host is down. */
class SeveralDeltasStoriesTest {
  private final Simulation sim = new Simulation(Long.getLong("seed", 1));
  private final Fleet fleet = new Fleet(sim, 1, 1, 3);
  private final SimSubscriber host = fleet.subscribers().getFirst();

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @Test
  void aRestartedHostTakesSeveralDeltasInOneStep() {
    fleet.pipeline().chains = true;
    fleet.start();
    untilLive(1);
    sim.runFor(ofSeconds(20));
    host.host.kill();
    for (long version = 2; version <= 3; version++) {
      sim.runFor(ofSeconds(1));
      fleet.refresh(0.01, true);
      untilLive(version);
    }
    // A rollback that is taken back closes the way through version 3.
    for (long to : List.of(2L, 3L)) {
      var terms = new Terms("to-" + to, to, /* hold= */ to == 2, /* oneWave= */ to == 3);
      var done = fleet.pipeline().rollBack(fleet.anyOrigin().life(), to + 2, terms);
      sim.runUntil(done::isDone, ofSeconds(60));
    }
    untilLive(5);

    host.start();

    sim.runUntil(
        () -> host.subscription().replica().ready() && host.health().version() == 5, ofSeconds(30));
  }

  private void untilLive(long version) {
    sim.runUntil(() -> fleet.isSettled() && fleet.catalog().live() == version, ofMinutes(2));
  }
}
