package io.tidemark.consensus.raft;

import io.tidemark.simkit.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Members named a, b, c and so on, with the invariants checked after every event. */
class Cluster {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  final Simulation sim;
  final List<String> names;
  final List<String> founders;
  final List<Site> sites = new ArrayList<>();
  final Wires wires;
  final Invariants invariants;
  final Map<String, Long> counts = new HashMap<>();

  /** The number of each proposal, by its entry. */
  final Map<EntryId, Long> proposals = new HashMap<>();

  long proposed;
  Sizes sizes = new Sizes(1100, 16 << 10, 512, 1 << 20, 4 << 20);
  boolean batchesInputs;
  BiConsumer<Site, Event> onEvent = (_, _) -> {};
  Consumer<Site> onCrash = _ -> {};
  Consumer<Site> onRetired = _ -> {};

  Cluster(long seed, int size) {
    this(seed, size, size);
  }

  /** The machines after the founders wait to be added. */
  Cluster(long seed, int size, int machines) {
    sim = new Simulation(seed);
    wires = new Wires(sim);
    names = List.of("a", "b", "c", "d", "e", "f", "g").subList(0, machines);
    founders = names.subList(0, size);
    invariants = new Invariants(sites, founders);
    for (int rank = 0; rank < machines; rank++) {
      sites.add(new Site(this, rank));
    }
  }

  void count(String what) {
    counts.merge(what, 1L, Long::sum);
  }

  /** The member that leads the latest term, or null. */
  Site leader() {
    return sites.stream()
        .filter(Site::leads)
        .max(Comparator.comparingLong(site -> site.raft.term()))
        .orElse(null);
  }

  /** Returns null if the member refuses, or is down or paused. */
  EntryId propose(Site site) {
    var id = new EntryId[1];
    site.input(() -> {
      long number = proposed++;
      id[0] = site.raft.propose(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
      if (id[0] != null) {
        proposals.put(id[0], number);
      }
    });
    return id[0];
  }

  /**
   * Stops all members, and returns what their disks hold after another history that begins here.
   * This cluster then goes on as if it had abandoned that one and gone back to old copies.
   */
  List<Map<String, byte[]>> abandon(int restarts, int writes) {
    var other = new Cluster(sim.random().nextLong(), founders.size(), sites.size());
    other.sizes = sizes;
    for (Site site : sites) {
      site.losePower();

      Site twin = other.sites.get(site.rank);
      twin.foreign = true;
      twin.swapDisk(site.backUp());
    }
    for (int term = 0; term <= restarts; term++) {
      other.sites.forEach(Site::kill);
      other.sites.forEach(Site::start);
      other.await("the other history has a leader", () -> other.leader() != null);
      other.sim.runFor(Duration.ofMillis(2));
    }
    for (int write = 0; write < writes; write++) {
      other.sim.runFor(Duration.ofMillis(10));
      other.sites.forEach(other::propose);
      other.sim.runFor(Duration.ofMillis(5));
    }
    return other.sites.stream().map(Site::backUp).toList();
  }

  /** The members as last committed. */
  List<Site> members() {
    return sites.stream().filter(site -> invariants.members().names().contains(site.name)).toList();
  }

  /** Has that member begin a change, and says whether it did. */
  boolean change(Site site, UnaryOperator<Members> change) {
    var began = new boolean[1];
    site.input(() -> began[0] = site.raft.change(change.apply(site.raft.self().members())));
    return began[0];
  }

  boolean isCommitted(EntryId id) {
    return id.index() <= invariants.commit() && invariants.committed(id.index()).equals(id);
  }

  void await(String what, BooleanSupplier condition) {
    await(what, PATIENCE, condition);
  }

  void await(String what, Duration patience, BooleanSupplier condition) {
    if (!sim.tryUntil(condition, patience)) {
      throw new AssertionError("no progress: %s, %s%n%s".formatted(what, sim, sites));
    }
  }

  /** Proposes one entry in each term, until one is applied and on disk at all these members. */
  EntryId awaitProgress(List<Site> where) {
    long from = proposed;
    long deadline = sim.nanos() + PATIENCE.toNanos();
    EntryId latest = null;
    var reached = new HashMap<Site, Long>();
    long term = 0;
    while (sim.nanos() < deadline) {
      Site leader = leader();
      if (leader != null && (latest == null || latest.term() != leader.raft.term())) {
        latest = propose(leader);
      }
      sim.runFor(Duration.ofMillis(40));
      where = where.stream().filter(members()::contains).toList();
      long index = invariants.commit();
      for (Site site : where) {
        index = Math.min(index, site.applied.index());
        index = Math.min(index, invariants.newestOn(site.synced).index());
      }
      leader = leader();
      long gained = 0;
      for (Site site : where.stream().filter(Site::isUp).toList()) {
        long synced = site.raft.self().storage.synced();
        gained += synced - reached.getOrDefault(site, synced);
        reached.put(site, synced);
      }
      if (gained > 0 && leader != null && leader.raft.term() == term) {
        // A long backlog can take minutes with the smallest window. Elections alone are no
        // progress.
        deadline = sim.nanos() + PATIENCE.toNanos();
      }
      term = leader == null ? term : leader.raft.term();
      if (proposals.getOrDefault(invariants.committed(index), -1L) >= from) {
        return invariants.committed(index);
      }
    }
    throw new AssertionError("no progress, %s%n%s".formatted(sim, sites));
  }
}
