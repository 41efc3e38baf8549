package io.tidemark.bulk;

import io.tidemark.core.Groups;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What all swarms of one node share. */
final class SwarmHost {
  private static final int MAX_BANS = 1024;

  final Env env;
  final Node self;
  final BulkSettings settings;
  final ChunkStore store;
  final DiskHealth disk;
  final Traffic traffic = new Traffic();
  final BulkThrottle backoff = new BulkThrottle();
  final DownloadLimits intake;
  final Uploader uploader;
  final ChildAdmission admission;

  /** The manifests of which the disk is known to lack something. Safe on any thread. */
  final Map<ChunkId, Lack> incomplete = new ConcurrentHashMap<>();

  /** Those in use that are here. Safe on any thread. */
  final Map<ChunkId, Manifest> manifests = new ConcurrentHashMap<>();

  /** The manifests in use that the disk has all that is {@link #kept} of. Read on any thread. */
  final Set<ChunkId> whole = ConcurrentHashMap.newKeySet();

  /** See {@link Bulk#lastResorts}. */
  Supplier<List<Node>> lastResorts = List::of;

  private final Map<String, Long> bannedUntil = new LinkedHashMap<>();
  private final Runnable step;
  private List<Node> tree = List.of();
  private boolean placed;
  private Set<Slice> childSlices = Set.of();
  private Groups kept;
  private long awakeNanos;
  private boolean woken;
  private boolean closed;

  SwarmHost(
      Env env, ChunkStore store, Node self, BulkSettings settings, Runnable step, Runnable onDisk) {
    this.env = env;
    this.store = store;
    this.self = self;
    this.settings = settings;
    this.step = step;
    this.kept = self.slice().groups();
    this.disk = new DiskHealth(this, onDisk);
    this.intake = new DownloadLimits(env.clock(), settings, backoff);
    this.uploader = new Uploader(this);
    this.admission = new ChildAdmission(this);
  }

  long now() {
    return env.clock().nanos();
  }

  /**
   * A clock for judging others. It runs only while a swarm is active, and hardly at all while this
   * node stands still.
   */
  long awakeNanos() {
    return awakeNanos;
  }

  void wasAwake(long nanos) {
    awakeNanos += nanos;
  }

  /** The origins and relays of the newest catalog. */
  List<Node> tree() {
    return tree;
  }

  void tree(List<Node> nodes) {
    tree = nodes;
    placed = nodes.stream().anyMatch(node -> node.role() == Role.TABLE_SERVER);
    children(childSlices);
  }

  /** Whether table servers have the table's chunks, and the origins none. */
  boolean isPlaced() {
    return placed;
  }

  /** Takes the slices of a relay's subscribers. */
  void children(Set<Slice> slices) {
    childSlices = slices;
    kept =
        placed && self.role() == Role.RELAY
            ? slices.stream()
                .filter(slice -> ManifestSources.keeps(self, slice, tree))
                .map(Slice::groups)
                .reduce(Groups.NONE, Groups::or)
            : self.slice().groups();
  }

  /** The groups whose chunks a relay or a subscriber fetches before anyone asks for them. */
  Groups kept() {
    return kept;
  }

  /** Has the swarms look for work once the events at hand are dealt with. */
  void wake() {
    if (!woken) {
      woken = true;
      env.loop()
          .execute(() -> {
            woken = false;
            unlessClosed(step);
          });
    }
  }

  void later(Duration delay, Runnable task) {
    env.loop().schedule(delay, () -> unlessClosed(task));
  }

  void routinely(Duration usually, Duration whenIdle, Runnable task) {
    env.loop().routinely(usually, whenIdle, () -> unlessClosed(task));
  }

  /** Like {@link Env#offload}, but a bug in a callback reaches the loop instead of a future. */
  <T> void offload(Callable<T> work, Consumer<T> then, Consumer<Exception> failed) {
    env.workers()
        .execute(() -> {
          Runnable next;
          try {
            T value = work.call();
            next = () -> then.accept(value);
          } catch (Exception e) {
            next = () -> failed.accept(e);
          } catch (OutOfMemoryError e) {
            next = () -> failed.accept(new IOException("out of memory", e));
          }
          Runnable outcome = next;
          env.loop().execute(() -> unlessClosed(outcome));
        });
  }

  void ban(Node node, Duration time) {
    bannedUntil.put(banKey(node), now() + time.toNanos());
    if (bannedUntil.size() > MAX_BANS) {
      bannedUntil.remove(bannedUntil.keySet().iterator().next());
    }
  }

  boolean isBanned(Node node) {
    return bannedUntil.getOrDefault(banKey(node), 0L) > now();
  }

  /** Shared credentials vouch for no name, so a subscriber can take a relay's name. */
  private static String banKey(Node node) {
    return node.role().word() + " " + node.name();
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
  }

  private void unlessClosed(Runnable task) {
    if (!closed) {
      task.run();
    }
  }
}
