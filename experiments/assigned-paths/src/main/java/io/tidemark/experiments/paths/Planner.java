package io.tidemark.experiments.paths;

import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.version.ChunkId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A parent's plan for one table. Each chunk gets a tree of the children that have room for it, with
 * the least loaded inside and the others as leaves. A child that falls behind is left out, and gets
 * those chunks later, by new trees.
 */
final class Planner {
  /** How many chunks may be on their way to one child. */
  private static final int AHEAD = Integer.getInteger("paths.ahead", 48);

  private static final long LOST_NANOS = Duration.ofSeconds(2).toNanos();

  private static final class Child {
    final String address;
    final BitSet assigned = new BitSet();
    final LinkedHashMap<Integer, Long> awaitedSince = new LinkedHashMap<>();

    /** Its reported backlog, and the sends assigned to it that the report cannot show yet. */
    double load;

    long gotAt;

    Child(String address) {
      this.address = address;
    }

    int room() {
      return AHEAD - awaitedSince.size();
    }
  }

  private final Env env;
  private final Forwarder forwarder;
  private final ChunkId table;
  private final Map<Integer, byte[]> chunks = new HashMap<>();
  private final BitSet held = new BitSet();
  private final Map<Link, Child> children = new LinkedHashMap<>();
  private byte @Nullable [] manifest;

  Planner(Env env, Forwarder forwarder, ChunkId table) {
    this.env = env;
    this.forwarder = forwarder;
    this.table = table;
  }

  void manifest(byte[] bytes) {
    manifest = bytes;
    children.keySet().forEach(link -> link.send(new Message.Contents(bytes).toBytes()));
  }

  void add(int index, byte[] bytes) {
    chunks.put(index, bytes);
    held.set(index);
  }

  void onJoin(Link link, String address) {
    children.put(link, new Child(address));
    if (manifest != null) {
      link.send(new Message.Contents(manifest).toBytes());
    }
  }

  void onLeft(Link link) {
    children.remove(link);
  }

  void onGot(Link link, Message.Got got) {
    Child child = Objects.requireNonNull(children.get(link));
    got.indexes().forEach(child.awaitedSince::remove);
    got.indexes().forEach(child.assigned::set);
    child.load = (3 * child.load + got.backlog()) / 4;
    child.gotAt = env.clock().nanos();
  }

  void plan() {
    children.values().forEach(this::forgetLost);
    while (forwarder.backlog() < 4) {
      // Waiting for half of the children keeps the trees large, and so this node's link idle.
      List<Child> hungry =
          children.values().stream()
              .filter(child -> child.gotAt > 0 && lacking(child) >= 0)
              .toList();
      List<Child> ready = hungry.stream().filter(child -> child.room() > 0).toList();
      if (ready.isEmpty() || 2 * ready.size() < hungry.size()) {
        return;
      }
      int index = ready.stream().mapToInt(this::lacking).sorted().toArray()[ready.size() / 2];
      Child neediest = Collections.max(ready, Comparator.comparingInt(Child::room));
      assign(index, ready);
      if (lacking(neediest) >= 0 && lacking(neediest) < index && neediest.room() > 0) {
        assign(lacking(neediest), ready);
      }
    }
  }

  private void assign(int index, List<Child> ready) {
    var tree =
        new ArrayList<>(
            ready.stream()
                .filter(child -> !child.assigned.get(index) && child.room() > 0)
                .toList());
    Collections.shuffle(tree, env.random());
    // A child with little room is slow to receive, and would hold up everyone below it.
    tree.sort(
        Comparator.comparingDouble(child -> child.load + (child.room() < AHEAD / 16 ? AHEAD : 0)));
    for (int place = 0; place < tree.size(); place++) {
      Child child = tree.get(place);
      child.load +=
          Math.clamp(tree.size() - 1L - (long) place * Forwarder.FAN_OUT, 0, Forwarder.FAN_OUT);
      child.assigned.set(index);
      child.awaitedSince.put(index, env.clock().nanos());
    }
    List<String> addresses = tree.stream().map(child -> child.address).toList();
    forwarder.forward(
        new Message.Chunk(table, index, addresses, Objects.requireNonNull(chunks.get(index))), 1);
  }

  private int lacking(Child child) {
    BitSet lacking = (BitSet) held.clone();
    lacking.andNot(child.assigned);
    return lacking.nextSetBit(0);
  }

  /** A chunk that died with a forwarder is planned anew, unless the child is just slow. */
  private void forgetLost(Child child) {
    long now = env.clock().nanos();
    while (!child.awaitedSince.isEmpty()
        && now - child.awaitedSince.firstEntry().getValue()
            > LOST_NANOS * (child.room() > AHEAD / 16 ? 1 : 4)) {
      child.assigned.clear(child.awaitedSince.pollFirstEntry().getKey());
    }
  }
}
