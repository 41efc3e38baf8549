package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.SimHost;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes that start while the origins are out of reach. The directory stands for a relay's. */
class NoOriginTest {
  private final Tree tree = new Tree(2, 1);

  @Test
  void aNewcomerSoonKnowsThatItHasAllThereIs() {
    tree.stopOrigins();
    Reader newcomer = tree.startReader("sub-1");
    assertThat(newcomer.feed.nothingFresherInReach()).isFalse();

    tree.await(newcomer.feed::nothingFresherInReach, seconds(8));
    assertThat(newcomer.feed.head()).isEqualTo(tree.origins.head());
  }

  @Test
  void relaysThatAreCutOffDoNotSpeakForOriginsThatTheNewcomerReaches() {
    tree.sim.network().partition(tree.hosts("relay"), tree.hosts("origin"));
    tree.sim.runFor(seconds(3));
    Reader newcomer = tree.startReader("sub-1");
    tree.sim.afterEachEvent(() -> assertThat(newcomer.feed.nothingFresherInReach()).isFalse());

    tree.awaitLive();
  }

  @Test
  void aNewcomerThatReachesNobodyKnowsNothing() {
    tree.stopOrigins();
    tree.hosts("relay").forEach(SimHost::kill);
    Reader newcomer = tree.startReader("sub-1");
    tree.sim.runFor(seconds(10));

    assertThat(newcomer.feed.nothingFresherInReach()).isFalse();
  }

  @Test
  void newRelaysFollowTheOldWhateverTheirRankUntilTheOriginsAreBack() {
    tree.stopOrigins();
    List<Relay> added =
        IntStream.range(2, 14).mapToObj(i -> tree.startRelay("relay-" + i)).toList();
    tree.await(
        () -> added.stream().allMatch(it -> it.position() == tree.origins.head()), seconds(15));

    List.of("origin-0", "origin-1", "origin-2").forEach(tree::startOrigin);
    tree.origins.paused = false;
    tree.await(
        () -> added.stream().allMatch(it -> String.valueOf(it.upstream()).startsWith("origin")),
        seconds(20));
  }
}
