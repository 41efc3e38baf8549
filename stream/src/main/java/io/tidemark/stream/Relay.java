package io.tidemark.stream;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Problem;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.stream.history.History;
import io.tidemark.stream.history.HistoryServer;
import io.tidemark.stream.history.Refill;
import io.tidemark.stream.history.Sealer;
import io.tidemark.stream.log.BatchLog;
import io.tidemark.stream.log.Live;
import io.tidemark.stream.tree.Children;
import io.tidemark.stream.tree.RelayOffer;
import io.tidemark.stream.tree.Uplink;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the stream and serves it to children. It is live as soon as it has a parent, and fills in
 * behind that the log that newcomers need. It starts when it is made. Safe on any thread.
 */
public final class Relay {
  private static final Duration TEND_EVERY = Duration.ofSeconds(1);
  private static final Duration DRAIN_STEP = Duration.ofMillis(100);
  private static final int DRAIN_STEPS = 30;
  private static final long BEHIND_MILLIS = 5000;

  private final Env env;
  private final Bulk bulk;
  private final StreamSettings settings;
  private final Uplink uplink;
  private final Live live;
  private final Children children;
  private final HistoryServer historyServer;
  private final Refill refill;
  private final Sealer sealer;
  private final RelayOffer offer;
  private volatile Supplier<List<Relay>> siblings = () -> List.of(this);
  private volatile long logBytes;
  private volatile boolean rooted;

  /** The catalog from which {@link #offered} was made. */
  private @Nullable Catalog offeredFor;

  private @Nullable Catalog offered;

  /** Takes over the disk folder, and passes every catalog on to the bulk plane. */
  public Relay(
      Env env, Bulk bulk, Disk disk, Node self, Directory directory, StreamSettings settings) {
    this.env = env;
    this.bulk = bulk;
    this.settings = settings;
    uplink = new Uplink(env, disk, self, directory, bulk, settings);
    live = uplink.live();
    History history = uplink.history();
    children = new Children(env, self, live, uplink::isRooted, uplink::pass, settings);
    sealer = new Sealer(env, live, history, bulk, settings);
    historyServer = new HistoryServer(env, live, history, sealer, history::shardDigests, settings);
    refill = new Refill(env, live, uplink.log(), history, settings);
    offer = new RelayOffer(env, disk, self, bulk);
    env.loop().execute(this::start);
  }

  /** Shares the disk's allowance among these, itself included. Each is sure of an equal part. */
  public void shareDiskWith(Supplier<List<Relay>> tables) {
    siblings = tables;
  }

  private long diskShare() {
    List<Relay> others = siblings.get().stream().filter(other -> !other.equals(this)).toList();
    long taken = others.stream().mapToLong(other -> other.logBytes).sum();
    return Math.max(settings.diskBytes() / (others.size() + 1), settings.diskBytes() - taken);
  }

  public @Nullable Catalog catalog() {
    return live.catalog();
  }

  /** The catalog for a node that no origin answers. */
  public @Nullable Catalog catalogForNewcomers() {
    Catalog catalog = live.catalog();
    return catalog == null || rooted ? catalog : offer.of(catalog);
  }

  /** Whether it has a way to the origins, or else holds all that a newcomer needs. */
  public boolean canServe() {
    Catalog catalog = live.catalog();
    return catalog != null && (rooted || (offer.hasTable(catalog) && !lacksLog()));
  }

  private boolean lacksLog() {
    Catalog catalog = live.catalog();
    if (catalog == null) {
      return true;
    }
    long needed = neededAfter(offer.of(catalog));
    return live.head() < needed || uplink.log().held().firstGap(needed, live.head()) != null;
  }

  @SuppressWarnings("ReferenceEquality") // It runs for every frame.
  private @Nullable Catalog catalogForChildren() {
    Catalog catalog = live.catalog();
    return !rooted && catalog == offeredFor ? offered : catalog;
  }

  private void reviewOffer(Catalog catalog) {
    offer.review(catalog);
    Catalog next = offer.of(catalog);
    if (next.hasSourcesOf(catalog)) {
      offered = catalog;
    } else if (!next.equals(offered)) {
      offered = next;
    }
    offeredFor = catalog;
  }

  public long position() {
    return live.head();
  }

  /** How many children it is the primary of. */
  public int children() {
    return children.following();
  }

  /** The name of its primary; null when cut off. */
  public @Nullable String upstream() {
    return uplink.upstream();
  }

  public Health health() {
    Catalog catalog = live.catalog();
    long tickNanos = live.newestTickNanos();
    long staleMillis =
        tickNanos == Live.NEVER
            ? Health.NONE
            : Math.ceilDiv(env.clock().nanos() - tickNanos, 999_000);
    Health.State state = Health.State.LIVE;
    String reason = "";
    if (catalog == null) {
      state = Health.State.LOADING;
      reason = "it has no catalog yet";
    } else if (upstream() == null) {
      state = Health.State.CUT_OFF;
      reason = "no parent answers";
    } else if (staleMillis == Health.NONE || staleMillis > BEHIND_MILLIS) {
      state = Health.State.BEHIND;
      reason = "no recent tick has come from the origins";
    }

    return new Health(
            state,
            catalog == null ? null : catalog.logId(),
            Health.NONE,
            live.head(),
            staleMillis,
            Health.NONE,
            false,
            Health.NONE,
            Health.NONE,
            reason,
            Health.NONE)
        .with(uplink.problems())
        .with(Problem.Kind.DISK.of(bulk.problem()));
  }

  /**
   * Leaves the tree, waits a few seconds at most for its children to move, then closes. Completes
   * once the log is written out.
   */
  public CompletableFuture<Void> leave() {
    return LocalFeed.onLoop(
        env,
        () -> {
          children.drain();
          return uplink
              .announceLeaving()
              .thenCompose(_ -> drained(DRAIN_STEPS))
              .thenCompose(_ -> stop());
        });
  }

  private void start() {
    uplink.report(this::health);
    uplink.feed(children);
    uplink.refillWhile(() -> uplink.log().problem() == null && lacksLog());
    offer.start();
    children.offer(this::catalogForChildren);
    live.listen(() -> {
      rooted = rooted || uplink.isRooted();
      children.wake();
    });
    children.listen();
    historyServer.listen();
    uplink.startEvenWithoutDisk();
    env.every(TEND_EVERY, this::tendLog);
  }

  private CompletableFuture<Void> stop() {
    children.drain();
    children.dropAll();
    historyServer.close();
    return uplink.close();
  }

  private CompletableFuture<Void> drained(int stepsLeft) {
    if (stepsLeft == 0 || children.following() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    return env.after(DRAIN_STEP).thenCompose(_ -> drained(stepsLeft - 1));
  }

  /** Where the log begins that a newcomer would replay. */
  private long neededAfter(Catalog catalog) {
    return Math.max(
        catalog.logAfter(),
        catalog.versions().stream()
            .filter(version -> version.number() >= catalog.live())
            .map(Catalog.Version::chain)
            .filter(Objects::nonNull)
            .mapToLong(chain -> chain.snapshot().position())
            .min()
            .orElse(live.head()));
  }

  /** Keeps what a newcomer would replay, whatever its size, and older log while there is room. */
  private void tendLog() {
    Catalog newest = live.catalog();
    if (newest == null || uplink.isClosed()) {
      return;
    }
    rooted = uplink.isRooted();
    if (!newest.nodes(Role.TABLE_SERVER).isEmpty()) {
      bulk.children(children.slices());
    }
    reviewOffer(newest);
    Catalog catalog = Objects.requireNonNull(offered);
    long needed = neededAfter(catalog);
    sealer.trim();
    BatchLog log = uplink.log();
    if (log.isStalled() || !offer.isLoaded()) {
      return;
    }
    logBytes = log.bytes();
    // Most tables are far below any share, and need not look at the others.
    long least = settings.diskBytes() / TableName.MAX_TABLES;
    long room = log.problem() != null ? 0 : logBytes <= least ? least : diskShare();
    if (log.held().after() < catalog.logAfter() || log.bytes() > room) {
      log.trim(catalog.logAfter(), needed, room);
    }
    if (upstream() != null) {
      refill.mend(needed);
    }
  }
}
