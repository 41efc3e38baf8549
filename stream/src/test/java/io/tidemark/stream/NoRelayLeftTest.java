package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Problem;
import io.tidemark.simkit.Seed;
import io.tidemark.simkit.SimHost;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Subscribers whose relays are gone follow the origins, as far as those can bear them. */
class NoRelayLeftTest {
  private static final int SUBSCRIBERS = 150;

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

  private final Tree tree = new Tree(Seed.fresh(), 6, 0, StreamSettings.defaults());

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
  void originsOnSlowLinksFeedWhomTheyCanAndTheRestSaySo() {
    startSubscribers(1);
    // The usual rate, for long enough that frames are coded.
    tree.origins.changesPerStep = 10;
    tree.sim.runFor(seconds(7));
    limitOriginsTo(35);
    Fault.KILLED.strike.accept(tree);
    tree.sim.runFor(seconds(12));

    assertThat(current()).hasSizeBetween(3 * 35 / 2, 3 * 40);
    List<Reader> leftOut =
        tree.running().stream().filter(it -> it.trueStaleness().toSeconds() >= 2).toList();
    tree.origins.reports.clear();
    int dials = tree.dials;
    assertThat(leftOut)
        .isNotEmpty()
        .allSatisfy(it -> assertThat(it.staleness()).isGreaterThanOrEqualTo(it.trueStaleness()))
        .anySatisfy(it ->
            assertThat(it.feed.problems())
                .map(Problem::text)
                .singleElement()
                .asString()
                .contains("no room"));
    tree.sim.runFor(seconds(2));
    assertThat(tree.origins.reports).hasSize(SUBSCRIBERS);
    assertThat(tree.dials - dials).isLessThan(3 * SUBSCRIBERS);
  }

  @Test
  void aRelayThatReturnsPassesTheLineAndTakesThoseLeftOut() {
    startSubscribers(1);
    limitOriginsTo(35);
    Fault.KILLED.strike.accept(tree);
    tree.sim.runFor(seconds(8));

    Relay relay = tree.startRelay("relay-0");
    long head = tree.origins.head();
    tree.await(() -> relay.position() >= head, seconds(5));
    tree.await(() -> current().size() == SUBSCRIBERS, seconds(30));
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

  /** With a stride of three, all are in one zone. */
  private void startSubscribers(int stride) {
    tree.origins.changesPerStep = 1;
    for (int i = 0; i < SUBSCRIBERS; i++) {
      tree.startReader("sub-" + i * stride);
    }
    tree.sim.runFor(seconds(2));
    tree.forgetLag();
  }

  /** Gives each origin a link that so many copies of the stream fill. */
  private void limitOriginsTo(int children) {
    SimHost child = tree.sim.host("sub-0");
    // The quietest of a few seconds, as one may bring a codebook.
    long bytes = Long.MAX_VALUE;
    for (int second = 0; second < 3; second++) {
      long before = child.bytesReceived();
      tree.sim.runFor(seconds(1));
      bytes = Math.min(bytes, child.bytesReceived() - before);
    }
    long bits = bytes * Byte.SIZE;
    tree.hosts("origin").forEach(origin -> origin.linkRate(children * bits));
  }

  private void restartRelays() {
    List.copyOf(tree.relays.keySet()).forEach(tree::startRelay);
  }

  private List<Reader> current() {
    return tree.running().stream().filter(it -> it.trueStaleness().toMillis() < 500).toList();
  }

  private long onOrigins() {
    return tree.running().stream()
        .filter(it -> String.valueOf(it.feed.upstream()).startsWith("origin"))
        .count();
  }
}
