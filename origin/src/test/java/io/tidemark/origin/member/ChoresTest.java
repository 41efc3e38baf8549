package io.tidemark.origin.member;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.Simulation;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ChoresTest {
  private boolean broken = true;

  @Test
  void aChoreIsAProblemWhileItKeepsFailing() {
    var sim = new Simulation(1);
    var chores = new Chores(sim.host("origin").env(), Runnable::run);
    chores.every(
        ofSeconds(1),
        "tidy",
        () -> {
          if (broken) {
            throw new IOException("no room");
          }
        });
    sim.runFor(ofSeconds(30));
    assertThat(chores.problem()).isNull();
    sim.runFor(ofSeconds(60));
    assertThat(chores.problem()).contains("it cannot tidy", "no room");
    broken = false;
    sim.runFor(ofSeconds(10));
    assertThat(chores.problem()).isNull();
  }
}
