package io.tidemark.simkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.TableName;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.SharedEnvs;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class IdleTableTest {
  @Test
  void routineWorkSlowsDownWhileATableIsIdleAndResumesAtItsFirstNews() {
    var sim = new Simulation(1);
    Env node = sim.host("node").env();
    Env env = new SharedEnvs(node).open(new TableName("ids")).env(node);
    var runs = new AtomicInteger();
    env.every(Duration.ofMillis(100), Duration.ofSeconds(5), runs::incrementAndGet);

    sim.runFor(Duration.ofSeconds(12));
    assertThat(runs.getAndSet(0)).isBetween(100, 101);
    sim.runFor(Duration.ofSeconds(20));
    assertThat(runs.getAndSet(0)).isEqualTo(4);
    env.loop().stir();
    sim.runFor(Duration.ofMillis(1));
    assertThat(runs.getAndSet(0)).isEqualTo(1);
    sim.runFor(Duration.ofSeconds(8));
    assertThat(runs.get()).isEqualTo(80);
  }
}
