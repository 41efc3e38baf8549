package io.tidemark.rig.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.simkit.Simulation;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All origins were down, and the clocks of those that are back disagree on how long. */
class DoubtfulTimeStoriesTest {
  private final Simulation sim = new Simulation(5);
  private final Fleet fleet = new Fleet(sim, 1, 5, 0, 1);

  @BeforeEach
  void outage() {
    fleet.writing(false);
    fleet.start();
    sim.runUntil(fleet::isSettled, ofMinutes(1));
    sim.runFor(ofSeconds(15));
    fleet.write(List.of(Change.increment("k", "n", 100).withTtl(ofMinutes(60))));
    sim.runFor(ofSeconds(1));
    fleet.origins().forEach(origin -> origin.host.kill());
    fleet.origins().subList(0, 2).forEach(origin -> origin.host.clock().wallOffset(ofMinutes(-1)));
    sim.runFor(ofSeconds(25));
    fleet.origins().subList(0, 4).forEach(OriginHost::start);
    sim.runFor(ofSeconds(5));
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  private Consensus leader() {
    return fleet.origins().stream()
        .filter(OriginHost::running)
        .map(host -> Objects.requireNonNull(host.life()).origin().consensus())
        .filter(Consensus::isLeader)
        .findAny()
        .orElseThrow();
  }

  @Test
  void anIncrementWaitsForTheTimeAndOtherWritesDoNot() {
    long head = leader().head();
    fleet.write(List.of(Change.delete("other")));
    sim.runFor(ofSeconds(2));
    fleet.write(List.of(Change.increment("k", "n", 7)));
    sim.runFor(ofSeconds(3));
    assertThat(leader().head()).isEqualTo(head + 1);
    assertThat(leader().problem()).contains("clocks disagree");

    fleet.origins().getLast().start();
    sim.runFor(ofSeconds(10));
    assertThat(leader().head()).isEqualTo(head + 2);
    assertThat(leader().problem()).isNull();
  }

  @Test
  @ExpectedToFail("so expired tags show, and a cut that is taken now ends early")
  void theLogsTimeIncludesTheOutage() {
    long now = fleet.origins().getLast().host.clock().wallMillis();
    assertThat(now - leader().unixMillis()).isLessThan(2000);
  }
}
