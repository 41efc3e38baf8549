package io.tidemark.rig.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only relay dies, and its hosts ask more of the origins than their links carry. */
class LostRelaysStoriesTest {
  private static final int HOSTS = 60;

  private Fleet fleet;

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 4})
  void theLeaderStaysAndStandInsFeedTheRest(long seed) {
    var sim = new Simulation(seed);
    fleet = new Fleet(sim, 3, 3, 1, HOSTS);
    fleet.start();
    sim.runUntil(fleet::isSettled, ofMinutes(2));
    fleet.writing(false);
    sim.runFor(ofSeconds(20));
    sim.every(ofMillis(40), () -> write(sim));
    sim.runFor(ofSeconds(2));
    SimHost host = fleet.subscribers().getFirst().host;
    long before = host.bytesReceived();
    sim.runFor(ofSeconds(1));
    long bits = Byte.SIZE * (host.bytesReceived() - before);
    // Each carries 14 copies of the stream, with Raft's, and is asked for 20.
    fleet.origins().forEach(origin -> origin.host.linkRate(14 * bits));
    long term = consensus().term();

    fleet.relays().getFirst().host.kill();
    sim.runFor(ofSeconds(14));
    long head = fleet.truth().head();
    sim.runFor(ofSeconds(2));

    assertThat(consensus().term()).as("the term").isEqualTo(term);
    assertThat(fleet.truth().head()).isGreaterThan(head);
    assertThat(fleet.subscribers()).allMatch(each -> each.health().position() >= head);
  }

  private void write(Simulation sim) {
    if (fleet.isIdle()) {
      var bytes = new byte[3000];
      sim.random().nextBytes(bytes);
      String text = HexFormat.of().formatHex(bytes);
      fleet.write(List.of(Change.put("key", Map.of("t", text))));
    }
  }

  private Consensus consensus() {
    return Objects.requireNonNull(fleet.origins().getFirst().life()).origin().consensus();
  }
}
