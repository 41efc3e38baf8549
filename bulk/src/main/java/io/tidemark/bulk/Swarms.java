package io.tidemark.bulk;

import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.core.version.ChunkId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** All of a node's swarms: when each starts, runs and ends, and when its files go. */
final class Swarms {
  /** Runs only while something moves. Also the least time between announcements to one peer. */
  static final Duration TICK = Duration.ofMillis(40);

  /** Past this, a late tick means that this node stood still, for which no neighbour is blamed. */
  private static final long LONGEST_TICK_NANOS = Duration.ofMillis(100).toNanos();

  private static final Duration SWEEP_EVERY = Duration.ofSeconds(2);
  private static final Duration SWEEP_WHEN_IDLE = Duration.ofSeconds(10);

  /** How long an unneeded swarm goes on giving to its peers, and remembers its children. */
  private static final long LINGER_NANOS = Duration.ofMinutes(1).toNanos();

  private static final int MAX_FOR_OTHERS = 256;

  final SwarmHost site;
  private final Map<ChunkId, Swarm> swarms = new LinkedHashMap<>();
  private final Map<ChunkId, Long> neededAt = new HashMap<>();
  private final Map<String, Set<ChunkId>> retained = new HashMap<>();
  private Set<ChunkId> prefetched = Set.of();
  private Set<ChunkId> withdrawn = Set.of();
  private boolean ticking;

  Swarms(Env env, ChunkStore store, Node self, BulkSettings settings) {
    this.site = new SwarmHost(env, store, self, settings, this::step, this::onDiskChange);
  }

  void start() {
    if (!site.self.address().isEmpty()) {
      site.env.network().listen(Plane.BULK, link -> new UnclaimedLink(site, this, link));
    }
    site.later(SWEEP_EVERY, this::sweep);
  }

  void catalog(Catalog catalog) {
    site.tree(catalog.nodes());
    if (site.self.role() == Role.RELAY && !site.isClosed()) {
      var urgencies = new LinkedHashMap<ChunkId, Chunks.Fetch>();
      for (Catalog.Version version : catalog.versions().reversed()) {
        version.deltas().forEach(delta -> urgencies.put(delta.manifest(), Chunks.Fetch.TABLE));
        if (version.chain() != null) {
          version
              .chain()
              .manifests()
              .forEach(id -> urgencies.putIfAbsent(id, Chunks.Fetch.BACKGROUND));
        }
      }
      urgencies.keySet().forEach(this::swarm);
      swarms.forEach((id, swarm) -> swarm.prefetch(urgencies.get(id)));
      prefetched = urgencies.keySet();
    }
    site.wake();
  }

  void children(Set<Slice> slices) {
    Groups before = site.kept();
    site.children(slices);
    if (!site.kept().equals(before)) {
      swarms.values().forEach(swarm -> swarm.holdings.changed());
      site.wake();
    }
  }

  void fetch(ChunkId manifest, OpenDownload download, @Nullable Node holder) {
    if (site.isClosed()) {
      download.abandon();
      return;
    }
    Swarm swarm = swarm(manifest);
    if (holder != null) {
      swarm.parents.addHolder(holder);
    }
    download.attach(swarm.holdings);
  }

  @Nullable Neighbour accept(Link link, BulkMessage.Join join) {
    boolean serves = !site.isClosed() && !withdrawn.contains(join.manifest());
    if (!serves || (!swarms.containsKey(join.manifest()) && !makeRoom())) {
      return Swarm.refuse(link, new BulkMessage.Refuse(serves, 1000, List.of()));
    }
    return swarm(join.manifest()).accept(link, join);
  }

  Link.Receiver accept(Link link, BulkMessage.Lane lane) {
    Swarm swarm = swarms.get(lane.manifest());
    Lanes lanes = swarm == null ? null : swarm.lanesOf(lane.node());
    if (lanes == null) {
      throw new MalformedException("a lane of no neighbour");
    }
    return lanes.accept(link);
  }

  void retain(String owner, Set<ChunkId> manifests) {
    retained.put(owner, manifests);
  }

  void withdraw(Set<ChunkId> manifests) {
    withdrawn = manifests;
  }

  void onWritten(ChunkId manifest) {
    Swarm swarm = swarms.get(manifest);
    if (swarm != null) {
      swarm.holdings.rescan();
    }
  }

  void mendFiles(ChunkId manifest) {
    Swarm swarm = swarms.get(manifest);
    if (swarm != null) {
      swarm.holdings.mendFiles();
    }
  }

  void close() {
    if (!site.isClosed()) {
      site.close();
      swarms.values().forEach(Swarm::close);
      swarms.clear();
      site.env.workers().execute(site.store::close);
    }
  }

  private Swarm swarm(ChunkId id) {
    neededAt.put(id, site.now());
    return swarms.computeIfAbsent(id, _ -> new Swarm(site, id));
  }

  private boolean makeRoom() {
    List<Swarm> forOthers =
        swarms.values().stream()
            .filter(swarm -> !swarm.holdings.hasDownloads() && !prefetched.contains(swarm.id))
            .toList();
    if (forOthers.size() < MAX_FOR_OTHERS) {
      return true;
    }
    Optional<Swarm> idle = forOthers.stream().filter(swarm -> !swarm.hasNeighbours()).findFirst();
    idle.ifPresent(this::end);
    return idle.isPresent();
  }

  private void step() {
    var active = new ArrayList<>(swarms.values().stream().filter(Swarm::isActive).toList());
    active.sort(Comparator.comparing(swarm -> swarm.holdings.urgency()));
    site.intake.recount();
    active.forEach(swarm -> swarm.puller.count());
    active.forEach(Swarm::step);
    site.uploader.serve();
    if (!ticking && !active.isEmpty()) {
      ticking = true;
      long since = site.now();
      site.later(TICK, () -> tick(site.now() - since));
    }
  }

  private void tick(long tookNanos) {
    ticking = false;
    site.wasAwake(Math.min(LONGEST_TICK_NANOS, tookNanos));
    swarms.values().forEach(Swarm::tick);
    step();
  }

  private void onDiskChange() {
    for (Swarm swarm : swarms.values()) {
      if (site.disk.works()) {
        swarm.holdings.rescan();
      }
      swarm.holdings.changed();
    }
    site.wake();
  }

  private void sweep() {
    var kept = new HashSet<>(prefetched);
    retained.values().forEach(kept::addAll);
    boolean keepAll =
        site.self.role().isRoot()
            ? !retained.containsKey(Bulk.VERSIONS_OWNER)
            : retained.isEmpty() && prefetched.isEmpty();
    for (Swarm swarm : List.copyOf(swarms.values())) {
      boolean isKept = swarm.holdings.hasManifest() && (keepAll || kept.contains(swarm.id));
      boolean expired = site.now() - neededAt.getOrDefault(swarm.id, 0L) > LINGER_NANOS;
      // An origin mends a manifest that it lacks, but only a swarm remembers that it does.
      boolean stays = isKept || (site.self.role().isRoot() && kept.contains(swarm.id));
      if (withdrawn.contains(swarm.id) && !swarm.holdings.hasDownloads()) {
        end(swarm);
      } else if (swarm.isNeeded() || (isKept && swarm.isActive())) {
        neededAt.put(swarm.id, site.now());
      } else if (expired || (!stays && !swarm.hasNeighbours())) {
        end(swarm);
      }
    }
    Set<String> names =
        keepAll ? null : kept.stream().map(ChunkId::toString).collect(Collectors.toSet());
    site.offload(
        () -> {
          site.store.sweep(names);
          return true;
        },
        _ -> site.routinely(SWEEP_EVERY, SWEEP_WHEN_IDLE, this::sweep),
        failure -> {
          site.disk.failed(failure);
          site.later(SWEEP_EVERY, this::sweep);
        });
  }

  private void end(Swarm swarm) {
    swarms.remove(swarm.id);
    neededAt.remove(swarm.id);
    swarm.close();
  }
}
