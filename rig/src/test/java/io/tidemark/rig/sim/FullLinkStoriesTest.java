package io.tidemark.rig.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.Simulation;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A table fills the origins' own links. */
class FullLinkStoriesTest {
  private final Simulation sim = new Simulation(5);
  private final Fleet fleet = new Fleet(sim, 1, 3, 0, 2);

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @Test
  void theLeaderStays() {
    publishOverLinksOf(100);
  }

  @Test
  @ExpectedToFail("its pulses wait behind the table's blocks, so its link seems choked")
  void evenWhereOneBlockTakesLongerThanAPulseMayBeLate() {
    publishOverLinksOf(5);
  }

  private void publishOverLinksOf(int megabits) {
    fleet.writing(false);
    fleet.start();
    sim.runUntil(fleet::isSettled, ofMinutes(2));
    fleet.origins().forEach(origin -> origin.host.linkRate(megabits * 1_000_000L));
    sim.runFor(ofSeconds(30));
    long term = term();
    for (int build = 0; build < 3; build++) {
      var rows = new TreeMap<String, Map<String, String>>();
      for (int i = 0; i < 100_000; i++) {
        rows.put("k" + sim.random().nextLong(), Map.of("t", "v" + sim.random().nextLong()));
      }
      fleet.publish(rows);
      sim.runUntil(fleet::isSettled, ofMinutes(2));
    }
    assertThat(term()).as("the term").isEqualTo(term);
  }

  private long term() {
    return Objects.requireNonNull(fleet.origins().getFirst().life()).origin().consensus().term();
  }
}
