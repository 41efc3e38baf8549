package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Problem;
import io.tidemark.simkit.SimHost;
import io.tidemark.stream.history.Forger;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** No relay is left, and the origins' links carry the stream for only two thirds of the fleet. */
class FullOriginsTest extends RelayLossStory {
  FullOriginsTest() {
    startSubscribers(1);
    // The usual rate, for long enough that frames are coded.
    tree.origins.changesPerStep = 10;
    tree.sim.runFor(seconds(7));
    limitOriginsTo(35);
  }

  @Test
  void standInsKeepTheRestCurrent() {
    loseRelays();
    assertThat(tree.worstLag()).isLessThan(seconds(5));

    tree.forgetLag();
    tree.sim.runFor(seconds(4));
    assertThat(tree.worstLag()).isLessThan(seconds(2));
    assertThat(tree.running())
        .allSatisfy(it -> assertThat(it.staleness()).isBetween(it.trueStaleness(), seconds(2)));
  }

  @Test
  void standInsThatDieOrFreezeAreReplaced() {
    loseRelays();
    tree.hosts("sub").subList(0, 15).forEach(SimHost::kill);
    tree.hosts("sub").subList(15, 30).forEach(SimHost::pause);
    tree.sim.runFor(seconds(8));

    assertThat(tree.worstLag()).isLessThan(seconds(5));
  }

  @Test
  void aStandInCannotForgeAChangeEvenWithAChainThatFits() {
    loseRelays();
    var forged = new AtomicInteger();
    tree.onAnswer = (_, answer) -> Forger.forge(answer, forged);
    // Each reader fails the run if it is given a batch that the origins did not save.
    tree.sim.runFor(seconds(3));
    assertThat(forged).hasValueGreaterThan(20);
    assertThat(tree.running())
        .allSatisfy(it -> assertThat(it.staleness()).isGreaterThanOrEqualTo(it.trueStaleness()));

    tree.onAnswer = (_, answer) -> answer;
    tree.await(
        () -> tree.running().stream().allMatch(it -> it.staleness().toSeconds() < 2), seconds(10));
  }

  @Test
  void aWriteThatGoesInFragmentsPassesThroughStandIns() {
    loseRelays();
    var fragments = new AtomicInteger();
    tree.onAnswer =
        (_, answer) -> {
          fragments.addAndGet(answer.length > 150_000 ? 1 : 0);
          return answer;
        };
    tree.origins.save(3, 100_000);
    long head = tree.origins.head();

    // These links need 20 s for one copy to each child.
    tree.await(() -> tree.running().stream().allMatch(it -> it.position >= head), seconds(60));
    assertThat(fragments).hasPositiveValue();
  }

  @Test
  void withNoStandInInReachOriginsFeedWhomTheyCanAndTheRestSaySo() {
    tree.sim.network().block(tree.hosts("sub"), tree.hosts("sub"));
    loseRelays();
    tree.sim.runFor(seconds(6));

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
    tree.sim.network().block(tree.hosts("sub"), tree.hosts("sub"));
    loseRelays();

    Relay relay = tree.startRelay("relay-0");
    long head = tree.origins.head();
    tree.await(() -> relay.position() >= head, seconds(5));
    tree.await(() -> current().size() == SUBSCRIBERS, seconds(30));
  }

  private void loseRelays() {
    tree.hosts("relay").forEach(SimHost::kill);
    tree.sim.runFor(seconds(6));
    assertThat(tree.origins.feeds.values()).anyMatch(origin -> origin.waitingChildren() > 10);
  }
}
