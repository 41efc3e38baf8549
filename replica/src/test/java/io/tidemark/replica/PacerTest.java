package io.tidemark.replica;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.io.Clock;
import io.tidemark.core.io.Env;
import io.tidemark.simkit.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One budget covers the work of loops and of workers. */
class PacerTest {
  private static final long TASK_NANOS = ofMillis(5).toNanos();

  private final Simulation sim = new Simulation(1);
  private final Env world = sim.host("subscriber").env();
  private long ranNanos;

  /** How long each task takes by the clock, and how long all have. */
  private long takesNanos;

  private long tookNanos;
  private double stolenPerRun;
  private boolean hasSpareCore;
  private final Env env =
      new Env(
          new Clock() {
            @Override
            public long nanos() {
              return world.clock().nanos() + tookNanos;
            }

            @Override
            public long threadNanos() {
              return ranNanos;
            }

            @Override
            public double stolenPerRun() {
              return stolenPerRun;
            }

            @Override
            public boolean hasSpareCore() {
              return hasSpareCore;
            }

            @Override
            public long wallMillis() {
              return 0;
            }
          },
          world.loop(),
          world.workers(),
          world.network(),
          world.random());
  private Pacer budget = new Pacer(env, 0.25);

  @Test
  void stagingAndHashingTogetherStayWithinTheShare() {
    stageForEver();
    hashForEver();
    sim.runFor(ofSeconds(10));
    assertThat(Duration.ofNanos(ranNanos)).isBetween(ofMillis(2400), ofMillis(2600));
  }

  @Test
  void aLiftedBudgetHoldsNothingBack() {
    budget.lift(true);
    hashForEver();
    sim.runUntil(() -> ranNanos >= 100 * TASK_NANOS, ofMillis(500));
  }

  @Test
  void theShareFollowsWhatTheHostAndTheStreamCanSpare() {
    budget = new Pacer(env, 0.8, new StagingAccount(1));
    takesNanos = TASK_NANOS;
    stageForEver();
    assertThat(coresUsed()).as("idle").isBetween(0.75, 0.85);

    takesNanos = 2 * TASK_NANOS;
    assertThat(coresUsed()).as("short of cores").isBetween(0.2, 0.3);

    takesNanos = TASK_NANOS;
    assertThat(coresUsed()).as("idle again").isBetween(0.75, 0.85);

    env.every(ofMillis(5), budget::streamIsLate);
    assertThat(coresUsed()).as("changes wait").isBetween(0.2, 0.3);
  }

  @Test
  void timeThatIsStolenFromTheMachineDoesNotPassForACrowd() {
    budget = new Pacer(env, 0.45, new StagingAccount(1));
    takesNanos = 2 * TASK_NANOS;
    stolenPerRun = 1;
    stageForEver();
    assertThat(coresUsed()).isBetween(0.4, 0.5);
    stolenPerRun = 0.3;
    assertThat(coresUsed()).as("and short of cores too").isBetween(0.2, 0.3);
  }

  @Test
  void waitingDoesNotPassForACrowdWhileACoreIsIdleAndNoChangeWaits() {
    budget = new Pacer(env, 0.45, new StagingAccount(1));
    takesNanos = 2 * TASK_NANOS;
    hasSpareCore = true;
    stageForEver();
    assertThat(coresUsed()).isBetween(0.4, 0.5);
    env.every(ofMillis(5), budget::streamIsLate);
    assertThat(coresUsed()).as("changes wait").isBetween(0.2, 0.3);
  }

  private double coresUsed() {
    sim.runFor(ofSeconds(1));
    long ranBefore = ranNanos;
    long start = env.clock().nanos();
    sim.runFor(ofSeconds(2));
    return (double) (ranNanos - ranBefore) / (double) (env.clock().nanos() - start);
  }

  private void stageForEver() {
    budget.charge(this::run);
    budget.later(this::stageForEver);
  }

  private void hashForEver() {
    budget.paced(env).offload(this::run).thenRun(this::hashForEver);
  }

  private boolean run() {
    ranNanos += TASK_NANOS;
    tookNanos += takesNanos;
    return true;
  }
}
