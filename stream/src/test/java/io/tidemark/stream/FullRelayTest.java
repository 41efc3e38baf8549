package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.Seed;
import io.tidemark.simkit.SimHost;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullRelayTest {
  @Test
  void whenEveryRelaysLinkIsATenthShortItsChildrenFallBehindByThatAndNotByTheirMoves() {
    var tree = new Tree(Seed.fresh(), 2, 80, StreamSettings.defaults());
    tree.origins.changesPerStep = 4;
    tree.sim.runFor(seconds(8));
    SimHost relay = tree.sim.host("relay-0");
    long before = relay.bytesSent();
    tree.sim.runFor(seconds(1));
    long bits = (relay.bytesSent() - before) * Byte.SIZE;
    List.of("relay-0", "relay-1").forEach(name -> tree.sim.host(name).linkRate(bits * 9 / 10));
    tree.forgetLag();

    tree.sim.runFor(seconds(20));

    assertThat(tree.worstLag()).as("asks and moves made this 10 s").isLessThan(seconds(5));
  }
}
