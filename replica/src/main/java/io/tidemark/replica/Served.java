package io.tidemark.replica;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Change;
import io.tidemark.core.CursorMove;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Tick;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.fleet.HeldState;
import io.tidemark.core.io.Env;
import io.tidemark.core.source.Cursors;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.ResumePoint;
import io.tidemark.store.Scan;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableFullException;
import io.tidemark.stream.Feed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that reads see, and its way along the log: batches applied and ticks accepted. */
final class Served {
  /** About a millisecond of applying, after which other work gets its turn on the loop. */
  private static final int SLICE_CHANGES = 1000;

  /** The bookmark is written anew this often, so that it holds nothing stale for long. */
  private static final Duration MARK_EVERY = Duration.ofSeconds(10);

  /**
   * A table that is late takes larger steps, which share out better and write hot rows less often.
   */
  private static final int LATE_SLICE_CHANGES = 4000;

  private static final long LATE_NANOS = Duration.ofMillis(30).toNanos();
  private static final long NO_PERIOD = Long.MIN_VALUE;

  /** Why the log cannot be followed. */
  enum Block {
    NONE,
    /** The origins have this log's id but not the history that was applied here. */
    FORKED,
    MEMORY_FULL
  }

  private final Env env;
  private final Feed feed;
  private final Table table;
  private final @Nullable ResumePoint bookmark;
  private final @Nullable CursorMargin margin;
  private final LogReader reader;
  private final Freshness freshness;
  private final CursorTracker cursors;
  private final Runnable wake;
  private final Costs costs = new Costs();
  private final Trail trail = new Trail();
  private LogTime time = new LogTime();

  private final boolean goesByCatalog;

  private @Nullable UUID logId;
  private EpochHistory commit = EpochHistory.NONE;

  /** That of lost log on this disk, which a gap keeps the table from reaching. */
  private EpochHistory stranded = EpochHistory.NONE;

  /** The step to a version that was served before a restart, and that cannot be taken again. */
  private @Nullable Step unreachable;

  /** The last catalog that was asked whether it has lost the version, and its answer. */
  private @Nullable Catalog judgedBy;

  private boolean versionLost;

  /** That of the last tick that was accepted; 0 if it had none. */
  private long tickEpoch;

  private volatile long aheadNanos = Table.UNKNOWN;
  private long switchedAtNanos;
  private long chain;
  private long markPeriod = NO_PERIOD;
  private Block block = Block.NONE;
  private long holdAt = Long.MAX_VALUE;
  private long unconfirmedThrough = -1;
  private long appliedBytes;
  private long appliedChanges;
  private long ownChanges;
  private long backlogSinceNanos = Long.MAX_VALUE;
  private boolean noting;

  // Of the run that is being applied.
  private long applyingThrough = -1;
  private long applyingChain;

  // Of the cursors in the bookmark.
  private long markedEpoch;
  private long markedAtNanos;

  Served(Env env, Feed feed, Table table, boolean goesByCatalog, Runnable wake) {
    this.goesByCatalog = goesByCatalog;
    this.env = env;
    this.feed = feed;
    this.table = table;
    this.bookmark = table.bookmark();
    this.margin = bookmark == null ? null : new CursorMargin(bookmark);
    this.freshness = new Freshness(table);
    this.reader = new LogReader(env, feed, wake);
    this.cursors = new CursorTracker(new LogReader(env, feed, wake));
    this.wake = wake;
  }

  /** Comes just before each switch, with what {@link #switched} and the cursors will be told. */
  void switching(long newChain, Resumption state) {
    if (bookmark != null) {
      bookmark.beforeSwitching(newChain, state.encode());
      Objects.requireNonNull(margin).forget();
      markedEpoch = 0;
    }
  }

  /** Goes on from the state of a shared table that was taken over. */
  void resume() {
    ResumePoint left = Objects.requireNonNull(bookmark);
    Resumption state = Resumption.decode(left.note());
    switched(state.logId(), left.chain(), true, state.commit());
    tickEpoch = left.tickEpoch();
    cursors.loaded(state.cursors(), false, table.position());
    cursors.replay(
        Objects.requireNonNull(margin).between(cursors.position(), table.position(), chain));
    restored();
  }

  /** Keeps the bookmark's cursors recent, and above all in the epoch of the last change. */
  private void mark() {
    if (margin == null || logId == null) {
      return;
    }
    long now = env.clock().nanos();
    long epoch = cursors.history().head().epoch();
    boolean caughtUp = hasLevelCursors() && !margin.reaches(table.position());
    if (caughtUp || epoch != markedEpoch || now - markedAtNanos > MARK_EVERY.toNanos()) {
      markedEpoch = epoch;
      markedAtNanos = now;
      margin.restart(resumption(), 0);
    }
  }

  private Resumption resumption() {
    return new Resumption(Objects.requireNonNull(logId), commit, cursors.cursors());
  }

  /** Whether the cursors need no more of the log that the table has applied. */
  boolean hasLevelCursors() {
    return cursors.position() >= table.position();
  }

  /** Whether they are still being carried on by the log on this node's own disk. */
  boolean cursorsReadOwnLog() {
    return onOfferedLog()
        && !hasLevelCursors()
        && !cursors.isStuck()
        && feed.restoredHead() > cursors.position()
        && feed.heldThrough(cursors.position()) > cursors.position();
  }

  /** Starts again from the state that the table has just switched to. */
  void switched(UUID newLogId, long newChain, boolean sameHistory, EpochHistory newCommit) {
    logId = newLogId;
    chain = newChain;
    markPeriod = NO_PERIOD;
    block = Block.NONE;
    commit = newCommit;
    judgedBy = null;
    holdAt = Long.MAX_VALUE;
    if (!sameHistory) {
      freshness.forget();
      unconfirmedThrough = -1;
      stranded = EpochHistory.NONE;
      unreachable = null;
      time = new LogTime();
    }
    switchedAtNanos = env.clock().nanos();
    trail.clear();
    trail.add(
        new Trail.Point(
            table.version(),
            table.position(),
            chain,
            table.digest(),
            switchedAtNanos,
            forVotes(table::groupDigests)));
  }

  /**
   * Applies one slice of the batches at hand, and returns their changes. Wakes the replica if more
   * may be left.
   *
   * @param afterEach run each time that reads show more
   */
  List<Change> follow(Runnable afterEach) {
    return follow(Long.MAX_VALUE, afterEach);
  }

  /** The same, but not past the batch that reaches this position. */
  List<Change> follow(long through, Runnable afterEach) {
    var applied = new ArrayList<Change>();
    keepOfferedTime();
    if (!onOfferedLog()) {
      return applied;
    }
    if (unconfirmedThrough >= 0 && unconfirmedThrough < feed.restoredHead()) {
      // A gap may have been filled.
      unconfirmedThrough = Math.min(feed.restoredHead(), feed.heldThrough(unconfirmedThrough));
    }
    if ((!lost() || replayingOwnLog() || cursorsReadOwnLog())
        && cursors.catchUp(
            table.position(), chain, Objects.requireNonNull(feed.catalog()).logAfter())) {
      env.loop().schedule(Duration.ZERO, wake);
    }
    forgetAbandonedTick();
    keepTime();
    boolean backlog = feed.head() - table.position() > 2 * SLICE_CHANGES;
    backlogSinceNanos = backlog ? Math.min(backlogSinceNanos, env.clock().nanos()) : Long.MAX_VALUE;
    int sliceChanges = isLate() ? LATE_SLICE_CHANGES : SLICE_CHANGES;
    long ranBefore = backlog ? env.clock().threadNanos() : 0;
    long from = table.position();
    var limit = new UnpackLimit(sliceChanges);
    while (table.position() < end(through)) {
      if (limit.full()) {
        env.loop().schedule(Duration.ZERO, wake);
        break;
      }
      List<Batch> run = nextRun(limit, through);
      if (backlog) {
        reader.unpackAhead(sliceChanges, table.groups());
      }
      if (run.isEmpty() || !apply(run, applied, afterEach)) {
        break;
      }
    }
    reader.turn().release();
    if (backlog) {
      costs.replayed(applied.size(), env.clock().threadNanos() - ranBefore);
    }
    if (reader.foundInsideBatch(table.position())) {
      block = Block.FORKED;
    }
    mark();
    acceptTick();
    if (table.position() > from || block == Block.MEMORY_FULL) {
      noteTickAhead();
    }
    return applied;
  }

  /** The history in which the table goes on may have had more changes at the time of that tick. */
  private void forgetAbandonedTick() {
    EpochHistory offered = Objects.requireNonNull(feed.catalog()).history();
    if (tickEpoch != 0 && !offered.hasEpoch(tickEpoch) && !lost()) {
      tickEpoch = 0;
      freshness.forget();
    }
  }

  /** A lost state takes only its own disk's log, which may hold writes that are lost too. */
  private long end(long through) {
    return Math.min(Math.min(holdAt, through), lost() ? unconfirmedThrough : Long.MAX_VALUE);
  }

  /**
   * The next batches that can be shown as one step, so that a hot row is written once for them all.
   * They end wherever the origins may state a digest, as the table has none inside a step.
   */
  private List<Batch> nextRun(UnpackLimit limit, long through) {
    var run = new ArrayList<Batch>();
    long end = end(through);
    Batch batch = reader.next(table.position());
    while (batch != null) {
      run.add(batch);
      limit.add(batch);
      boolean old = reader.isPastVoting(batch);
      boolean mayBeMark =
          old
              ? hasAgreedDigest(batch.through())
              : Batch.markPeriod(batch.savedAtMillis()) != markPeriod;
      boolean last = mayBeMark || limit.full() || batch.through() >= end;
      batch =
          last
              ? null
              : reader.nextIf(
                  batch.through(),
                  next -> old || Batch.markPeriod(next.savedAtMillis()) == markPeriod);
    }
    return run;
  }

  private boolean hasAgreedDigest(long position) {
    for (StateDigest agreed : feed.agreedDigests()) {
      if (agreed.position() == position) {
        return true;
      }
    }
    return false;
  }

  /** Applies as much of a run as is sound and fits, and tells whether that was all of it. */
  private boolean apply(List<Batch> run, List<Change> applied, Runnable afterEach) {
    Block obstacle = applyWhole(run, applied);
    if (obstacle == null) {
      afterEach.run();
      return true;
    }
    return run.size() == 1
        ? stop(obstacle)
        : run.stream().allMatch(batch -> apply(List.of(batch), applied, afterEach));
  }

  /** Applies all of a run and returns null, or else none of it and returns the block to report. */
  private @Nullable Block applyWhole(List<Batch> run, List<Change> applied) {
    var changes = new ArrayList<Change>();
    var moves = new ArrayList<CursorMove>(run.size());
    long linked = chain;
    try {
      for (Batch batch : run) {
        if (batch.chainBefore() != linked) {
          return Block.FORKED;
        }
        LogReader.Unpacked contents = reader.contents(batch, table.groups());
        if (partsFrom(commit, contents.move().stated())) {
          return Block.FORKED;
        }
        moves.add(contents.move());
        changes.addAll(contents.changes());
        linked = batch.chain();
      }
    } catch (MalformedException e) {
      return block;
    }
    Batch last = run.getLast();
    if (bookmark != null) {
      bookmark.beforeApplying(last.through(), linked);
    }
    if (margin != null && hasLevelCursors()) {
      margin.add(run, moves, this::resumption);
    }
    applyingThrough = last.through();
    applyingChain = linked;
    try {
      table.apply(changes, last.through());
    } catch (TableFullException e) {
      applyingThrough = -1;
      return Block.MEMORY_FULL;
    }
    noting = true;
    block = Block.NONE;
    chain = linked;
    markPeriod = Batch.markPeriod(last.savedAtMillis());
    long now = env.clock().nanos();
    for (Batch batch : run) {
      appliedBytes += batch.packed().length;
      Digest digest = batch.through() == table.position() ? table.digest() : null;
      GroupDigests groups = digest == null ? GroupDigests.NONE : forVotes(table::groupDigests);
      trail.add(
          new Trail.Point(table.version(), batch.through(), batch.chain(), digest, now, groups));
    }
    for (int i = 0; i < run.size(); i++) {
      cursors.applied(run.get(i), moves.get(i));
    }
    appliedChanges += last.through() - run.getFirst().after();
    ownChanges += changes.size();
    noting = false;
    applyingThrough = -1;
    changes.removeIf(change -> change.op() == Change.Op.SWEEP);
    applied.addAll(changes);
    return null;
  }

  /**
   * A commit does not move the chain, so a history that lacks the version can still continue it.
   */
  static boolean partsFrom(EpochHistory commit, Cursors stated) {
    return !stated.epochs().isEmpty() && commit.forksFrom(stated.history().partial());
  }

  private boolean stop(Block why) {
    block = why;
    reader.backOff();
    return false;
  }

  /** Any tick tells the time, whether or not the table has reached it. */
  void keepTime() {
    Tick newest = feed.tickAt(Long.MAX_VALUE);
    if (newest != null && newest.unixMillis() > 0) {
      long wallMillis = env.clock().wallMillis();
      long now = env.clock().nanos();
      table.setTime(time.millis(newest, wallMillis, now), now);
    }
  }

  private void keepOfferedTime() {
    Tick newest = foreign() ? feed.tickAt(Long.MAX_VALUE) : null;
    if (newest == null || newest.unixMillis() == 0) {
      table.forgetOfferedTime();
    } else {
      table.setOfferedTime(newest.unixMillis(), newest.atNanos());
    }
  }

  private void acceptTick() {
    Tick tick = feed.tickAt(table.position());
    if (tick == null || lost()) {
      return;
    }
    Trail.Point same = trail.at(tick.position());
    Trail.Point next = trail.after(tick.position());
    // A true tick comes before whatever was saved past it, and so before that was applied here.
    // Only this shows origins that went back with their memory, as they begin no epoch.
    boolean wentBack = next != null && tick.atNanos() > next.reachedAtNanos();
    boolean beforeCommit = commit.hasIndex() && tick.catalog().index() < commit.index();
    wentBack |= beforeCommit && tick.atNanos() > switchedAtNanos;
    // A checkpoint can lie past the origins' last tick, which is then not on the trail.
    boolean passedIt = same != null || feed.parentEndsAt(table.position(), chain);
    if (wentBack || (same != null && same.chain() != tick.chain())) {
      block = Block.FORKED;
    } else if (passedIt && tick.atNanos() > freshness.logNanos()) {
      tickEpoch = tick.catalog().epoch();
      if (bookmark != null) {
        bookmark.beforeTick(tickEpoch);
      }
      freshness.accept(tick);
      block = block == Block.FORKED && next == null ? Block.NONE : block;
    }
  }

  /** Once a batch has continued the table's chain, a tick further along that log vouches for it. */
  private void noteTickAhead() {
    Tick newest = feed.tickAt(Long.MAX_VALUE);
    if (newest != null
        && newest.position() > table.position()
        && !lost()
        && table.position() > unconfirmedThrough
        && feed.heldThrough(table.position()) >= newest.position()) {
      aheadNanos = newest.atNanos();
    }
  }

  /** When its state was last known to be of the origins' history. Safe on any thread. */
  long followedOriginsAtNanos() {
    return Math.max(aheadNanos, freshness.logNanos());
  }

  /** Applies nothing past this position; {@link Long#MAX_VALUE} lifts the hold. */
  void holdAt(long position) {
    holdAt = position;
  }

  private boolean onOfferedLog() {
    Catalog catalog = feed.catalog();
    return catalog != null && catalog.logId().equals(logId);
  }

  /** Whether the origins offer another history than the one that is served. */
  boolean foreign() {
    return logId != null && feed.catalog() != null && (!onOfferedLog() || block() == Block.FORKED);
  }

  /** False at an origin, which holds versions that no catalog lists yet. */
  boolean goesByCatalog() {
    return goesByCatalog;
  }

  /** Whether the offered catalog lacks the served version. */
  @SuppressWarnings("ReferenceEquality") // Asked for every frame, and a catalog seldom changes.
  boolean versionIsLost() {
    Catalog catalog = feed.catalog();
    if (catalog != judgedBy) {
      judgedBy = catalog;
      versionLost =
          goesByCatalog
              && catalog != null
              && onOfferedLog()
              && (catalog.hasLost(table.version(), commit)
                  || (unreachable != null && unreachable.isLostIn(catalog)));
    }
    return versionLost;
  }

  /** Whether the offered catalog lacks the served version, or a change that has been applied. */
  private boolean lost() {
    Catalog catalog = feed.catalog();
    return versionIsLost()
        || (catalog != null && onOfferedLog() && catalog.history().forksFrom(lastChange()));
  }

  private EpochHistory lastChange() {
    return cursors.history().orLater(stranded);
  }

  /** Has it await adoption though the table itself is of the origins' history. */
  void strand(EpochHistory ofDisk) {
    stranded = ofDisk;
    unconfirmedThrough = -1; // What can be read from now on is the origins' log.
  }

  /** The same, for a lost version that this step would have rebuilt. */
  void strandBefore(Step lost) {
    unreachable = lost;
    judgedBy = null;
    freshness.forget();
  }

  /** Whether a batch or a tick has contradicted what was applied. */
  boolean isOffTheChain() {
    return block == Block.FORKED;
  }

  /** Whether the served state may be given up for the catalog's history. */
  boolean isInvited(Catalog catalog, Target target) {
    return logId != null
        && target.adopts(
            catalog, new HeldState(logId, history(), table.version(), table.position()));
  }

  /** Whether the next batch cannot be had and the origins have dropped it. */
  boolean logIsGone(Catalog catalog) {
    return reader.failing() && table.position() < catalog.logAfter();
  }

  /** Whether nothing keeps it from following the log. */
  boolean moving() {
    return onOfferedLog() && block() == Block.NONE && !reader.failing();
  }

  /** The table has been loaded from this node's own disk, which may hold log that is lost. */
  void restored() {
    unconfirmedThrough = feed.heldThrough(table.position());
  }

  /** Whether it still replays what an earlier process left of the log. */
  boolean replayingOwnLog() {
    return onOfferedLog()
        && block == Block.NONE
        && !reader.failing()
        && table.position() < unconfirmedThrough;
  }

  /** Whether the next batches will show if the origins have the history that its disk holds. */
  boolean unconfirmed() {
    return moving() && table.position() <= unconfirmedThrough;
  }

  Block block() {
    return lost() ? Block.FORKED : block;
  }

  @Nullable UUID logId() {
    return logId;
  }

  /** The history of the served version's commit. */
  EpochHistory commit() {
    return commit;
  }

  /** That of its version or of its last change, whichever came later. */
  EpochHistory history() {
    return (unreachable == null ? commit : unreachable.commit()).orLater(lastChange());
  }

  /** By the log alone. */
  long freshAsOfNanos() {
    return freshness.logNanos();
  }

  Freshness freshness() {
    return freshness;
  }

  long chain() {
    return chain;
  }

  CursorTracker cursors() {
    return cursors;
  }

  /** Pins the state of a table that is loaded. Its cursors may be those of another position. */
  ExactState capture() {
    return new ExactState(table.scan(), Objects.requireNonNull(logId), chain, cursors.cursors());
  }

  /**
   * The same after a failure. Refuses if that came in a switch, as the rows may be another log's.
   */
  ExactState captureStopped() {
    Scan scan = table.scanLastState();
    Trail.Point last = trail.last();
    boolean known =
        last != null
            && last.version() == scan.version()
            && last.position() == scan.position()
            && scan.digest().equals(last.digest());
    if (!known && scan.position() != applyingThrough) {
      scan.close();
      throw new NotReadyException("the table stopped in the middle of a switch");
    }
    return new ExactState(
        scan,
        Objects.requireNonNull(logId),
        known ? chain : applyingChain,
        noting ? null : cursors.cursors());
  }

  /** The state of a stage that is level with the table. */
  Trail.Point pointOf(Stage level, long version) {
    return new Trail.Point(
        version, level.position(), chain, level.digest(), 0, forVotes(level::groupDigests));
  }

  private GroupDigests forVotes(Supplier<GroupDigests> digests) {
    return goesByCatalog ? GroupDigests.NONE : digests.get();
  }

  /** Whether more changes than two slices take have been waiting for a while. */
  boolean isLate() {
    return backlogSinceNanos != Long.MAX_VALUE
        && env.clock().nanos() - backlogSinceNanos > LATE_NANOS;
  }

  Costs costs() {
    return costs;
  }

  Trail trail() {
    return trail;
  }

  /** The size of all the log that this process has applied. */
  long appliedBytes() {
    return appliedBytes;
  }

  /** A guess at how many changes between two positions are of its groups, by those seen so far. */
  long ownChanges(long after, long through) {
    double share = (ownChanges + table.groups().shareOf(1000)) / (appliedChanges + 1000.0);
    return (long) (Math.max(0, through - after) * share);
  }

  /** A guess at the size of the log between two positions, by the changes seen so far. */
  long logBytes(long after, long through) {
    double bytesPerChange = (appliedBytes + 100.0) / (appliedChanges + 1);
    return (long) (Math.max(0, through - after) * bytesPerChange);
  }
}
