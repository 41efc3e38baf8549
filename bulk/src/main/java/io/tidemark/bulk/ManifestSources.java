package io.tidemark.bulk;

import io.tidemark.core.Groups;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.core.fleet.Rendezvous;
import io.tidemark.core.version.ChunkId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Where a node looks for a manifest. Two relays of each zone are its gateways: they fetch from the
 * same origin, which gives the zone one copy, and everyone else in the zone fetches below them. In
 * a region without origins, two relays fetch one copy from afar in the same way, and stand in for
 * the origins there.
 *
 * <p>For a placed table, its servers take the origins' place. Each has only some groups. There are
 * no gateways, which would have to keep the whole table, and each slice has its own few relays.
 */
final class ManifestSources {
  private static final int GATEWAYS = 2;
  private static final int NEAR = 3;

  /** The fewest relays of a zone that keep a slice of a placed table. */
  private static final int KEEPERS = 2;

  /** The handicap from which a source is left as soon as a better kind delivers again. */
  static final int LAST_RESORT = 2;

  /**
   * A node to try.
   *
   * @param kind a parent fetches what it lacks, so only a node higher in one fixed order is one
   * @param handicap how often each better source must have failed before this one is tried
   * @param groups those whose chunks it may have
   */
  record Source(Node node, Neighbour.Kind kind, int handicap, Groups groups) {}

  private final Map<String, Source> sources = new LinkedHashMap<>();
  private final Node self;
  private final List<Node> tree;
  private final List<Node> relays;
  private final List<Node> farRelays;
  private final List<Node> origins;
  private final List<Node> farOrigins;

  /** By name, what each table server holds. */
  private final Map<String, Groups> held = new HashMap<>();

  private ManifestSources(Node self, ChunkId manifest, List<Node> tree) {
    this.self = self;
    this.tree = tree;
    those(tree, node -> node.role() == Role.TABLE_SERVER)
        .forEach(server -> held.merge(server.name(), server.slice().groups(), Groups::or));
    Role root = held.isEmpty() ? Role.ORIGIN : Role.TABLE_SERVER;
    List<Node> ranked =
        Rendezvous.rank(
            manifest.toString(),
            tree.stream().map(node -> node.holding(Slice.WHOLE)).distinct().toList());
    Predicate<Node> here = self::sameRegion;
    this.relays = those(ranked, here.and(node -> node.role() == Role.RELAY));
    this.farRelays = those(ranked, here.negate().and(node -> node.role() == Role.RELAY));
    this.origins = turnedForZone(those(ranked, here.and(node -> node.role() == root)));
    this.farOrigins =
        turned(those(ranked, here.negate().and(node -> node.role() == root)), tree, Node::region);
  }

  /** The sources in order of preference, beginning with nodes known to hold the manifest. */
  static List<Source> of(Node self, ChunkId manifest, List<Node> tree, List<Node> holders) {
    var result = new ManifestSources(self, manifest, tree);
    result.add(
        holders, self.role() == Role.ORIGIN ? Neighbour.Kind.PEER : Neighbour.Kind.PARENT, 0);
    switch (self.role()) {
      case ORIGIN -> result.addForOrigin();
      case RELAY -> result.addForRelay(manifest);
      case SUBSCRIBER -> result.addForSubscriber();
      case TABLE_SERVER -> result.addForTableServer();
    }
    return List.copyOf(result.sources.values());
  }

  /** Whether a placed table's hosts of this slice, in the relay's zone, go to it first. */
  static boolean keeps(Node relay, Slice slice, List<Node> tree) {
    var zone =
        new ArrayList<>(
            those(
                tree,
                node ->
                    node.role() == Role.RELAY
                        && relay.sameZone(node)
                        && !node.name().equals(relay.name())));
    zone.add(relay);
    return keepers(slice, zone).contains(relay);
  }

  /** As large a share of these relays as the slice is of the table. */
  private static List<Node> keepers(Slice slice, List<Node> relays) {
    int share = Math.ceilDiv(relays.size() * slice.groups().size(), Groups.COUNT);
    return first(Math.max(KEEPERS, share), Rendezvous.rank(slice.toString(), relays));
  }

  /**
   * Of a placed table it wants the manifest, which its peers have, and chunks only to read them.
   */
  private void addForOrigin() {
    Neighbour.Kind kind = held.isEmpty() ? Neighbour.Kind.PEER : Neighbour.Kind.PARENT;
    if (!held.isEmpty()) {
      add(those(tree, node -> node.role() == Role.ORIGIN), Neighbour.Kind.PEER, 0);
    }
    add(origins, kind, 0);
    add(farOrigins, kind, 0);
  }

  /** An origin has the manifest, and any chunks that it wrote itself. Relays may have copies. */
  private void addForTableServer() {
    if (held.isEmpty()) {
      // The table is still moving here, so every origin has all of it.
      add(origins, Neighbour.Kind.PARENT, 0);
      add(farOrigins, Neighbour.Kind.PARENT, origins.isEmpty() ? 0 : LAST_RESORT);
    } else {
      List<Node> writers =
          Rendezvous.rank(self.name(), those(tree, node -> node.role() == Role.ORIGIN));
      add(first(1, writers), Neighbour.Kind.PARENT, 0);
      add(origins, Neighbour.Kind.PEER, 0);
      add(farOrigins, Neighbour.Kind.PEER, 0);
      add(writers, Neighbour.Kind.PARENT, 0);
    }
    add(relays, Neighbour.Kind.PARENT, 3);
    add(farRelays, Neighbour.Kind.PARENT, 3);
  }

  private void addForRelay(ChunkId manifest) {
    var region = new ArrayList<>(relays);
    region.add(self);
    List<Node> aboveInRegion =
        !held.isEmpty()
            ? List.of()
            : Rendezvous.rank(manifest.toString(), region).stream()
                .takeWhile(node -> !node.name().equals(self.name()))
                .toList();
    List<Node> above = those(aboveInRegion, self::sameZone);
    boolean gateway = above.size() < GATEWAYS;
    if (!gateway) {
      add(first(GATEWAYS, above), Neighbour.Kind.PARENT, 0);
      add(first(GATEWAYS + NEAR, above), Neighbour.Kind.PARENT, 1);
    }
    int upper = gateway ? 0 : LAST_RESORT;
    if (!origins.isEmpty()) {
      addOneThenAll(origins, upper);
    } else if (aboveInRegion.size() < GATEWAYS) {
      addOneThenAll(farOrigins, 0);
    } else {
      var standIns = new ArrayList<>(turnedForZone(first(GATEWAYS, aboveInRegion)));
      standIns.sort(Comparator.comparing(node -> !self.sameZone(node)));
      addOneThenAll(standIns, upper);
      add(first(GATEWAYS + NEAR, aboveInRegion), Neighbour.Kind.PARENT, LAST_RESORT);
    }
    addOneThenAll(farOrigins, LAST_RESORT);
    add(Rendezvous.rank(self.name(), those(relays, self::sameZone)), Neighbour.Kind.PEER, 3);
    add(Rendezvous.rank(self.name(), relays), Neighbour.Kind.PEER, 3);
    add(Rendezvous.rank(self.name(), farRelays), Neighbour.Kind.PEER, 3);
  }

  private void addForSubscriber() {
    List<Node> ranked = Rendezvous.rank(self.name(), relays);
    List<Node> near = those(ranked, self::sameZone);
    List<Node> usual = held.isEmpty() ? near : those(near, keepers(self.slice(), near)::contains);
    // A zone without relays draws its copy from the same few, not one from each.
    add(
        first(NEAR, near.isEmpty() ? Rendezvous.rank(self.zone(), relays) : usual),
        Neighbour.Kind.PARENT,
        0);
    add(first(2 * NEAR, near), Neighbour.Kind.PARENT, 1);
    add(first(NEAR, those(ranked, node -> !self.sameZone(node))), Neighbour.Kind.PARENT, 1);
    addOneThenAll(origins, relays.isEmpty() ? 0 : LAST_RESORT);
    add(ranked, Neighbour.Kind.PARENT, 3);

    // So does a whole region, from further away.
    int far = relays.isEmpty() && origins.isEmpty() ? 0 : LAST_RESORT;
    addOneThenAll(first(NEAR, Rendezvous.rank(self.region(), farRelays)), far);
    addOneThenAll(farOrigins, farRelays.isEmpty() ? far : 3);
    add(Rendezvous.rank(self.name(), farRelays), Neighbour.Kind.PARENT, 3);
  }

  private void addOneThenAll(List<Node> parents, int handicap) {
    // No one table server has every group.
    boolean servers = parents.stream().anyMatch(node -> node.role() == Role.TABLE_SERVER);
    add(servers ? parents : first(1, parents), Neighbour.Kind.PARENT, handicap);
    add(parents, Neighbour.Kind.PARENT, handicap + 1);
  }

  private void add(List<Node> nodes, Neighbour.Kind kind, int handicap) {
    for (Node node : nodes) {
      if (!node.name().equals(self.name()) && !node.address().isEmpty()) {
        Groups groups =
            node.role() == Role.TABLE_SERVER
                ? held.getOrDefault(node.name(), Groups.ALL)
                : Groups.ALL;
        sources.putIfAbsent(node.name(), new Source(node, kind, handicap, groups));
      }
    }
  }

  private List<Node> turnedForZone(List<Node> parents) {
    return turned(parents, those(tree, self::sameRegion), Node::zone);
  }

  /** The parents, turned so that the different places of these nodes start from different ones. */
  private List<Node> turned(List<Node> parents, List<Node> nodes, Function<Node, String> place) {
    String own = place.apply(self);
    long before =
        nodes.stream().map(place).filter(other -> other.compareTo(own) < 0).distinct().count();
    var result = new ArrayList<>(parents);
    Collections.rotate(result, (int) before);
    return result;
  }

  private static List<Node> those(List<Node> nodes, Predicate<Node> wanted) {
    return nodes.stream().filter(wanted).toList();
  }

  private static List<Node> first(int count, List<Node> nodes) {
    return nodes.subList(0, Math.min(count, nodes.size()));
  }
}
