package io.tidemark.net;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.io.Env;
import io.tidemark.core.io.Priority;
import io.tidemark.simkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnstileTest {
  private final Simulation sim = new Simulation(1);
  private final Env env = sim.host("relay").env();
  private final List<Priority> admitted = new ArrayList<>();
  private Duration helpersLag = Duration.ZERO;
  private int refused;
  private final Turnstile turnstile =
      new Turnstile(env.clock(), env.loop(), task -> env.loop().schedule(helpersLag, task));

  private void call(int count, Priority priority, boolean stays) {
    call("child", count, priority, stays);
  }

  /** The host "stranger" never gets through its handshakes. */
  private void call(String host, int count, Priority priority, boolean stays) {
    for (int i = 0; i < count; i++) {
      turnstile.add(
          priority,
          new Turnstile.Caller() {
            @Override
            public String host() {
              return host;
            }

            @Override
            public boolean admit(Runnable onProved) {
              if (stays && !host.equals("stranger")) {
                env.loop().schedule(ofMillis(5), onProved);
              }
              return stays && admitted.add(priority);
            }

            @Override
            public void refuse() {
              refused++;
            }
          });
    }
  }

  @Test
  void aFewCallersWaitForNothing() {
    call(100, Priority.USUAL, false);
    call(3, Priority.SPARE, true);
    assertThat(admitted).hasSize(3);
  }

  @Test
  void aCrowdComesInWithinSecondsAndThoseWithNoParentFirst() {
    call(1000, Priority.SPARE, true);
    call(500, Priority.USUAL, true);
    call(5, Priority.SERVER, true);
    sim.runFor(ofSeconds(5));

    assertThat(admitted).hasSize(1505);
    assertThat(admitted.subList(4, admitted.size())).isSorted();
  }

  @Test
  void roundsThatAFullCoreLengthensLetMoreIn() {
    helpersLag = ofMillis(150);
    call(700, Priority.USUAL, true);
    sim.runFor(ofSeconds(9));

    assertThat(admitted).hasSize(700);
  }

  @Test
  void aStrangerThatClaimsToBeARelayKeepsNoChildOut() {
    call("stranger", 100, Priority.SERVER, true);
    env.every(ofMillis(10), () -> call("stranger", 10, Priority.SERVER, true));
    call(100, Priority.USUAL, true);
    call(100, Priority.SPARE, true);
    sim.runFor(ofSeconds(2));

    assertThat(admitted).filteredOn(priority -> priority != Priority.SERVER).hasSize(200);
    // Its host may yet run a true node, so it gets what the others leave.
    assertThat(admitted.getLast()).isEqualTo(Priority.SERVER);
  }

  @Test
  void aBusyParentLetsFewInAndRefusesThoseWhoHaveWaitedLong() {
    helpersLag = ofMillis(250);
    call(1000, Priority.USUAL, true);
    sim.runFor(ofSeconds(9));

    assertThat(admitted).hasSizeBetween(30, 60);
    assertThat(refused).isEqualTo(1000 - admitted.size());

    helpersLag = Duration.ZERO;
    call(refused, Priority.USUAL, true);
    sim.runFor(ofSeconds(4));
    assertThat(admitted).hasSize(1000);
  }
}
