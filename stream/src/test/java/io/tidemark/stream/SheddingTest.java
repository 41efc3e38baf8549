package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.SimHost;
import org.junit.jupiter.api.Test;

/** No relay is left, and Raft's messages wait at the origins. */
class SheddingTest extends RelayLossStory {
  @Test
  void behindAFullLinkFewAreFedAndStandInsKeepTheRestCurrent() {
    startSubscribers(1);
    tree.origins.changesPerStep = 10;
    tree.sim.runFor(seconds(2));
    limitOriginsTo(25);
    raftWaits();
    tree.hosts("relay").forEach(SimHost::kill);
    tree.sim.runFor(seconds(4));
    tree.forgetLag();
    tree.sim.runFor(seconds(2));

    assertThat(tree.origins.feeds.values()).allMatch(origin -> origin.children() < 16);
    assertThat(tree.worstLag()).isLessThan(seconds(2));
  }

  @Test
  void nobodyIsShedWhileTheirOwnFramesArePrompt() {
    startSubscribers(1);
    raftWaits();
    tree.hosts("relay").forEach(SimHost::kill);
    tree.sim.runFor(seconds(5));

    assertThat(current()).hasSize(SUBSCRIBERS);
    assertThat(tree.origins.feeds.values()).allMatch(origin -> origin.waitingChildren() == 0);
  }

  private void raftWaits() {
    tree.sim.every(
        ofMillis(40),
        () ->
            tree.origins.feeds.forEach((name, origin) ->
                origin.load().onRaftQueue(ofMillis(40), tree.sim.host(name).clock().nanos())));
  }
}
