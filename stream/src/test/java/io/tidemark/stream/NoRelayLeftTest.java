package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.SimHost;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Subscribers whose relays are gone follow the origins, as far as those can bear them. */
class NoRelayLeftTest extends RelayLossStory {

  @SuppressWarnings("ImmutableEnumChecker")
  enum Fault {
    KILLED(tree -> tree.hosts("relay").forEach(SimHost::kill)),
    FROZEN(tree -> tree.hosts("relay").forEach(SimHost::pause)),
    POWERED_OFF(tree -> tree.hosts("relay").forEach(SimHost::powerLoss)),
    CUT_OFF_FROM_ORIGINS(
        tree -> tree.sim.network().partition(tree.hosts("relay"), tree.hosts("origin"))),
    CUT_OFF_FROM_SUBSCRIBERS(
        tree -> tree.sim.network().partition(tree.hosts("relay"), tree.hosts("sub"))),
    KILLED_BESIDE_A_FROZEN_ORIGIN(KILLED.strike.andThen(tree -> tree.sim.host("origin-0").pause()));

    final Consumer<Tree> strike;

    Fault(Consumer<Tree> strike) {
      this.strike = strike;
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyoneIsCurrentAgainInTime(Fault fault) {
    startSubscribers(1);
    fault.strike.accept(tree);
    tree.sim.runFor(seconds(6));

    assertThat(tree.worstLag()).isLessThan(seconds(5));
    assertThat(current()).hasSize(SUBSCRIBERS);
    assertThat(onOrigins()).isEqualTo(SUBSCRIBERS);
  }

  @Test
  void aZoneWithoutRelaysUsesTheOtherZonesAndNotTheOrigins() {
    startSubscribers(1);
    List.of("relay-0", "relay-3").forEach(name -> tree.sim.host(name).pause());
    tree.sim.runFor(seconds(3));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(250));
    assertThat(onOrigins()).isZero();
  }

  @Test
  void subscribersGoBackAFewAtATimeAndUnnoticed() {
    startSubscribers(1);
    Fault.KILLED.strike.accept(tree);
    tree.sim.runFor(seconds(8));
    tree.forgetLag();
    restartRelays();

    for (int step = 0; step < 40 && onOrigins() > 0; step++) {
      long before = onOrigins();
      tree.sim.runFor(seconds(0.5));
      assertThat(before - onOrigins()).isLessThan(SUBSCRIBERS / 3);
    }
    assertThat(onOrigins()).isZero();
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void relaysThatCrashOverAndOverDelayNobodyForLong() {
    startSubscribers(1);
    for (double life : List.of(0.5, 7.0, 3.0)) {
      Fault.FROZEN.strike.accept(tree);
      tree.sim.runFor(seconds(2));
      Fault.KILLED.strike.accept(tree);
      restartRelays();
      tree.sim.runFor(seconds(life));
    }
    assertThat(tree.worstLag()).isLessThan(seconds(2));
  }

  @Test
  void aZoneThatIsTooMuchForItsOriginSpillsOverToTheOthers() {
    startSubscribers(3);
    limitOriginsTo(110);
    Fault.KILLED.strike.accept(tree);
    tree.sim.runFor(seconds(8));

    assertThat(tree.worstLag()).isLessThan(seconds(5));
  }

  @Test
  void childrenThatAreCutOffDoNotKeepOthersOut() {
    startSubscribers(1);
    Fault.KILLED.strike.accept(tree);
    tree.sim.runFor(seconds(2));
    tree.hosts("sub").subList(0, 120).forEach(SimHost::powerLoss);
    tree.forgetLag();
    tree.sim.runFor(seconds(3));
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(100));

    for (int i = 0; i < 60; i++) {
      tree.startReader("sub-" + (SUBSCRIBERS + i));
    }
    tree.await(() -> current().size() == 90, seconds(5));
  }
}
