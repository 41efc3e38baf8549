package io.tidemark.stream;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.SimHost;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** No relay is left, and other work keeps the origins from their cores. */
class BusyOriginTest extends RelayLossStory {
  @Test
  void childrenThatAreTooFewToBeTheCauseAreNotShed() {
    startSubscribers(1);
    tree.hosts("relay").forEach(SimHost::kill);
    tree.await(
        () -> onOrigins() == SUBSCRIBERS && current().size() == SUBSCRIBERS && nobodyWaits(),
        Duration.ofSeconds(20));
    tree.sim.runFor(Duration.ofSeconds(3));

    for (int stall = 0; stall < 20; stall++) {
      tree.hosts("origin").forEach(SimHost::pause);
      tree.sim.runFor(ofMillis(300));
      tree.hosts("origin").forEach(SimHost::resume);
      tree.sim.runFor(ofMillis(5));
      assertThat(nobodyWaits()).isTrue();
    }
  }

  private boolean nobodyWaits() {
    return tree.origins.feeds.values().stream().allMatch(origin -> origin.waitingChildren() == 0);
  }
}
