package io.tidemark.stream;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Tick;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.stream.history.History;
import io.tidemark.stream.history.HistoryServer;
import io.tidemark.stream.history.LostLog;
import io.tidemark.stream.history.OldLogCopy;
import io.tidemark.stream.history.Refill;
import io.tidemark.stream.log.BatchLog;
import io.tidemark.stream.log.BlockingReader;
import io.tidemark.stream.log.Live;
import io.tidemark.stream.tree.Children;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An origin's durable, gapless log, and the root of the stream. Gaps and damage are filled from the
 * other origins. The methods that it adds to {@link Feed} are safe on any thread, as is {@link
 * #upstream}, and their futures complete on the loop.
 */
public final class OriginFeed extends LocalFeed {
  private static final Duration MEND_EVERY = Duration.ofSeconds(1);
  private static final Duration SCRUB_EVERY = Duration.ofSeconds(10);

  private final Env env;
  private final Node self;
  private final Bulk bulk;
  private final Live live;
  private final BatchLog log;
  private final History history;
  private final Refill refill;
  private final OldLogCopy oldLog;
  private final Children children;
  private final HistoryServer historyServer;

  private volatile ReportListener reports = _ -> {};
  private volatile LongFunction<CompletableFuture<Optional<ShardDigests>>> shardDigests =
      _ -> CompletableFuture.completedFuture(Optional.empty());
  private volatile boolean serving;

  // On the loop.
  private List<Node> peers = List.of();
  private long droppedThrough;
  private long appendedAfter = Long.MAX_VALUE;
  private long appendedThrough;
  private boolean closed;

  /** Takes over the disk folder and opens the log in it, which blocks. */
  public OriginFeed(Env env, Disk disk, Node self, Bulk bulk, StreamSettings settings)
      throws IOException {
    this.env = env;
    this.self = self;
    this.bulk = bulk;
    live = new Live(settings.newWindow(env.clock(), Role.ORIGIN));
    log = new BatchLog(env, disk, settings, true);
    log.become("saved", true);
    log.lastBlocking();
    history = new History(env, Role.ORIGIN, live, log, bulk, this::otherOrigins, settings);
    refill = new Refill(env, live, log, history, settings);
    oldLog = new OldLogCopy(log, history, refill, settings);
    children = new Children(env, self, live, () -> serving, new Forwarder(), settings);
    historyServer = new HistoryServer(env, live, history, null, this::ownShardDigests, settings);
    historyServer.keepWithin(children.spareLink());
    env.loop().execute(this::start);
  }

  /**
   * Takes every batch that Raft applies, in order. One that is replayed is compared with the disk.
   */
  public void append(Batch batch) {
    log.add(List.of(batch));
    env.loop().stir();
    env.loop()
        .execute(() -> {
          appendedAfter = Math.min(appendedAfter, batch.after());
          appendedThrough = Math.max(appendedThrough, batch.through());
          advanceTo(batch.after(), batch.chainBefore());
          if (batch.after() == live.head()) {
            live.window().append(batch);
            live.changed();
          }
        });
  }

  /** Takes one of this origin's own ticks, once it is applied. */
  public void tick(Tick tick) {
    env.loop()
        .execute(() -> {
          advanceTo(tick.position(), tick.chain());
          live.tick(tick);
          live.changed();
        });
  }

  public void agreed(StateDigest digest) {
    env.loop()
        .execute(() -> {
          live.agreed(digest);
          live.changed();
        });
  }

  /** Sends a catalog down the tree, and on to the bulk plane. */
  public void catalog(Catalog catalog) {
    env.loop()
        .execute(() -> {
          if (!catalog.equals(live.catalog())) {
            live.catalog(catalog);
            bulk.catalog(catalog);
            env.loop().stir();
            live.changed();
          }
        });
  }

  /** Children are refused until the origin has caught up. */
  public void serving(boolean caughtUp) {
    serving = caughtUp;
    env.loop().stir();
  }

  /** Completes once all that was appended is durable; fails if the disk does. */
  public CompletableFuture<Void> sync() {
    return onLoop(env, () -> store(appendedAfter, appendedThrough));
  }

  /**
   * Copies what the disk lacks of this range from these origins, and syncs. Whatever does not lead
   * to this chain at its end counts as lacking. Fails when it gets stuck.
   */
  public CompletableFuture<Void> fill(long after, long through, long chain, List<Node> from) {
    return fill(after, after, through, chain, from);
  }

  /** The same, but what precedes {@code neededAfter} may follow once it serves. */
  public CompletableFuture<Void> fill(
      long after, long neededAfter, long through, long chain, List<Node> from) {
    return onLoop(
        env,
        () -> {
          peers = List.copyOf(from);
          return log.expect(through, chain)
              .thenCompose(_ -> store(oldLog.defer(after, Math.min(neededAfter, through)), through))
              .thenCompose(_ ->
                  after >= through || through <= live.head()
                      ? CompletableFuture.completedFuture(null)
                      : history
                          .readHeld(through - 1, through)
                          .thenAccept(last -> {
                            last.forEach(batch -> advanceTo(batch.through(), batch.chain()));
                            live.changed();
                          }));
        });
  }

  /** From now on asks these origins for what it lacks. */
  public void peers(List<Node> others) {
    env.loop().execute(() -> peers = List.copyOf(others));
  }

  /** Deletes the segments that end by this position. */
  public void dropThrough(long position) {
    env.loop()
        .execute(() -> {
          droppedThrough = Math.max(droppedThrough, position);
          log.trim(position, position, 0);
        });
  }

  /** It has no log at or before this position. What it has yet to copy, it reads from its peers. */
  public long after() {
    return oldLog.through() > 0 ? Math.min(oldLog.after(), log.held().after()) : log.held().after();
  }

  /** Through where it has yet to copy the retained log; 0 if it has it all. */
  public long copyingThrough() {
    return oldLog.through();
  }

  /** The disk holds nothing past this position. */
  public long through() {
    return log.held().through();
  }

  /** The size of the log on disk. */
  public long bytes() {
    return log.bytes();
  }

  /**
   * The position before the first batch that was saved at or after this time. Blocks.
   *
   * @throws UncheckedIOException if the disk fails
   */
  public long positionAt(long wallMillis) {
    try {
      return log.positionAt(wallMillis);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The batches from the one that contains {@code after + 1} to the one that contains {@code
   * through}. The iterator blocks, and throws {@link UncheckedIOException} if no origin has the
   * next one.
   */
  public Iterator<Batch> batches(long after, long through) {
    return new BlockingReader(
        log, position -> onLoop(env, () -> history.read(position, through)), after, through);
  }

  /** Takes the queue that Raft's messages meet, before which subscribers give way. */
  public void raftDelay(Duration delay) {
    load().onRaftDelay(delay, env.clock().nanos());
  }

  /** What the subscribers of all tables cost this origin. */
  public OriginLoad load() {
    return children.load();
  }

  /** How many children it is the primary of. */
  public int children() {
    return children.following();
  }

  /** The shortest time between frames that its children ask for; 0 if none asks for less. */
  public int askedMillis() {
    return children.askedMillis();
  }

  /** How many subscribers wait for it to have room for them. */
  public int waitingChildren() {
    return children.waiting();
  }

  /** What is wrong with the disk; null if nothing is. */
  public @Nullable String problem() {
    return log.problem();
  }

  /** A gap that could not be filled, because the peers have it too; null if there is none. */
  public @Nullable LostLog lost() {
    return refill.lost();
  }

  /** Sets who gets the reports that reach this origin. It is called on the loop. */
  public void onReports(ReportListener listener) {
    reports = listener;
  }

  private final class Forwarder implements ReportListener {
    @Override
    public void onReports(List<Report> fromBelow) {
      reports.onReports(fromBelow);
    }

    @Override
    public void onHeartbeats(List<Heartbeat> beats) {
      reports.onHeartbeats(beats);
    }

    @Override
    public long basesMissed() {
      return reports.basesMissed();
    }
  }

  /** Sets who gives a version's shard digests, if it can. It is called on the loop. */
  public void onShardDigests(LongFunction<CompletableFuture<Optional<ShardDigests>>> source) {
    shardDigests = source;
  }

  @Override
  public String upstream() {
    return self.name();
  }

  /** Completes once the log is durable and closed. */
  public CompletableFuture<Void> close() {
    return onLoop(
        env,
        () -> {
          closed = true;
          children.drain();
          children.dropAll();
          historyServer.close();
          history.forget();
          return log.close();
        });
  }

  @Override
  Live live() {
    return live;
  }

  @Override
  History history() {
    return history;
  }

  private CompletableFuture<ShardDigests> ownShardDigests(long version) {
    return shardDigests
        .apply(version)
        .exceptionally(_ -> Optional.empty())
        .thenComposeAsync(
            digests ->
                digests.isPresent()
                    ? CompletableFuture.completedFuture(digests.get())
                    : CompletableFuture.failedFuture(
                        new IOException("version " + version + " is not loaded at " + self.name())),
            env.loop());
  }

  private void start() {
    live.listen(children::wake);
    children.listen();
    historyServer.listen();
    env.every(
        MEND_EVERY,
        () -> {
          if (serving && !closed && live.catalog() != null) {
            oldLog.resume(droppedThrough);
            refill.mend(Math.max(droppedThrough, oldLog.through()));
          }
        });
    env.every(
        SCRUB_EVERY,
        () -> {
          if (!closed && !log.isStalled()) {
            log.scrubNext();
          }
        });
  }

  /** Raft skips ahead when it restores or installs a snapshot. */
  private void advanceTo(long position, long chain) {
    if (position > live.head()) {
      live.window().jump(position, chain);
    }
  }

  private CompletableFuture<Void> store(long after, long through) {
    return log.flush()
        .thenCompose(_ -> refill.fill(Math.max(after, droppedThrough), through))
        .thenCompose(_ -> log.sync());
  }

  private List<Node> otherOrigins() {
    Catalog catalog = live.catalog();
    List<Node> known = catalog == null ? List.of() : catalog.nodes(Role.ORIGIN);
    return closed
        ? List.of()
        : (peers.isEmpty() ? known : peers)
            .stream().filter(node -> !node.name().equals(self.name())).toList();
  }
}
