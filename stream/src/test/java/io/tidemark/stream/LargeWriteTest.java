package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LargeWriteTest {
  @Test
  @ExpectedToFail("a legal write takes over 5 s to pass a relay's idle link to all its children")
  void oneLargeWriteArrivesWithinFiveSeconds() {
    var tree = new Tree(1, 1, 8, StreamSettings.defaults());
    tree.sim.host("relay-0").linkRate(100_000_000);
    tree.sim.runFor(seconds(2));
    assertThat(tree.worstLag()).isLessThan(seconds(0.25));

    tree.origins.save(12, 1_000_000);
    tree.sim.runFor(seconds(1));
    tree.awaitLive();

    assertThat(tree.worstLag()).isLessThan(seconds(5));
  }
}
