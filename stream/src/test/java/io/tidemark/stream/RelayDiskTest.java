package io.tidemark.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.Seed;
import java.util.List;
import org.junit.jupiter.api.Test;

class RelayDiskTest {
  private static final long ALLOWANCE = 1 << 20;

  private static long bytes(Tree tree, String relay) {
    return tree.sim.host(relay).disk().copy().values().stream()
        .mapToLong(file -> file.length)
        .sum();
  }

  /** Two relays stand for two busy tables of one. */
  @Test
  void tablesShareTheAllowanceForOlderLog() {
    StreamSettings usual = Tree.SMALL;
    var tree =
        new Tree(
            Seed.fresh(),
            3,
            0,
            new StreamSettings(
                usual.windowBytes(),
                usual.segmentBytes(),
                ALLOWANCE,
                usual.frameInterval(),
                usual.frameTimePerChild(),
                usual.patience(),
                usual.askedBytesPerSecond(),
                usual.historyBytesPerSecond(),
                usual.sealedChanges()));
    List<Relay> sharing = List.of(tree.relays.get("relay-0"), tree.relays.get("relay-1"));
    sharing.forEach(each -> each.shareDiskWith(() -> sharing));

    for (int i = 0; i < 100; i++) {
      tree.origins.save(1, 20_000);
      tree.sim.runFor(Tree.seconds(0.05));
    }
    tree.origins.snapshotAtHead();
    tree.sim.runFor(Tree.seconds(3));

    assertThat(bytes(tree, "relay-2")).isGreaterThan(ALLOWANCE * 9 / 10);
    assertThat(bytes(tree, "relay-0") + bytes(tree, "relay-1"))
        .isBetween(ALLOWANCE * 8 / 10, ALLOWANCE * 14 / 10);
  }
}
