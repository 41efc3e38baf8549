package io.tidemark.bulk;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.version.Manifest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * A parent's side of a swarm: it gives each chunk about once to each zone, or to each other region,
 * and introduces the children to each other. A restart loses nothing that matters, as every ask
 * says all it needs.
 */
final class SwarmChildren {
  private static final int INTRODUCTIONS = 20;
  private static final int MAX_GROUPS = 64;

  /**
   * The children of one role and slice in one zone or one other region, who trade among themselves.
   */
  private static final class Group {
    final List<Neighbour> members = new ArrayList<>();

    /** Former members, newest first, which may well have everything. */
    final Deque<Node> former = new ArrayDeque<>();

    final Map<Neighbour, BulkMessage.Ask> asks = new LinkedHashMap<>();
    final BitSet given = new BitSet();
    long[] givenAt = new long[0];
  }

  private record Key(Role role, String region, String zone, Slice slice) {}

  private final SwarmHost site;
  private final Holdings holdings;
  private final Map<Key, Group> groups = new LinkedHashMap<>();
  private int count;

  SwarmChildren(SwarmHost site, Holdings holdings) {
    this.site = site;
    this.holdings = holdings;
  }

  /** How long a chunk may take to reach all siblings of the child that was given it. */
  static long spreadNanos(Manifest.Chunk chunk, Neighbour link) {
    Duration least = link.isWide() ? LaneLimits.PATIENCE : Duration.ofSeconds(1);
    return least.toNanos() + chunk.bytes() * 200L;
  }

  boolean isEmpty() {
    return count == 0;
  }

  void add(Neighbour child) {
    if (groups.size() >= MAX_GROUPS) {
      groups.values().removeIf(group -> group.members.isEmpty());
    }
    Group group = groups.computeIfAbsent(keyOf(child.node), _ -> new Group());
    group.members.add(child);
    group.former.remove(child.node);
    count++;
  }

  void remove(Neighbour child) {
    Group group = groupOf(child);
    group.members.remove(child);
    group.asks.remove(child);
    count--;
    if (child.isJoined()) {
      group.former.remove(child.node);
      group.former.addFirst(child.node);
    }
    if (group.former.size() > INTRODUCTIONS) {
      group.former.removeLast();
    }
    // What has crossed is still in that region, for a gateway that comes late.
    if (group.members.isEmpty()
        && !(child.isWide() && child.node.role() == Role.RELAY && !site.isPlaced())) {
      group.given.clear();
    }
    tellIfAlone();
  }

  /** A child whose peers have everything never asks, so it has to be told that it may. */
  void tellIfAlone() {
    if (count == 1) {
      for (Group group : groups.values()) {
        group.members.stream()
            .filter(Neighbour::isJoined)
            .forEach(child -> offer(group, child, new BitSet()));
      }
    }
  }

  /** Some siblings that listen, drawn at random. */
  List<Node> siblingsOf(Node child) {
    Group group = groups.get(keyOf(child));
    if (group == null) {
      return List.of();
    }
    var nodes =
        new ArrayList<>(
            group.members.stream().filter(Neighbour::isJoined).map(member -> member.node).toList());
    Collections.shuffle(nodes, site.env.random());
    nodes.addAll(group.former);
    return nodes.stream()
        .filter(node -> !node.address().isEmpty() && !node.name().equals(child.name()))
        .limit(INTRODUCTIONS)
        .toList();
  }

  void onAsk(Neighbour child, BulkMessage.Ask ask) {
    Decoder.require(ask.chunks().length() <= holdings.size(), "no such chunk");
    Group group = groupOf(child);
    BitSet here = ChunkSets.both(ask.chunks(), holdings.stored());
    BitSet chosen = choose(group, ChunkSets.minus(here, group.given), ask.bytes(), _ -> true);
    long now = site.now();
    if (chosen.isEmpty() && ask.need() != BulkMessage.Need.FRESH && !isCrossing(group, child)) {
      chosen =
          choose(
              group,
              here,
              ask.bytes(),
              chunk -> now - group.givenAt[chunk] > spreadNanos(holdings.chunk(chunk), child));
    }
    if (chosen.isEmpty() && ask.need() == BulkMessage.Need.STARVED) {
      chosen = choose(group, here, ask.bytes(), _ -> true);
    }
    if (!here.isEmpty()) {
      offer(group, child, chosen);
    }
    if (chosen.isEmpty()) {
      group.asks.put(child, ask);
    }
  }

  /** Passes a chunk that has just arrived to the child that has waited longest, in each group. */
  void onGained(int chunk) {
    for (Group group : groups.values()) {
      Optional<Neighbour> first =
          group.asks.entrySet().stream()
              .filter(ask -> ask.getValue().chunks().get(chunk))
              .map(Map.Entry::getKey)
              .findFirst();
      if (first.isPresent()) {
        var only = new BitSet();
        only.set(chunk);
        offer(group, first.get(), choose(group, only, 0, _ -> true));
      }
    }
  }

  /**
   * Whether another child is still fetching from afar. What it was given is then on its way,
   * however long a thin link takes.
   */
  private boolean isCrossing(Group group, Neighbour child) {
    long since = site.now() - LaneLimits.PATIENCE.toNanos();
    return child.isWide()
        && group.members.stream()
            .anyMatch(other -> !other.equals(child) && other.account.isActiveSince(since));
  }

  private BitSet choose(Group group, BitSet candidates, int bytes, IntPredicate eligible) {
    if (group.givenAt.length == 0) {
      group.givenAt = new long[holdings.size()];
    }
    var chosen = new BitSet();
    int chunk = site.env.random().nextInt(Math.max(1, holdings.size()));
    long chosenBytes = 0;
    int count = 0;
    for (int left = candidates.cardinality();
        left > 0 && chosenBytes <= bytes && count < Supply.MAX_BLOCKS;
        left--) {
      chunk = ChunkSets.nextAround(candidates, chunk + 1);
      if (eligible.test(chunk)) {
        chosen.set(chunk);
        group.given.set(chunk);
        group.givenAt[chunk] = site.now();
        chosenBytes += holdings.chunk(chunk).bytes();
        count++;
      }
    }
    return chosen;
  }

  private void offer(Group group, Neighbour child, BitSet chunks) {
    if (!chunks.isEmpty()) {
      group.asks.remove(child);
    }
    boolean alone =
        !site.self.role().isRoot() && child.node.role() == Role.SUBSCRIBER && count == 1;
    child.send(new BulkMessage.Offer(chunks, alone));
  }

  private Key keyOf(Node child) {
    String zone = child.sameRegion(site.self) ? child.zone() : "";
    return new Key(child.role(), child.region(), zone, child.slice());
  }

  private Group groupOf(Neighbour child) {
    return Objects.requireNonNull(groups.get(keyOf(child.node)));
  }
}
