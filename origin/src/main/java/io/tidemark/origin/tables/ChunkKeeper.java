package io.tidemark.origin.tables;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.Download;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Catalog.Version;
import io.tidemark.core.Groups;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Holds;
import io.tidemark.origin.control.Shipment;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches every manifest that the control state names, and lets the rest be deleted. */
public final class ChunkKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(ChunkKeeper.class);
  private static final Duration RETRY = Duration.ofSeconds(2);

  /** Longer than a source takes to be found, or to read back what it has just written. */
  private static final long STALLED_NANOS = Duration.ofSeconds(30).toNanos();

  private record Headway(double progress, long sinceNanos) {}

  private record Described(long version, Transfer transfer) {}

  private final Env env;
  private final Bulk chunks;
  private volatile Groups held;
  private final String owner;
  private final String process;
  private final Runnable onProgress;
  private final SnapshotPrefetch prefetch;
  private final Map<ChunkId, Download> fetching = new HashMap<>();
  private final Set<ChunkId> stored = ConcurrentHashMap.newKeySet();
  private final Map<ChunkId, Described> described = new HashMap<>();
  private final Map<ChunkId, Headway> headway = new HashMap<>();
  private @Nullable Set<ChunkId> wanted;

  /** {@code onProgress} runs on the loop when a manifest has come, or all its chunks are stored. */
  public ChunkKeeper(Env env, Bulk chunks, Runnable onProgress) {
    this(env, chunks, Groups.ALL, Bulk.VERSIONS_OWNER, onProgress);
  }

  /** For the chunks of some groups, which it retains in the name of {@code owner}. */
  public ChunkKeeper(Env env, Bulk chunks, Groups held, String owner, Runnable onProgress) {
    this.held = held;
    this.owner = owner;
    process = Long.toHexString(env.clock().nanos());
    this.onProgress = onProgress;
    this.env = env;
    this.chunks = chunks;
    prefetch = new SnapshotPrefetch(chunks, env.loop(), this::fetch);
  }

  /**
   * Called on the loop, and only with a state that has caught up: one that is being replayed would
   * let go of newer tables.
   */
  public void keep(Control control) {
    Set<ChunkId> manifests =
        held.isAll() ? control.retainedManifests() : control.finishedManifests();
    if (held.isAll()) {
      prefetch.follow(control.holds());
    }
    // An open download mends the copy, or keeps it known as damaged.
    for (ChunkId manifest : manifests) {
      if (chunks.isIncomplete(manifest, held) && stored.remove(manifest)) {
        fetch(manifest);
      }
    }
    if (manifests.equals(wanted)) {
      return;
    }
    wanted = manifests;
    stored.retainAll(manifests);
    described.keySet().retainAll(manifests);
    chunks.retain(owner, manifests);
    for (ChunkId manifest : List.copyOf(fetching.keySet())) {
      if (!manifests.contains(manifest)) {
        Objects.requireNonNull(fetching.remove(manifest)).close();
      }
    }
    manifests.forEach(this::fetch);
  }

  /** Keeps these groups from the next {@link #keep} on. On the loop. */
  public void hold(Groups groups) {
    if (!groups.equals(held)) {
      if (!held.hasAll(groups)) {
        stored.clear();
      }
      held = groups;
      wanted = null;
      fetching.values().forEach(Download::close);
      fetching.clear();
    }
  }

  /** The manifests of which it has long sought chunks, and been given none. On the loop. */
  public Set<ChunkId> stalled() {
    long now = env.clock().nanos();
    headway.keySet().removeIf(id -> wanted == null || !wanted.contains(id) || stored.contains(id));
    fetching.forEach((id, download) ->
        headway.merge(
            id,
            new Headway(download.progress(), now),
            (before, next) ->
                next.progress > before.progress || next.progress == 1 ? next : before));
    var stalled = new HashSet<>(headway.keySet());
    stalled.removeIf(
        id -> now - Objects.requireNonNull(headway.get(id)).sinceNanos < STALLED_NANOS);
    return stalled;
  }

  /** Stops, and retains nothing more. On the loop. */
  public void close() {
    keep(Control.EMPTY);
  }

  private void fetch(ChunkId manifest) {
    if (wanted == null
        || !wanted.contains(manifest)
        || prefetch.claims(manifest)
        || stored.contains(manifest)
        || fetching.containsKey(manifest)) {
      return;
    }
    Download download = chunks.fetchKept(manifest, held);
    fetching.put(manifest, download);
    download.manifest().thenAcceptAsync(read -> describe(manifest, read), env.loop());
    download
        .stored()
        .whenCompleteAsync(
            (_, failure) -> {
              if (!fetching.remove(manifest, download)) {
                return;
              }
              download.close();
              if (failure == null) {
                stored.add(manifest);
                onProgress.run();
              } else {
                LOG.debug("could not store {}: {}", manifest, failure.toString());
                env.loop().schedule(env.jitter(RETRY), () -> fetch(manifest));
              }
            },
            env.loop());
  }

  private void describe(ChunkId id, Manifest manifest) {
    Manifest.Table table = manifest.table();
    if (table != null) {
      described.put(
          id,
          new Described(
              table.version(), new Transfer(id, table.base(), table.position(), manifest.bytes())));
      onProgress.run();
    }
  }

  /**
   * The builds that these holds carry to a majority, as far as their manifests have come. The last
   * is the one whose builder was heard from last. Those on trial in another process are left out.
   */
  public List<Version> arriving(Holds holds) {
    return holds.all().stream()
        .filter(hold -> hold.kind() == Hold.Kind.REPLICATION && !hold.manifests().isEmpty())
        .filter(hold -> !Shipment.of(hold).isRollback())
        .filter(hold -> Shipment.of(hold).mayBeLoadedBy(process))
        .sorted(Comparator.comparingLong(Hold::expiresMillis))
        .flatMap(hold -> carriedBy(hold).stream())
        .toList();
  }

  /** Its name for {@link Shipment#triedBy}: the nanosecond at which it started. */
  public String process() {
    return process;
  }

  private Optional<Version> carriedBy(Hold hold) {
    Described first = described.get(hold.manifests().getFirst());
    if (first == null) {
      return Optional.empty();
    }
    Transfer link = first.transfer();
    Optional<VersionChain> chain =
        link.base() == 0
            ? Optional.of(new VersionChain(link))
            : Optional.ofNullable(hold.chain())
                .filter(base -> base.canTake(link))
                .map(base -> base.plus(link));
    return chain.map(whole -> OriginTables.toLoad(first.version(), whole, 0));
  }

  /** The manifests whose chunks are all durable here. Safe on any thread. */
  public Set<ChunkId> stored() {
    return Set.copyOf(stored);
  }

  /** Those of them that are not known to have been damaged since. Safe on any thread. */
  public Set<ChunkId> intact() {
    return stored.stream().filter(id -> !chunks.isIncomplete(id, held)).collect(Collectors.toSet());
  }
}
