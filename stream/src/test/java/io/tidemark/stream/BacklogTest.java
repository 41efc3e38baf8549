package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.SimHost;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private final Tree tree = new Tree(1, 1, 0, StreamSettings.defaults());
  private final SimHost relay = tree.sim.host("relay-0");
  private long bytesAhead;
  private long mostBytesAhead;

  /** The simulator has no processors, so the bytes that a task waits behind stand for its wait. */
  private void count(byte[] message) {
    if (bytesAhead == 0) {
      relay.env().loop().execute(() -> bytesAhead = 0);
    }
    bytesAhead += message.length;
    mostBytesAhead = Math.max(mostBytesAhead, bytesAhead);
  }

  @Test
  void aCrowdThatCatchesUpLeavesTheLoopFreeAndGetsEveryBatch() {
    tree.origins.changesPerStep = 1;
    for (int i = 0; i < 40; i++) {
      tree.origins.save(10, 1000);
    }
    tree.sim.runFor(seconds(2));
    tree.onMessageDown = this::count;
    tree.sim.network().delay((_, _) -> seconds(0.02), seconds(0));
    for (int i = 0; i < 30; i++) {
      tree.startReader("sub-" + i);
    }
    // The relay reads in one pass that they all follow it.
    tree.sim.runUntil(() -> tree.childrenOf("relay-0").size() == 30, seconds(5));
    relay.pause();
    tree.sim.runFor(seconds(0.05));
    relay.resume();
    long head = tree.origins.head();
    tree.await(() -> tree.running().stream().allMatch(it -> it.position >= head), seconds(5));

    assertThat(relay.bytesSent()).isGreaterThan(30 * 400_000);
    assertThat(mostBytesAhead).isLessThan(2 << 20);
  }
}
