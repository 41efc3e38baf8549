package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;

import io.tidemark.simkit.Seed;
import io.tidemark.simkit.SimHost;
import java.util.List;

/** A tree with more subscribers than a few, for tests in which it loses its relays. */
abstract class RelayLossStory {
  static final int SUBSCRIBERS = 150;

  final Tree tree = new Tree(Seed.fresh(), 6, 0, StreamSettings.defaults());

  /** With a stride of three, all are in one zone. */
  void startSubscribers(int stride) {
    tree.origins.changesPerStep = 1;
    for (int i = 0; i < SUBSCRIBERS; i++) {
      tree.startReader("sub-" + i * stride);
    }
    tree.sim.runFor(seconds(2));
    tree.forgetLag();
  }

  /** Gives each origin a link that so many copies of the stream fill. */
  void limitOriginsTo(int children) {
    SimHost child = tree.sim.host("sub-0");
    // The quietest of a few seconds, as one may bring a codebook.
    long bytes = Long.MAX_VALUE;
    for (int second = 0; second < 3; second++) {
      long before = child.bytesReceived();
      tree.sim.runFor(seconds(1));
      bytes = Math.min(bytes, child.bytesReceived() - before);
    }
    long bits = bytes * Byte.SIZE;
    tree.hosts("origin").forEach(origin -> origin.linkRate(children * bits));
  }

  void restartRelays() {
    List.copyOf(tree.relays.keySet()).forEach(tree::startRelay);
  }

  List<Reader> current() {
    return tree.running().stream().filter(it -> it.trueStaleness().toMillis() < 500).toList();
  }

  long onOrigins() {
    return tree.running().stream()
        .filter(it -> String.valueOf(it.feed.upstream()).startsWith("origin"))
        .count();
  }
}
