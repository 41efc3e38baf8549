package io.tidemark.bulk;

import io.tidemark.core.ChunkId;
import io.tidemark.core.Node;
import io.tidemark.core.Rendezvous;
import io.tidemark.core.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Where a node looks for a manifest. Two relays of each zone are its gateways: they fetch from the
 * same origin, which gives the zone one copy, and everyone else in the zone fetches below them.
 */
final class Sources {
  private static final int GATEWAYS = 2;
  private static final int NEAR = 3;

  /**
   * A node to try.
   *
   * @param kind a parent fetches what it lacks, so only a node higher in one fixed order is one
   * @param handicap how often each better source must have failed before this one is tried
   */
  record Source(Node node, Neighbour.Kind kind, int handicap) {}

  private final Map<String, Source> sources = new LinkedHashMap<>();
  private final Node self;

  private Sources(Node self) {
    this.self = self;
  }

  /** The sources in order of preference, beginning with nodes known to hold the manifest. */
  static List<Source> of(Node self, ChunkId manifest, List<Node> tree, List<Node> holders) {
    var result = new Sources(self);
    List<Node> relays = tree.stream().filter(node -> node.role() == Role.RELAY).toList();
    List<Node> origins = originsFor(self.zone(), manifest, tree);
    result.add(
        holders, self.role() == Role.ORIGIN ? Neighbour.Kind.PEER : Neighbour.Kind.PARENT, 0);
    switch (self.role()) {
      case ORIGIN -> result.add(origins, Neighbour.Kind.PEER, 0);
      case RELAY -> result.addForRelay(manifest, relays, origins);
      case SUBSCRIBER -> result.addForSubscriber(relays, origins);
    }
    return List.copyOf(result.sources.values());
  }

  private void addForRelay(ChunkId manifest, List<Node> relays, List<Node> origins) {
    var zone = new ArrayList<>(relays.stream().filter(this::isNear).toList());
    zone.add(self);
    List<Node> above =
        Rendezvous.rank(manifest.toString(), zone).stream()
            .takeWhile(node -> !node.name().equals(self.name()))
            .toList();
    if (above.size() < GATEWAYS) {
      addOrigins(origins, 0);
    } else {
      add(first(GATEWAYS, above), Neighbour.Kind.PARENT, 0);
      add(first(GATEWAYS + NEAR, above), Neighbour.Kind.PARENT, 1);
      addOrigins(origins, 2);
    }
    add(Rendezvous.rank(self.name(), zone), Neighbour.Kind.PEER, 3);
    add(Rendezvous.rank(self.name(), relays), Neighbour.Kind.PEER, 3);
  }

  private void addForSubscriber(List<Node> relays, List<Node> origins) {
    List<Node> ranked = Rendezvous.rank(self.name(), relays);
    List<Node> near = ranked.stream().filter(this::isNear).toList();
    List<Node> far = ranked.stream().filter(node -> !isNear(node)).toList();
    // A zone without relays draws its copy from the same few, not one from each.
    add(
        first(NEAR, near.isEmpty() ? Rendezvous.rank(self.zone(), relays) : near),
        Neighbour.Kind.PARENT,
        0);
    add(first(2 * NEAR, near), Neighbour.Kind.PARENT, 1);
    add(first(NEAR, far), Neighbour.Kind.PARENT, 1);
    addOrigins(origins, relays.isEmpty() ? 0 : 2);
    add(ranked, Neighbour.Kind.PARENT, 3);
  }

  private void addOrigins(List<Node> origins, int handicap) {
    add(first(1, origins), Neighbour.Kind.PARENT, handicap);
    add(origins, Neighbour.Kind.PARENT, handicap + 1);
  }

  private void add(List<Node> nodes, Neighbour.Kind kind, int handicap) {
    for (Node node : nodes) {
      if (!node.name().equals(self.name()) && !node.address().isEmpty()) {
        sources.putIfAbsent(node.name(), new Source(node, kind, handicap));
      }
    }
  }

  private boolean isNear(Node node) {
    return node.zone().equals(self.zone());
  }

  /** The origins, turned so that the zones start from different ones. */
  private static List<Node> originsFor(String zone, ChunkId manifest, List<Node> tree) {
    var origins =
        new ArrayList<>(
            Rendezvous.rank(
                manifest.toString(),
                tree.stream().filter(node -> node.role() == Role.ORIGIN).toList()));
    long zonesBefore =
        tree.stream().map(Node::zone).filter(other -> other.compareTo(zone) < 0).distinct().count();
    Collections.rotate(origins, (int) zonesBefore);
    return origins;
  }

  private static List<Node> first(int count, List<Node> nodes) {
    return nodes.subList(0, Math.min(count, nodes.size()));
  }
}
