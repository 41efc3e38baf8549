package io.tidemark.stream.tree;

import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.fleet.Rendezvous;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The parents that a node may have, in its order of preference, as they follow from the catalog.
 *
 * <p>Relays have one fixed order, by a hash of their names, and only ever follow an origin or a
 * relay that comes earlier. So no loop forms, even between nodes with different catalogs.
 *
 * @param tiers first the usual ones, among which it keeps a primary and its standbys, and then each
 *     further resort. None is empty
 */
record Candidates(List<List<Node>> tiers) {
  /** A primary and two standbys, as one relay may be killed while another is frozen. */
  private static final int PARENTS = 3;

  /** With more relays than this in a region, its subscribers leave the feeders to the relays. */
  private static final int ONE_LEVEL_RELAYS = 24;

  private static final int ZONE_FEEDERS = 2;

  /** Each of them takes three copies, so a feeder sends about 48. */
  private static final int RELAYS_A_FEEDER = 16;

  private static final Comparator<Node> FIXED_ORDER =
      Comparator.comparingDouble((Node relay) -> Rendezvous.draw("level", relay.name()))
          .thenComparing(Node::name);

  static Candidates of(Node self, Catalog catalog) {
    List<Node> origins = rank(self, catalog.nodes(Role.ORIGIN));
    var relays = new ArrayList<>(catalog.nodes(Role.RELAY));
    if (self.role() == Role.TABLE_SERVER) {
      // Writes wait for it, and must not come to depend on a relay.
      return inTiers(List.of(only(origins, self::sameRegion), origins, rank(self, relays)));
    } else if (self.role() == Role.RELAY) {
      relays.removeIf(relay -> relay.name().equals(self.name()));
      relays.add(self);
    }
    relays.sort(FIXED_ORDER);
    return self.role() == Role.RELAY
        ? ofRelay(self, origins, relays)
        : ofSubscriber(self, origins, relays);
  }

  /**
   * The one exception to the order: a relay may as a last resort try any other. That one feeds it
   * only while it is cut off itself, so such a link never passes for a way to the origins.
   */
  Candidates withLastResort(Node self, Catalog catalog) {
    if (self.role() != Role.RELAY) {
      return this;
    }
    var more = new ArrayList<>(tiers);
    more.add(rank(self, only(catalog.nodes(Role.RELAY), it -> !it.name().equals(self.name()))));
    return inTiers(more);
  }

  /** One that started with every origin down is not. */
  static boolean isListed(Node relay, Catalog catalog) {
    return catalog.nodes(Role.RELAY).stream().anyMatch(it -> it.name().equals(relay.name()));
  }

  private static Candidates ofSubscriber(Node self, List<Node> origins, List<Node> relays) {
    List<Node> near = only(relays, self::sameRegion);
    List<Node> spared = near.size() > ONE_LEVEL_RELAYS ? feeders(self, origins, near) : List.of();
    List<Node> far = rank(self, except(relays, near));
    // The origins' links also carry the writes, so any relay comes before them for a subscriber
    // whose region has none.
    return near.isEmpty()
        ? inTiers(List.of(far, only(origins, self::sameRegion), origins))
        : inTiers(
            List.of(
                rank(self, except(near, spared)),
                rank(self, spared),
                only(origins, self::sameRegion),
                far,
                origins));
  }

  private static Candidates ofRelay(Node self, List<Node> origins, List<Node> relays) {
    List<Node> feeders = feeders(self, origins, only(relays, self::sameRegion));
    List<Node> above = rank(self, only(relays, relay -> mayFeed(relay, self)));
    List<Node> nearAbove = only(above, self::sameRegion);
    List<Node> feedersAbove = only(above, feeders::contains);
    boolean home = isHome(self, origins);
    List<Node> roots = home ? only(origins, self::sameRegion) : origins;
    if (feeders.contains(self) || (home && feedersAbove.stream().noneMatch(self::sameZone))) {
      return inTiers(List.of(roots, nearAbove, origins, above));
    }
    List<Node> usual =
        Stream.concat(feedersAbove.stream(), roots.stream())
            .limit(Math.max(PARENTS, feedersAbove.size()))
            .toList();
    return inTiers(List.of(usual, home ? roots : List.of(), nearAbove, origins, above));
  }

  /** Whether the one node may be a parent of the other. */
  static boolean mayFeed(Node parent, Node child) {
    return switch (child.role()) {
      case ORIGIN -> false;
      case RELAY -> parent.role() == Role.ORIGIN || FIXED_ORDER.compare(parent, child) < 0;
      case SUBSCRIBER, TABLE_SERVER -> true;
    };
  }

  /**
   * The first of these, and as its standbys the first two among those least likely to fail with it:
   * in another zone, or on another host.
   */
  static List<Node> firstAndStandbys(List<Node> ranked) {
    if (ranked.size() <= PARENTS) {
      return ranked;
    }
    Node first = ranked.getFirst();
    Stream<Node> standbys =
        ranked.stream().skip(1).sorted(Comparator.comparingInt(node -> -distance(node, first)));
    return Stream.concat(Stream.of(first), standbys).limit(PARENTS).toList();
  }

  private static int distance(Node one, Node other) {
    if (!one.sameZone(other)) {
      return 2;
    }
    int hostLength = one.address().lastIndexOf(':') + 1;
    return one.address().regionMatches(0, other.address(), 0, hostLength) ? 0 : 1;
  }

  /** Whether the node's region has origins enough that one can stand in for another. */
  private static boolean isHome(Node self, List<Node> origins) {
    return only(origins, self::sameRegion).size() >= Math.min(2, origins.size());
  }

  /**
   * Which of a region's relays, given in the fixed order, feed the others. Far from the origins
   * they are the few that carry the stream across. At home a small zone or region has none.
   */
  private static List<Node> feeders(Node self, List<Node> origins, List<Node> relays) {
    if (!isHome(self, origins)) {
      return relays.stream().limit(Math.max(PARENTS, relays.size() / RELAYS_A_FEEDER)).toList();
    }
    if (relays.size() <= ONE_LEVEL_RELAYS) {
      return List.of();
    }
    var byZone = new TreeMap<String, List<Node>>();
    relays.forEach(
        relay -> byZone.computeIfAbsent(relay.zone(), _ -> new ArrayList<>()).add(relay));
    return byZone.values().stream()
        .filter(zone -> zone.size() >= 3 * ZONE_FEEDERS)
        .flatMap(zone -> zone.stream().limit(Math.max(ZONE_FEEDERS, zone.size() / RELAYS_A_FEEDER)))
        .toList();
  }

  /** Its own zone first, then its own region, and by rendezvous hashing within those. */
  private static List<Node> rank(Node self, List<Node> nodes) {
    return Rendezvous.rank(self.name(), nodes).stream()
        .sorted(
            Comparator.comparing((Node node) -> !node.sameRegion(self))
                .thenComparing(node -> !node.sameZone(self)))
        .toList();
  }

  /** Each node goes in the first tier that names it. */
  private static Candidates inTiers(List<List<Node>> overlapping) {
    var tiers = new ArrayList<List<Node>>();
    var placed = new ArrayList<Node>();
    for (List<Node> nodes : overlapping) {
      List<Node> tier = except(nodes, placed);
      if (placed.addAll(tier)) {
        tiers.add(tier);
      }
    }
    return new Candidates(List.copyOf(tiers));
  }

  private static List<Node> only(List<Node> nodes, Predicate<Node> test) {
    return nodes.stream().filter(test).toList();
  }

  private static List<Node> except(List<Node> nodes, List<Node> others) {
    return only(nodes, node -> !others.contains(node));
  }
}
