package io.tidemark.origin.control;

import io.tidemark.core.Groups;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.origin.fleet.Namesakes;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Every node that counts, whether or not it is heard from.
 *
 * @param nodes by name, in order
 * @param benched the relays that count but, being silent, are not offered as parents; and the
 *     agents that have stopped
 * @param slices those that subscribers hold, and those that they have left and may be missed: until
 *     one is forgotten, the table is cut another way, or no subscriber counts
 * @param placement the table servers, which report to the origins directly and are not among the
 *     nodes
 * @param permits of nodes that count
 */
public record Roster(
    Map<String, Node> nodes,
    Set<String> benched,
    List<Slice> slices,
    Placement placement,
    Permits permits) {
  /** Five times the largest fleet designed for, so that a flood of names cannot fill the heap. */
  public static final int MAX_NODES = 100_000;

  /** Keeps one Raft entry small enough not to delay the writes behind it. */
  public static final int MAX_PER_ENTRY = 2_000;

  static final Roster EMPTY =
      new Roster(Map.of(), Set.of(), List.of(), Placement.NONE, Permits.NONE);

  public List<Node> nodes(Role role) {
    return nodes.values().stream().filter(node -> node.role() == role).toList();
  }

  /** Where digests must be split, for the hosts of every slice to check theirs. */
  public long sliceEnds() {
    return slices.stream()
        .mapToLong(slice -> GroupDigests.endsFor(slice.groups()))
        .reduce(placement.ends(), (a, b) -> a | b);
  }

  /** All that any of these nodes holds. */
  public static Groups heldBy(Stream<Node> hosts) {
    return hosts.map(node -> node.slice().groups()).reduce(Groups.NONE, Groups::or);
  }

  /** The origins, and the relays that are offered as parents, and any table servers. */
  List<Node> tree() {
    Stream<Node> parents =
        nodes.values().stream()
            .filter(node -> node.role() != Role.SUBSCRIBER && !benched.contains(node.name()))
            .filter(node -> !Namesakes.isTwin(node.name()));
    return Stream.concat(parents, placement.listed()).toList();
  }

  Roster with(Placement next) {
    return new Roster(nodes, benched, slices, next, permits);
  }

  /** Whether the node's name is free for it, which an origin's name is only for an origin. */
  boolean admits(Node node) {
    Node known = nodes.get(node.name());
    return node.role() == Role.ORIGIN
        || (known == null ? nodes.size() < MAX_NODES : known.role() != Role.ORIGIN);
  }

  Roster apply(Command.Enrol change) {
    var next = new TreeMap<>(nodes);
    var nextBenched = new TreeSet<>(benched);
    for (Node node : change.joined()) {
      if (admits(node)) {
        next.put(node.name(), node);
        nextBenched.remove(node.name());
      }
    }
    change.left().forEach(next::remove);
    nextBenched.addAll(change.benched());
    nextBenched.removeIf(name -> !next.containsKey(name));
    return new Roster(
        Collections.unmodifiableMap(next),
        Collections.unmodifiableSet(nextBenched),
        slicesAfter(next.values(), change.left()),
        placement,
        permits.among(next.keySet()));
  }

  Roster apply(Command.SetPermits change) {
    Permits next = change.permits();
    return next.serial() == permits.serial() + 1
        ? new Roster(nodes, benched, slices, placement, next.among(nodes.keySet()))
        : this;
  }

  private List<Slice> slicesAfter(Collection<Node> counted, List<String> forgotten) {
    List<Node> hosts = counted.stream().filter(node -> node.role() == Role.SUBSCRIBER).toList();
    List<Slice> held = hosts.stream().map(Node::slice).distinct().toList();
    Groups covered = heldBy(hosts.stream());
    Stream<Slice> missed =
        slices.stream()
            .filter(slice -> !hosts.isEmpty() && !forgotten.contains(slice.toString()))
            .filter(slice ->
                !covered.hasAll(slice.groups())
                    || held.stream().anyMatch(other -> other.count() == slice.count()));
    return Stream.concat(held.stream().filter(slice -> !slice.isWhole()), missed)
        .distinct()
        .sorted()
        .toList();
  }

  void write(FieldWriter out) {
    out.messages(1, nodes.values(), Node::write)
        .strings(2, benched)
        .messages(3, slices, Slice::write);
    out.message(10, permits.equals(Permits.NONE) ? null : permits, Permits::write);
    out.message(20, placement.equals(Placement.NONE) ? null : placement, Placement::write);
  }

  static Roster read(FieldReader in) {
    Placement placement = in.has(20) ? in.message(20, Placement::read) : Placement.NONE;
    Permits permits = in.has(10) ? in.message(10, Permits::read) : Permits.NONE;
    return new Roster(Map.of(), Set.of(), in.messages(3, Slice::read), placement, permits)
        .apply(new Command.Enrol(in.messages(1, Node::read), List.of(), in.strings(2)));
  }

  /** As releases up to 0.3.0 stored it. */
  static Roster decode(Decoder in) {
    return EMPTY.apply(
        new Command.Enrol(in.list(Node::decode), List.of(), in.list(Decoder::string)));
  }
}
