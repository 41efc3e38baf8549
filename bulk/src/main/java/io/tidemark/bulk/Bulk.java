package io.tidemark.bulk;

import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One node's end of the bulk plane. Safe on any thread. */
public final class Bulk implements Chunks, AutoCloseable {
  /**
   * The owner that names an origin's published tables. An origin deletes nothing before this one
   * has spoken, as its copies may be the only ones.
   */
  public static final String VERSIONS_OWNER = "control";

  private final Swarms swarms;
  private final SwarmHost site;
  private final ChunkPrefetch prefetch;
  private final SpareCopy spare;

  /** The newest. On the loop. */
  private @Nullable Catalog catalog;

  private final AtomicBoolean closed = new AtomicBoolean();

  /** Takes over the disk folder, and listens on the bulk plane if the node has an address. */
  public Bulk(Env env, Disk disk, Node self, BulkSettings settings) {
    this.swarms = new Swarms(env, new ChunkStore(disk), self, settings);
    this.site = swarms.site;
    this.prefetch = new ChunkPrefetch(this, site);
    this.spare = new SpareCopy(site.store, disk.folder("spare"));
    onLoop(swarms::start);
  }

  /** The logs of which this folder holds tables. Blocks. */
  public static Set<UUID> logsIn(Disk disk) throws IOException {
    return new ChunkStore(disk).logs();
  }

  /** The tables of which this folder holds chunks wholly outside these groups. Blocks. */
  public static Set<ChunkId> tablesBeyond(Groups held, Disk disk) throws IOException {
    return new ChunkStore(disk).tablesBeyond(held);
  }

  /** Names the nodes to fetch from. A relay also fetches and keeps the tables that it lists. */
  public void catalog(Catalog next) {
    catalog(next, true);
  }

  /** The same, and says whether to fetch a build before it is committed. */
  public void catalog(Catalog next, boolean ahead) {
    onLoop(() -> {
      catalog = next;
      if (ahead && !site.self.role().isRoot()) {
        prefetch.follow(next);
      }
      followCatalog();
    });
  }

  private void followCatalog() {
    Catalog newest = Objects.requireNonNull(catalog);
    newest.manifests().stream()
        .filter(prefetch::claims)
        .findAny()
        .ifPresentOrElse(
            claimed -> prefetch.afterClaim(claimed, this::followCatalog),
            () -> swarms.catalog(newest));
  }

  @Override
  public Download fetch(ChunkId manifest, Fetch how, Predicate<Manifest.Chunk> wanted) {
    return open(manifest, new OpenDownload(site, how, wanted), null);
  }

  /** Fetches what a keeper of these groups keeps: see {@link Manifest#isKeptFor}. */
  public Download fetchKept(ChunkId id, Groups kept) {
    return fetch(
        id,
        Fetch.TABLE,
        chunk -> Objects.requireNonNull(site.manifests.get(id)).isKeptFor(kept, chunk));
  }

  /** Fetches a manifest that one node is known to hold, which the catalog need not name. */
  public Download fetch(
      ChunkId manifest, Fetch how, Predicate<Manifest.Chunk> wanted, Node holder) {
    return open(manifest, new OpenDownload(site, how, wanted), holder);
  }

  @Override
  public Writer write() {
    return write(true);
  }

  @Override
  public Writer writeShare() {
    return write(false);
  }

  private Writer write(boolean whole) {
    return new ManifestWriter(
        site.store,
        whole,
        manifest -> onLoop(() -> swarms.onWritten(manifest)),
        failure -> onLoop(() -> site.disk.failed(failure)));
  }

  /** Starts to fetch a manifest that is still being written. Does not block. */
  public PartialManifests instalments() {
    return new PartialManifests(this, site, _ -> true);
  }

  @Override
  public void retain(String owner, Set<ChunkId> manifests) {
    Set<ChunkId> copy = Set.copyOf(manifests);
    onLoop(() -> swarms.retain(owner, copy));
  }

  /**
   * Serves these to no other node, so that a slow reader cannot keep them on the disk. In place of
   * those named before.
   */
  public void withdraw(Set<ChunkId> manifests) {
    Set<ChunkId> copy = Set.copyOf(manifests);
    onLoop(() -> swarms.withdraw(copy));
  }

  /** The snapshots and deltas on the disk, by manifest. */
  public CompletableFuture<Map<ChunkId, Manifest.Table>> tables() {
    return site.env.offload(site.store::tables);
  }

  /** Lets these go even before it is known what must be kept, in place of those named before. */
  public void letGo(Set<ChunkId> manifests) {
    site.store.letGo(manifests);
  }

  /**
   * Deletes the chunks of those of these that are a table's, once nothing uses them, and keeps
   * their manifests. In place of those named before.
   */
  public void shed(Set<ChunkId> manifests) {
    site.store.shed(manifests);
  }

  /** Names the slices of a relay's subscribers. Of a placed table it keeps no other groups. */
  public void children(Set<Slice> slices) {
    onLoop(() -> swarms.children(slices));
  }

  /** Reports how much later than usual the stream arrives, so that transfers make room for it. */
  public void streamDelay(Duration delay) {
    if (BulkThrottle.isFelt(delay)) {
      onLoop(() -> site.backoff.cut(site.now()));
    }
  }

  public long bytesSent() {
    return sum(this::bytesSent);
  }

  /** The bytes sent to nodes of one role. */
  public long bytesSent(Role to) {
    return site.traffic.sent(to);
  }

  public long bytesReceived() {
    return sum(this::bytesReceived);
  }

  /** The bytes received from nodes of one role. */
  public long bytesReceived(Role from) {
    return site.traffic.received(from);
  }

  /** Whether the disk is known to lack part of this manifest, which it may once have had whole. */
  public boolean isIncomplete(ChunkId manifest) {
    return site.incomplete.containsKey(manifest);
  }

  /** The same for a keeper of these groups: see {@link Manifest#isKeptFor}. */
  public boolean isIncomplete(ChunkId id, Groups kept) {
    Lack lack = site.incomplete.get(id);
    Manifest manifest = site.manifests.get(id);
    return lack != null
        && (manifest == null
            || lack.chunks().isEmpty()
            || lack.chunks().stream()
                .anyMatch(at -> manifest.isKeptFor(kept, manifest.chunks().get(at))));
  }

  /** Whether a manifest is in use, is here, and is not a table's. */
  public boolean isKnownToLackRows(ChunkId id) {
    Manifest manifest = site.manifests.get(id);
    return manifest != null && manifest.table() == null;
  }

  /** Whether the disk is known to have all that this node keeps of a manifest that is in use. */
  public boolean isWhole(ChunkId manifest) {
    return site.whole.contains(manifest);
  }

  /** Opens by name the files of a manifest that is in use, and mends them. Does not block. */
  public void mendFiles(ChunkId manifest) {
    onLoop(() -> swarms.mendFiles(manifest));
  }

  /**
   * Names the relays and subscribers that an origin asks in turn for chunks that no origin has
   * given it for long. Hashes name the chunks, so none of them need be trusted.
   */
  public void lastResorts(Supplier<List<Node>> nodes) {
    onLoop(() -> site.lastResorts = nodes);
  }

  /**
   * Keeps a second copy of this manifest, in place of the last one's, and mends each copy from the
   * other. Tells whether both are whole. One call at a time.
   */
  public CompletableFuture<Boolean> keepTwice(ChunkId manifest) {
    return site.env.offload(
        () -> spare.tend(manifest, () -> onLoop(() -> swarms.onWritten(manifest))));
  }

  /** As {@link #lacks()}, for a keeper of these groups. */
  public Map<ChunkId, Lack> lacks(Groups kept) {
    var lacks = new HashMap<>(lacks());
    lacks.keySet().removeIf(id -> !isIncomplete(id, kept));
    return lacks;
  }

  /** What the disk is known to lack, by manifest. A disk that fails gives no word on that. */
  public Map<ChunkId, Lack> lacks() {
    return site.disk.works() ? Map.copyOf(site.incomplete) : Map.of();
  }

  /** What is wrong with the disk; null if nothing is. */
  public @Nullable String problem() {
    return site.disk.problem();
  }

  /** Closes all connections and fails open downloads. */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      site.env.loop().execute(swarms::close);
    }
  }

  private Download open(ChunkId manifest, OpenDownload download, @Nullable Node holder) {
    if (closed.get()) {
      download.abandon();
    } else {
      site.env
          .loop()
          .execute(
              () -> prefetch.afterClaim(manifest, () -> swarms.fetch(manifest, download, holder)));
    }
    return download;
  }

  private void onLoop(Runnable task) {
    if (!closed.get()) {
      site.env.loop().execute(task);
    }
  }

  private static long sum(ToLongFunction<Role> bytes) {
    return Arrays.stream(Role.values()).mapToLong(bytes).sum();
  }
}
