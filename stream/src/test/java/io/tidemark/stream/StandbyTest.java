package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.Seed;
import io.tidemark.simkit.SimHost;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What standbys cost, and that they still do their job at that price. */
class StandbyTest {
  private static final int CHILDREN = 30;

  /** A standby's head comes with a pong. */
  private static final int MESSAGES_A_POLL = 2;

  private static final int MORE_THAN_A_HEAD_BYTES = 200;

  @Test
  void whileThePrimaryDeliversEachStandbyIsPolledOnceASecond() {
    var tree = new Tree(3, CHILDREN);
    tree.sim.runFor(seconds(4));

    assertThat(messagesPerChildSecond(tree, () -> tree.sim.runFor(seconds(4))))
        .isBetween(50.0, 52.0 + 2 * MESSAGES_A_POLL);
  }

  @Test
  void theStandbysOfARelayWithThousandsOfChildrenArePolledLessOften() {
    StreamSettings crowded = Tree.SMALL.withFrames(Duration.ofMillis(20), Duration.ofMillis(100));
    var tree = new Tree(Seed.fresh(), 3, CHILDREN, crowded);
    tree.sim.runFor(seconds(4));

    // Ten frames, and a pong from the primary every four seconds.
    assertThat(messagesPerChildSecond(tree, () -> tree.sim.runFor(seconds(9))))
        .isBetween(10.0, 10.5 + 2 * MESSAGES_A_POLL / 4.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 100})
  void atALongFrameIntervalNobodyAsksAndAFreezeIsStillCovered(int millis) {
    var interval = Duration.ofMillis(millis);
    var tree = new Tree(Seed.fresh(), 3, CHILDREN, Tree.SMALL.withFrames(interval, Duration.ZERO));
    tree.sim.runFor(seconds(4));
    assertThat(messagesPerChildSecond(tree, () -> tree.sim.runFor(seconds(4))))
        .isBetween(1000.0 / millis, 1100.0 / millis + 2 * MESSAGES_A_POLL);

    tree.sim.host("relay-0").pause();
    tree.sim.runFor(seconds(1));
    assertThat(tree.childrenOf("relay-0")).isEmpty();
    assertThat(tree.worstLag()).isLessThan(interval.multipliedBy(2));
  }

  @Test
  void frozenStandbysAreReplacedBeforeTheyAreNeeded() {
    var tree = new Tree(4, CHILDREN);
    tree.sim.host("relay-1").pause();
    tree.sim.host("relay-2").pause();
    tree.sim.runFor(seconds(2));
    tree.sim.host("relay-0").pause();
    tree.sim.runFor(seconds(2));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(100));
    assertThat(tree.childrenOf("relay-3")).hasSize(CHILDREN);
  }

  @Test
  void aStandbyThatIsBehindIsNotDialledAgainAndServesOnceItIsLevel() {
    var tree = new Tree(3, CHILDREN);
    List<Reader> children = tree.childrenOf("relay-0");
    SimHost slow = tree.sim.host("relay-0");
    var others = new ArrayList<>(tree.hosts("origin"));
    others.addAll(List.of(tree.sim.host("relay-1"), tree.sim.host("relay-2")));
    tree.sim.network().partition(List.of(slow), others);
    int links = tree.linksAccepted;
    tree.sim.runFor(seconds(8));
    assertThat(tree.childrenOf("relay-0")).isEmpty();
    assertThat(tree.linksAccepted).isEqualTo(links);

    tree.sim.network().heal();
    tree.await(() -> tree.childrenOf("relay-0").equals(children), seconds(30));
  }

  @Test
  void aRelayThatFallsBehindWithoutEverPausingIsLeft() {
    var tree = new Tree(3, CHILDREN);
    SimHost slow = tree.sim.host("relay-0");
    long start = tree.sim.nanos();
    tree.sim
        .network()
        .delay(
            (from, _) -> Duration.ofNanos(from.equals(slow) ? (tree.sim.nanos() - start) / 10 : 0),
            Duration.ZERO);
    tree.sim.runFor(seconds(6));

    assertThat(tree.childrenOf("relay-0")).isEmpty();
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(350));
  }

  @Test
  void whenEveryParentIsLateAnswersStopAtTheBudget() {
    long smallAnswerBytes = 4096;
    double unanswered = deliveriesWhileStuttering(1);

    // Unchecked, each child gets a second copy at each of five stalls a second.
    assertThat(deliveriesWhileStuttering(16 << 20) - unanswered).isGreaterThan(4);
    // Three relays with 20 answers a second each have two for every child.
    assertThat(deliveriesWhileStuttering(20 * smallAnswerBytes) - unanswered).isBetween(1.5, 2.5);
  }

  @Test
  void whenOtherTablesHaveSpentTheLinksBudgetOnlySmallAnswersAreSent() {
    assertThat(lagPastAFrozenRelayWithTheLinksBudgetSpent(1)).isLessThan(Duration.ofMillis(40));
    assertThat(lagPastAFrozenRelayWithTheLinksBudgetSpent(500))
        .isBetween(Duration.ofMillis(100), Duration.ofMillis(600));
  }

  private static Duration lagPastAFrozenRelayWithTheLinksBudgetSpent(int changesPerStep) {
    StreamSettings shared = StreamSettings.defaults().sharedBy(() -> 2, 1 << 30);
    var tree = new Tree(Seed.fresh(), 3, 6, shared);
    shared.largeAnswers().get().spend(1L << 50, tree.sim.host("relay-0").clock().nanos());
    tree.origins.changesPerStep = changesPerStep;
    tree.sim.host("relay-0").pause();
    tree.sim.runFor(seconds(1));
    return tree.worstLag();
  }

  @Test
  void withNoBudgetLeftAFrozenRelayIsStillLeft() {
    var tree = withBudget(1);
    stutter(tree);
    tree.sim.host("relay-0").pause();
    tree.sim.runFor(seconds(2));

    assertThat(tree.childrenOf("relay-0")).isEmpty();
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(600));
  }

  @Test
  void pollsThinOutWhileNoParentHasAFreshTick() {
    var tree = new Tree(3, CHILDREN);
    tree.origins.paused = true;
    tree.sim.runFor(seconds(1));
    double early = messagesPerChildSecond(tree, () -> tree.sim.runFor(seconds(0.4)));
    tree.sim.runFor(seconds(1));
    double late = messagesPerChildSecond(tree, () -> tree.sim.runFor(seconds(2)));

    assertThat(late).isLessThan(early);
  }

  @Test
  void aStandbyThatSendsTicksSendsANewCatalogToo() {
    var tree = new Tree(2, CHILDREN);
    tree.sim.runFor(seconds(4));
    var catalogs = new AtomicInteger();
    tree.onMessageDown = message -> catalogs.addAndGet(namesAnOrigin(message) ? 1 : 0);
    tree.origins.snapshotAtHead();
    tree.sim.runFor(seconds(3));

    assertThat(catalogs.get()).isGreaterThanOrEqualTo(2 * CHILDREN);
  }

  private static boolean namesAnOrigin(byte[] message) {
    return new String(message, StandardCharsets.ISO_8859_1).contains("origin-0");
  }

  private static double deliveriesWhileStuttering(long budget) {
    Tree tree = withBudget(budget);
    stutter(tree);
    return perChildSecond(tree, MORE_THAN_A_HEAD_BYTES, () -> stutter(tree));
  }

  private static Tree withBudget(long bytesPerSecond) {
    StreamSettings usual = Tree.SMALL;
    return new Tree(
        Seed.fresh(),
        3,
        CHILDREN,
        new StreamSettings(
            usual.windowBytes(),
            usual.segmentBytes(),
            usual.diskBytes(),
            usual.frameInterval(),
            usual.frameTimePerChild(),
            usual.patience(),
            bytesPerSecond,
            usual.historyBytesPerSecond(),
            usual.sealedChanges()));
  }

  /** Four seconds in which the origins keep stalling for long enough that every child asks. */
  private static void stutter(Tree tree) {
    for (int i = 0; i < 20; i++) {
      tree.origins.changesPerStep = 0;
      tree.sim.runFor(seconds(0.1));
      tree.origins.changesPerStep = 20;
      tree.sim.runFor(seconds(0.1));
    }
  }

  private static double messagesPerChildSecond(Tree tree, Runnable during) {
    return perChildSecond(tree, 0, during);
  }

  private static double perChildSecond(Tree tree, int leastBytes, Runnable during) {
    var messages = new AtomicInteger();
    tree.onMessageDown = message -> messages.addAndGet(message.length >= leastBytes ? 1 : 0);
    long start = tree.sim.nanos();
    during.run();
    return messages.get() * 1e9 / (tree.sim.nanos() - start) / CHILDREN;
  }
}
