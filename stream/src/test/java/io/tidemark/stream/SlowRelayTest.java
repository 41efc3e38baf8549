package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.Seed;
import io.tidemark.simkit.SimHost;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Relays whose rounds take longer than their children allow for, as in a cold JVM. */
class SlowRelayTest {
  private static final Duration A_MESSAGE = Duration.ofNanos(450_000);

  private final Tree tree =
      new Tree(Seed.fresh(), 3, 0, Tree.SMALL.withFrames(Duration.ofMillis(20), A_MESSAGE));
  private final Map<String, Long> busyUntilNanos = new HashMap<>();
  private long busyNanos;
  private long messageNanos = A_MESSAGE.toNanos();

  SlowRelayTest() {
    tree.origins.changesPerStep = 1;
    for (int i = 0; i < 720; i++) {
      tree.startReader("sub-" + i);
    }
    tree.sim.runFor(seconds(2));
    tree.onSendBy = this::charge;
  }

  @Test
  void theySendLessOftenAndKeepTimeForOtherWork() {
    tree.sim.runFor(seconds(2));
    tree.forgetLag();
    int moves = tree.moves();
    busyNanos = 0;

    tree.sim.runFor(seconds(4));

    assertThat(busyNanos / 4e9 / tree.relays.size()).isLessThan(0.8);
    assertThat(tree.moves()).isEqualTo(moves);
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(250));
  }

  @Test
  void atTwiceTheCostTheirChildrenStayPutAndAreFreshAgainOnceItFalls() {
    messageNanos *= 2;
    tree.sim.runFor(seconds(6));
    tree.forgetLag();
    int moves = tree.moves();

    tree.sim.runFor(seconds(4));

    assertThat(tree.moves()).isEqualTo(moves);
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(700));

    messageNanos /= 4;
    tree.sim.runFor(seconds(4));
    tree.forgetLag();
    tree.sim.runFor(seconds(2));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(250));
  }

  @Test
  void aSpellAtFourTimesTheCostLeavesNoLastingOverload() {
    tree.sim.network().partition(tree.hosts("sub"), tree.hosts("origin"));
    messageNanos *= 4;
    tree.sim.runFor(seconds(3));
    messageNanos /= 6;
    tree.sim.runFor(seconds(8));
    tree.forgetLag();

    tree.sim.runFor(seconds(2));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(700));
  }

  /** Stops the relay until it has paid for all that it has sent. */
  private void charge(String relay) {
    SimHost host = tree.sim.host(relay);
    long now = tree.sim.nanos();
    long until = Math.max(now, busyUntilNanos.getOrDefault(relay, 0L)) + messageNanos;
    busyUntilNanos.put(relay, until);
    busyNanos += messageNanos;
    host.pause();
    tree.sim.schedule(
        Duration.ofNanos(until - now),
        () -> {
          if (busyUntilNanos.get(relay) == until) {
            host.resume();
          }
        });
  }
}
