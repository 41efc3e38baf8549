package io.tidemark.stream.tree;

import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Rendezvous;
import io.tidemark.core.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The parents that a node may have, in its order of preference, as they follow from the catalog.
 *
 * <p>Relays have one fixed order, by a hash of their names, and only ever follow an origin or a
 * relay that comes earlier. So no loop forms, even between nodes with different catalogs.
 *
 * @param usual those among which it keeps a primary and its standbys
 * @param lastResort those that it turns to when none of the usual ones will do
 */
record Candidates(List<Node> usual, List<Node> lastResort) {
  static final Candidates NONE = new Candidates(List.of(), List.of());

  /** With more relays than this, the first few of each zone feed the others. */
  private static final int ONE_LEVEL_RELAYS = 24;

  private static final int ZONE_RELAYS = 2;
  private static final Comparator<Node> FIXED_ORDER =
      Comparator.comparingDouble((Node relay) -> Rendezvous.draw("level", relay.name()))
          .thenComparing(Node::name);

  static Candidates of(Node self, Catalog catalog) {
    List<Node> origins = catalog.nodes(Role.ORIGIN);
    var relays = new ArrayList<>(catalog.nodes(Role.RELAY));
    if (self.role() == Role.RELAY) {
      relays.removeIf(relay -> relay.name().equals(self.name()));
      relays.add(self);
    }
    List<Node> feeders = zoneRelays(relays);
    if (self.role() == Role.SUBSCRIBER) {
      List<Node> leaves = relays.stream().filter(relay -> !feeders.contains(relay)).toList();
      return leaves.isEmpty()
          ? new Candidates(rank(self, origins), List.of())
          : new Candidates(rank(self, leaves), join(rank(self, feeders), rank(self, origins)));
    }
    List<Node> above = rank(self, relays.stream().filter(relay -> mayFeed(relay, self)).toList());
    List<Node> feedersAbove = above.stream().filter(feeders::contains).toList();
    if (feeders.contains(self)
        || feedersAbove.stream().noneMatch(relay -> relay.zone().equals(self.zone()))) {
      return new Candidates(rank(self, origins), above);
    }
    return new Candidates(
        feedersAbove,
        join(
            rank(self, origins),
            above.stream().filter(relay -> !feeders.contains(relay)).toList()));
  }

  /** Whether the one node may be a parent of the other. */
  static boolean mayFeed(Node parent, Node child) {
    return switch (child.role()) {
      case ORIGIN -> false;
      case RELAY -> parent.role() == Role.ORIGIN || FIXED_ORDER.compare(parent, child) < 0;
      case SUBSCRIBER -> true;
    };
  }

  /** The first choice among those that will do; null if none will. */
  @Nullable Node primary(Predicate<Node> willDo) {
    for (List<Node> nodes : List.of(usual, lastResort)) {
      for (Node node : nodes) {
        if (willDo.test(node)) {
          return node;
        }
      }
    }
    return null;
  }

  /**
   * The first choice among those least likely to fail with the primary: in another zone, or on
   * another host.
   */
  private @Nullable Node standby(Node primary, Predicate<Node> willDo) {
    Node best = null;
    for (Node node : usual) {
      if (!node.equals(primary)
          && (best == null || distance(node, primary) > distance(best, primary))
          && willDo.test(node)) {
        best = node;
      }
    }
    return best;
  }

  /** A standby, and the next choice in case that fails with the primary; fewer if few will do. */
  List<Node> standbys(Node primary, Predicate<Node> willDo) {
    Node first = standby(primary, willDo);
    Node second = standby(primary, node -> !node.equals(first) && willDo.test(node));
    return first == null ? List.of() : second == null ? List.of(first) : List.of(first, second);
  }

  private static int distance(Node one, Node other) {
    if (!one.zone().equals(other.zone())) {
      return 2;
    }
    int hostLength = one.address().lastIndexOf(':') + 1;
    return one.address().regionMatches(0, other.address(), 0, hostLength) ? 0 : 1;
  }

  /** The relays that feed others. A zone too small to spare any has none. */
  private static List<Node> zoneRelays(List<Node> relays) {
    if (relays.size() <= ONE_LEVEL_RELAYS) {
      return List.of();
    }
    var byZone = new TreeMap<String, List<Node>>();
    relays.stream()
        .sorted(FIXED_ORDER)
        .forEach(relay -> byZone.computeIfAbsent(relay.zone(), _ -> new ArrayList<>()).add(relay));
    return byZone.values().stream()
        .filter(zone -> zone.size() >= 3 * ZONE_RELAYS)
        .flatMap(zone -> zone.stream().limit(ZONE_RELAYS))
        .toList();
  }

  /** Its own zone first, and by rendezvous hashing within that. */
  private static List<Node> rank(Node self, List<Node> nodes) {
    return Rendezvous.rank(self.name(), nodes).stream()
        .sorted(Comparator.comparing(node -> !node.zone().equals(self.zone())))
        .toList();
  }

  private static List<Node> join(List<Node> first, List<Node> second) {
    var both = new ArrayList<>(first);
    both.addAll(second);
    return List.copyOf(both);
  }
}
