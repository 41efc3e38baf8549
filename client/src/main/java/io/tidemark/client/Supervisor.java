package io.tidemark.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.client.http.HttpDirectory;
import io.tidemark.core.Health;
import io.tidemark.core.Problem;
import io.tidemark.core.io.Disk;
import io.tidemark.net.FileDisk;
import io.tidemark.replica.Observer;
import io.tidemark.replica.Predecessor;
import io.tidemark.replica.Subscription;
import io.tidemark.replica.Succession;
import io.tidemark.store.SharedTables;
import io.tidemark.stream.Directory;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does for one table of a subscriber what a process supervisor does for a server. After any failure
 * it mends nothing, and starts a new {@link Incarnation} from the disk. The host is shown the
 * failed one's last whole state until the new one has passed it, or needs its memory.
 *
 * <p>Each of its steps can be tried again, as they may meet the same lack of heap or of threads.
 */
final class Supervisor {
  private static final Logger log = LoggerFactory.getLogger(Supervisor.class);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

  /** A life as long as this was no part of a run of failures. */
  private static final Duration LONG_LIFE = Duration.ofMinutes(10);

  /**
   * How long a failed life's workers, or one call to the disk, may hold up a reload. The next life
   * then starts without the disk.
   */
  private static final Duration DISK_PATIENCE = Duration.ofSeconds(15);

  /** How long its own open views may hold up the reload of an agent. */
  private static final Duration VIEW_PATIENCE = Duration.ofSeconds(1);

  private static final Duration LOOKUP_TIME = Duration.ofSeconds(15);
  static final Duration LEAVE_TIME = Duration.ofSeconds(5);

  /** Who hears of the life that is shown. Never called by two threads at once. */
  interface Audience {
    /** For a new life, whose events count only while it is shown. */
    Observer observer(BooleanSupplier shown);

    /** Views stand still, and may show changes that were not told of. */
    void onStopped(Health health);

    /** The state or the reason has changed while views stand still. */
    void onHealth(Health health);

    /** Views show another life's table. */
    void onResumed(Health health);

    void onDropped();
  }

  private final FleetSubscriber.Options host;
  private final HeldTable.Options options;
  private final SharedTransport transports;
  private final Audience audience;
  private volatile DropWatch directory;

  /** From a drop until the next table of that name is ready. */
  private volatile boolean dropped;

  private volatile Incarnation shown;
  private volatile @Nullable Incarnation running;
  private volatile @Nullable Throwable obstacle;
  private volatile boolean closed;

  /** Held to tell of a stopped life, and to show another in its place. */
  private final Object telling = new Object();

  // Under the lock.
  private final List<BooleanSupplier> stuck = new ArrayList<>();
  private Disk folder;
  private @Nullable TimedDisk timed;
  private Duration callPatience = DISK_PATIENCE;
  private @Nullable Incarnation dying;
  private long dyingNanos;
  private boolean leaving;
  private @Nullable Health told;
  private @Nullable Incarnation stopped;
  private @Nullable Predecessor predecessor;
  private long replacedNanos;
  private long handOverNanos;
  private Stall stall;
  private @Nullable CompletableFuture<?> lookup;
  private long startedNanos = System.nanoTime();
  private long nextStartNanos;
  private long pauseNanos;

  // The steps of a drop.
  private @Nullable CompletableFuture<Void> halted;
  private @Nullable Future<?> deleted;

  Supervisor(
      FleetSubscriber.Options host,
      HeldTable.Options options,
      SharedTransport transports,
      Audience audience)
      throws IOException {
    this.host = host;
    this.options = options;
    this.transports = transports;
    this.audience = audience;
    directory = newDirectory();
    folder = new FileDisk(host.directory());
    shown = firstLife(folder, null);
    stall = new Stall(directory::lookup);
    running = shown;
  }

  /** Each table of this name has its own, which no late answer about the last can reach. */
  private DropWatch newDirectory() {
    var origins =
        new HttpDirectory(host.origins(), host.relays(), host.credentials(), options.name());
    return new DropWatch(origins, host.name(), !options.name().isDefault());
  }

  private Incarnation firstLife(Disk disk, @Nullable Status before) throws IOException {
    Observer observer = audience.observer(() -> true);
    return new Incarnation(
        host, options, directory, disk, transports.current(), observer, before, null);
  }

  HeldTable.Options options() {
    return options;
  }

  Directory directory() {
    return directory;
  }

  private Disk disk() {
    stuck.removeIf(BooleanSupplier::getAsBoolean);
    List<BooleanSupplier> writers = List.copyOf(stuck);
    timed = new TimedDisk(folder);
    return new WithheldDisk(timed, () -> writers.stream().allMatch(BooleanSupplier::getAsBoolean));
  }

  /** For tests: the disk of the lives to come. */
  synchronized void useDisk(Disk disk) {
    folder = disk;
  }

  boolean isClosed() {
    return closed;
  }

  boolean isDropped() {
    return dropped && !isReady();
  }

  /** On the supervisors' thread: whether this is the name of a published table or a dropped one. */
  boolean isNameConfirmed() {
    return isDropped() || directory.isPublished() || status().health().state() == Health.State.LIVE;
  }

  /** On the supervisors' thread: whether the origins have this table, but no version of it. */
  boolean awaitsFirstPublish() {
    return directory.awaitsFirstPublish();
  }

  /** The one that reads go to. */
  Incarnation shown() {
    return shown;
  }

  boolean isReady() {
    Incarnation life = shown;
    return life.isReady() || (!life.equals(shown) && isReady());
  }

  Status status() {
    Incarnation life = shown;
    Status status = life.status();
    if (!life.equals(shown)) {
      return status();
    }
    Throwable failure = life.fuse.cause();
    if (isDropped() && !closed) {
      return life.status(health -> health.failed("the table " + options.name() + " was dropped"));
    } else if (failure == null || closed) {
      return status;
    }
    Incarnation next = running;
    Subscription heir = next == null || next.fuse.isBlown() ? null : next.subscription;
    Health coming = heir == null ? null : heir.health();
    Succession succession = heir == null ? null : heir.succession();
    String reason = explain(life, failure, coming, succession);
    boolean foreign = succession != null && succession.awaitsAdoption();
    return life.status(health -> {
      Health.State state = foreign && life.isReady() ? Health.State.CUT_OFF : health.state();
      return (coming == null ? health : health.succeededBy(coming, state)).failed(reason);
    });
  }

  private String explain(
      Incarnation life,
      Throwable failure,
      @Nullable Health coming,
      @Nullable Succession succession) {
    Throwable latest = obstacle;
    return Stream.of(
            "reloading after " + failure,
            life.isReady() ? "" : "it has no table to serve meanwhile",
            latest == null ? "" : "the last try met " + latest,
            succession == null ? "" : succession.obstacle(),
            coming == null ? "" : coming.reason())
        .filter(words -> !words.isEmpty())
        .collect(Collectors.joining("; "));
  }

  /** Takes whatever step is due, and says whether all is well. Never throws. */
  boolean look() {
    try {
      tend(System.nanoTime());
    } catch (Throwable e) {
      obstacle = e;
    }
    try {
      tellOfStopped();
    } catch (Throwable _) {
      // It is told on the next look.
    }
    return !shown.fuse.isBlown();
  }

  /** A life that has stopped tells of nothing itself, though its table ages. */
  private synchronized void tellOfStopped() {
    synchronized (telling) {
      if (!closed && shown.equals(stopped)) {
        Health health = status().health();
        if (told == null
            || told.state() != health.state()
            || !told.reason().equals(health.reason())) {
          audience.onHealth(health);
          told = health;
        }
      }
    }
  }

  private synchronized void tend(long nowNanos) throws IOException {
    Incarnation life = running;
    directory.readersHave(shown.subscription.displacedLog());
    directory.review(shown.health(), nowNanos);
    if (closed) {
      return;
    } else if (life != null && life.fuse.isBlown()) {
      bury(life, nowNanos);
    } else if (directory.isDropped()) {
      drop(life);
    } else if (life == null) {
      startIfDue(nowNanos);
    } else if (!dropped && directory.isNameDropped()) {
      dropped = true;
    } else if (dropped && isReady()) {
      dropped = false;
    } else if (life.hasFoundRoom()) {
      life.fuse.blow(new IOException("the tmpfs had no room for its file"));
    } else if (isStalled(life, nowNanos)) {
      life.fuse.blow(new OutOfMemoryError("the heap ran out, and the subscriber then stood still"));
    } else if (!life.equals(shown) && waitsForHungDisk(nowNanos)) {
      life.fuse.blow(new IOException("a call to the disk has not returned"));
      callPatience = callPatience.multipliedBy(2);
      dying = life;
      dyingNanos = nowNanos - DISK_PATIENCE.toNanos();
    } else if (!life.equals(shown)) {
      replacedNanos = nowNanos;
      life.loop.execute(() -> showIfDue(life));
    } else if (stopped != null) {
      retire(stopped, life, nowNanos);
    }
  }

  /** Halts the table, frees it, deletes its folder, and then waits for another of that name. */
  private void drop(@Nullable Incarnation life) throws IOException {
    if (halted == null) {
      dropped = true;
      shown.hide();
      if (life != null) {
        life.hide();
      }
      halted = life == null ? completedFuture(null) : life.scope.close();
      log.warn("the table {} was dropped: deleting this host's copy", options.name());
    }
    if (life != null && !halted.isDone()) {
      return;
    } else if (deleted == null) {
      Stream.of(life, shown, stopped).filter(Objects::nonNull).forEach(Incarnation::free);
      options.settings().table().releaseShares();
      audience.onDropped();
    }
    if (deleted == null || deleted.state() == Future.State.FAILED) {
      var folders = new TableFolders(disk());
      var deletion =
          new FutureTask<>(() -> {
            SharedFolder share = host.share();
            if (share != null) {
              SharedTables.drop(share.fileOf(options.name()));
            }
            folders.delete(options.name());
            return true;
          });
      Thread.ofPlatform().name("tidemark-tidy").daemon().start(deletion);
      deleted = deletion;
    } else if (deleted.isDone()) {
      startEmpty();
    }
  }

  private void startEmpty() throws IOException {
    DropWatch former = directory;
    directory = newDirectory();
    try {
      shown = firstLife(disk(), shown.status());
    } catch (IOException | RuntimeException | Error e) {
      directory = former;
      throw e;
    }
    running = shown;
    stopped = null;
    predecessor = null;
    halted = null;
    deleted = null;
    if (leaving) {
      var _ = leavingOf(shown).announceLeaving();
    }
  }

  /** The limit doubles each time, so that a disk which is merely slow lets the reload end. */
  private boolean waitsForHungDisk(long nowNanos) {
    return timed != null && timed.hasCallOlderThan(callPatience, nowNanos);
  }

  private void bury(Incarnation life, long nowNanos) {
    if (!life.equals(dying)) {
      dying = life;
      dyingNanos = nowNanos;
    }
    life.halt();
    if (!life.loopsHaveEnded()) {
      return;
    }
    Throwable failure = life.fuse.cause();
    if (life.equals(shown) && !life.equals(stopped)) {
      if (stopped != null) {
        stopped.free();
      }
      obstacle = null;
      callPatience = DISK_PATIENCE;
      predecessor = life.replica.asPredecessor();
      Health health = status().health();

      audience.onStopped(health);
      told = health;
      // A failure that comes from the host says nothing of how the next life will do.
      if (failure instanceof OutOfMemoryError || nowNanos - startedNanos > LONG_LIFE.toNanos()) {
        pauseNanos = 0;
      }
      stopped = life;
    }
    BooleanSupplier ended = life.endOfWorkers();
    if (ended.getAsBoolean() || nowNanos - dyingNanos > DISK_PATIENCE.toNanos()) {
      stuck.add(ended);
      if (!life.equals(shown)) {
        obstacle = failure;
        life.free();
      }
      log.error("stopped by a failure in one of its threads; it will reload", failure);
      pause();
      dying = null;
      running = null;
    }
  }

  private void pause() {
    pauseNanos = Math.clamp(2 * pauseNanos, FIRST_PAUSE.toNanos(), LONGEST_PAUSE.toNanos());
    nextStartNanos = System.nanoTime() + pauseNanos;
  }

  private void startIfDue(long nowNanos) throws IOException {
    Incarnation former = shown;
    // With no source in reach a new life could be no fresher, and may cost the table that is left.
    if (nowNanos - nextStartNanos < 0 || (former.isReady() && !sourceAnswers(nowNanos))) {
      return;
    }
    stall = new Stall(directory::lookup);
    startedNanos = nowNanos;
    Runnable makeRoom = host.share() == null ? former::free : null;
    Status before = former.status();
    SharedFolder share = host.share();
    if (share != null) {
      handOverNanos = former.handedOver() == null ? nowNanos : handOverNanos;
      boolean patient = former.isReady() && nowNanos - handOverNanos < VIEW_PATIENCE.toNanos();
      if (!former.handOver(share.fileOf(options.name()), patient)) {
        return;
      }
    }
    long formerBytes = former.table.memoryBytes();
    try {
      SharedTransport.Generation generation = transports.current();
      var born = new AtomicReference<Incarnation>();
      Observer observer = audience.observer(() -> shown.equals(born.get()));
      var life =
          new Incarnation(
              host, options, directory, disk(), generation, observer, before, predecessor);
      born.set(life);
      running = life;
      life.table.shareCap(formerBytes, makeRoom);
      life.subscription.report(() -> status().health());
      if (leaving) {
        var _ = leavingOf(life).announceLeaving();
      }
    } finally {
      if (running == null) {
        pause();
      }
    }
  }

  private boolean sourceAnswers(long nowNanos) {
    CompletableFuture<?> asked = lookup;
    if (asked == null) {
      lookup = directory.lookup();
      startedNanos = nowNanos;
      return false;
    }
    if (asked.state() == Future.State.RUNNING && nowNanos - startedNanos < LOOKUP_TIME.toNanos()) {
      return false;
    }
    lookup = null;
    if (asked.state() == Future.State.FAILED) {
      obstacle = asked.exceptionNow();
      nextStartNanos = nowNanos + TimeUnit.SECONDS.toNanos(1);
    }
    return asked.state() == Future.State.SUCCESS;
  }

  /** On the life's loop, between two of its events. Reads never go back. */
  private void showIfDue(Incarnation life) {
    Succession succession = life.subscription.succession();
    if (closed
        || life.equals(shown)
        || (succession != null && !succession.isDue())
        || !life.isReady()) {
      return;
    }
    Health health = life.status().health();
    synchronized (telling) {
      shown = life;
      audience.onResumed(health);
    }
    log.info("reloaded, and serving again from position {}", health.position());
  }

  /** Views of a replaced table have their lifetime, and its scans as long as memory allows. */
  private void retire(Incarnation replaced, Incarnation heir, long nowNanos) {
    boolean viewed = replaced.withdraw();
    long lifetime = TimeUnit.NANOSECONDS.convert(options.settings().table().viewLifetime());
    if ((!viewed || nowNanos - replacedNanos > lifetime) && !replaced.isScanned()) {
      replaced.free();
      heir.table.shareCap(0, null);
      stopped = null;
    }
  }

  /** Leaves the fleet's count for good, but goes on serving. */
  synchronized CompletableFuture<Void> announceLeaving() {
    leaving = true;
    Incarnation life = working();
    return life == null ? completedFuture(null) : leavingOf(life).announceLeaving();
  }

  private Subscription leavingOf(Incarnation life) {
    List<Problem> left = leftBehind();
    if (!left.isEmpty()) {
      life.subscription.report(() -> status().health().with(left));
    }
    return life.subscription;
  }

  /** What its last reports add. An agent's file outlives it, so the origins keep it listed. */
  List<Problem> leftBehind() {
    SharedFolder share = host.share();
    return share == null || !Files.exists(share.fileOf(options.name()))
        ? List.of()
        : Problem.Kind.STILL_READ.of(
            "the agent was stopped, and its readers have a frozen table: start it, or run `tidemark forget` if the host is gone");
  }

  private @Nullable Incarnation working() {
    Incarnation life = running;
    return life == null || life.fuse.isBlown() || halted != null ? null : life;
  }

  /** Whether a reload has left it with no parent to report to. */
  synchronized boolean isUnheard() {
    Incarnation life = working();
    return !isDropped()
        && (life == null || (!life.equals(shown) && life.replica.upstream() == null));
  }

  /** The first step of closing: it is no longer ready, and starts no other life. */
  synchronized void stop() {
    dropped = isDropped();
    closed = true;
    shown.hide();
  }

  /** The second: it leaves the fleet if it can. */
  synchronized CompletableFuture<Void> leave() {
    Incarnation life = working();
    return life == null ? completedFuture(null) : leavingOf(life).leave();
  }

  /** The last, once the transport is closed: frees the tables that could not free themselves. */
  synchronized void free() {
    for (Incarnation each : new Incarnation[] {running, stopped}) {
      if (each != null && !each.equals(working()) && each.loopsHaveEnded()) {
        each.free();
      }
    }
  }

  private boolean isStalled(Incarnation life, long nowNanos) {
    if (life.loop.logRoom().isUsedByOthers(life.transport.streamEnv().clock().nanos())) {
      stall.excuse(nowNanos);
    }
    return stall.isStalled(nowNanos, life::status);
  }
}
