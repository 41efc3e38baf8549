package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.SimHost;
import org.junit.jupiter.api.Test;

/** Catching up never takes the link from those who are current. */
class CatchUpLimitTest extends RelayLossStory {
  @Test
  void thoseInLineDoNotTakeTheStreamAsHistory() {
    startSubscribers(1);
    tree.sim.network().block(tree.hosts("sub"), tree.hosts("sub"));
    // Room for 22 copies of 400 kB a second.
    tree.hosts("origin").forEach(origin -> origin.linkRate(22 * 400_000L * Byte.SIZE));
    tree.hosts("relay").forEach(SimHost::kill);

    for (int step = 0; step < 500; step++) {
      tree.origins.save(20, 1000);
      tree.sim.runFor(seconds(0.05));
    }

    assertThat(current()).hasSizeGreaterThanOrEqualTo(3 * 12);
  }

  @Test
  void theTablesOfAParentShareOneBudget() {
    StreamSettings shared = StreamSettings.defaults().sharedBy(() -> 2, 1 << 30);
    shared.catchUp().get().spend(shared.historyBytesPerSecond(), 0);
    assertThat(shared.catchUp().get().waitNanos(0)).isEqualTo(seconds(1).toNanos());
  }
}
