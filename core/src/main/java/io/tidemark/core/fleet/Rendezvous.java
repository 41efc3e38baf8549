package io.tidemark.core.fleet;

import io.tidemark.core.Node;
import io.tidemark.core.Shards;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Rendezvous hashing: every node computes the same choice, and a loss moves only its own share. */
public final class Rendezvous {
  private Rendezvous() {}

  /** The nodes in the order that {@code chooser} prefers them. */
  public static List<Node> rank(String chooser, Collection<Node> nodes) {
    return nodes.stream()
        .sorted(
            Comparator.comparingDouble((Node node) -> draw(chooser, node.name()))
                .thenComparing(Node::name))
        .toList();
  }

  /** A number from 0 up to 1 that is fixed for the pair and even over pairs. */
  public static double draw(String first, String second) {
    long hash = Shards.KEY_HASHER.hashStream().putString(first).putString(second).getAsLong();
    return (hash >>> 11) * 0x1.0p-53;
  }
}
