package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Slice;
import io.tidemark.simkit.SimHost;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No relay is left, and the origins' links are too small for a fleet of slices. */
class SlicedStandInsTest extends RelayLossStory {
  SlicedStandInsTest() {
    IntStream.range(0, SUBSCRIBERS).forEach(i -> tree.slices.put("sub-" + i, new Slice(i % 4, 4)));
    startSubscribers(1);
    tree.origins.changesPerStep = 40;
    tree.sim.runFor(seconds(7));
    limitOriginsTo(35);
    tree.hosts("relay").forEach(SimHost::kill);
    tree.sim.runFor(seconds(6));
    assertThat(tree.origins.feeds.values()).anyMatch(origin -> origin.waitingChildren() > 10);
  }

  @Test
  void hostsOfTheirOwnSliceKeepTheRestCurrent() {
    assertThat(tree.worstLag()).isLessThan(seconds(5));

    tree.forgetLag();
    tree.sim.runFor(seconds(4));
    assertThat(tree.worstLag()).isLessThan(seconds(2));
  }

  @Test
  void aHostWhoseGroupsNoOtherHasIsFedAllTheSame() {
    tree.slices.put("sub-900", new Slice(1, 3));
    Reader third = tree.startReader("sub-900").from(tree.origins.log.getLast());

    tree.sim.runFor(seconds(6));

    assertThat(third.trueStaleness()).isLessThan(seconds(2));
  }

  @Test
  void aLargeWritePassesThroughStandIns() {
    tree.origins.save(300, 1000);
    long head = tree.origins.head();

    tree.await(() -> tree.running().stream().allMatch(it -> it.position >= head), seconds(60));
  }
}
