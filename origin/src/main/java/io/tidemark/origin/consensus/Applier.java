package io.tidemark.origin.consensus;

import io.tidemark.api.seed.CapturedState;
import io.tidemark.api.write.Copy;
import io.tidemark.consensus.raft.Members;
import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Features;
import io.tidemark.core.Node;
import io.tidemark.core.PeerClock;
import io.tidemark.core.Point;
import io.tidemark.core.Restriction;
import io.tidemark.core.Tick;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Rope;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.SourcePast;
import io.tidemark.core.source.TakeoverStatus;
import io.tidemark.origin.ledger.Activity;
import io.tidemark.origin.ledger.Entry;
import io.tidemark.origin.ledger.Feeds;
import io.tidemark.origin.ledger.Gate;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Ledger;
import io.tidemark.origin.ledger.LedgerRoom;
import io.tidemark.origin.ledger.Moment;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.ledger.ReplicatedState;
import io.tidemark.origin.ledger.RestorePoint;
import io.tidemark.origin.ledger.Source;
import io.tidemark.origin.ledger.StandbyState;
import io.tidemark.origin.writes.Headroom;
import io.tidemark.origin.writes.WriterQueues;
import io.tidemark.stream.OriginFeed;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the ledger on Raft's entries, feeds the stream, and shows the result to other threads. */
final class Applier implements Ledger.Output, WriterQueues.Applied {
  /** A member that has not ticked for this long is not receiving writes either. */
  private static final long HEARD_MILLIS = 5000;

  private record Heard(Proposal.Beat beat, long atMillis) {}

  private record Summary(
      long index,
      @Nullable UUID logId,
      long head,
      long wallMillis,
      long unixMillis,
      List<Long> marks,
      List<Feeds.Feed> feeds) {}

  private final Ledger ledger;
  private final ReplicatedState control;
  private final OriginFeed feed;
  private final CatchUp catchUp;
  private final Supplier<Members> voters;
  private final long clockId;
  private final MemberClocks clocks;
  private final ApplyLane lane;
  private final Map<String, Heard> members = new ConcurrentHashMap<>();
  private final ConcurrentSkipListMap<Long, CompletableFuture<Void>> awaited =
      new ConcurrentSkipListMap<>();
  private volatile @Nullable RestorePoint seed;
  private volatile Supplier<Optional<Headroom.Size>> tableSize = Optional::empty;
  private volatile long heldSeconds;
  private volatile boolean following;
  private volatile boolean takenOver;
  private volatile boolean mayHoldTime;
  private volatile long recoveredMillis;
  private volatile boolean hasDeadlines;
  private volatile LedgerRoom taken = LedgerRoom.NONE;
  private volatile Summary summary = new Summary(-1, null, 0, 0, 0, List.of(), List.of());

  /** The latest time on this member's clock as of which a followed cluster's log is copied. */
  private volatile long copiedNanos = Long.MIN_VALUE;

  /** Whether the entry being applied holds a tick of this member's own. */
  private boolean ticked;

  /** Whether any entry has. */
  private boolean level;

  /** Whether the leader doubted the time of the entry that is being applied. */
  private volatile boolean isInDoubt;

  private long lastChange = -1;
  private volatile HighWater.@Nullable Mark reached;
  private boolean broken;

  Applier(
      Supplier<Members> voters,
      ReplicatedState control,
      OriginFeed feed,
      CatchUp catchUp,
      long clockId,
      MemberClocks clocks,
      ApplyLane lane) {
    this.ledger =
        new Ledger(agreeing -> voters.get().isMajority(agreeing::contains), control, this);
    this.voters = voters;
    this.control = control;
    this.feed = feed;
    this.catchUp = catchUp;
    this.clockId = clockId;
    this.clocks = clocks;
    this.lane = lane;
  }

  /** The first batch loads zstd and the hashes, which takes longer than followers wait. */
  static void rehearse() {
    var write = Write.of(List.of(Change.put("key", Map.of("tag", "value".repeat(1000)))));
    Batch.of(0, Batch.FIRST_CHAIN, 0, List.of(write)).verify();
  }

  /** Returns an outcome for each of the entry's proposals. */
  synchronized List<Outcome> apply(Point point, Supplier<Entry> entry) {
    List<Outcome> outcomes =
        change(() -> {
          Entry decoded = entry.get();
          if (!decoded.proposals().stream().allMatch(Applier::onlyTellsTime)) {
            lastChange = point.index();
          }
          isInDoubt = decoded.inDoubt();
          return ledger.apply(point, decoded);
        });
    level |= ticked;
    if (level) {
      reached =
          new HighWater.Mark(Objects.requireNonNull(ledger.logId()), lastChange, ledger.head());
    }
    if (ticked) {
      // Only now, so that whoever finds this member caught up also finds the entry's summary.
      ticked = false;
      catchUp.onOwnTick(control, ledger.head(), ledger.chain());
    }
    return outcomes;
  }

  private static boolean onlyTellsTime(Proposal proposal) {
    return proposal instanceof Proposal.Beat
        || proposal instanceof Proposal.Proof
        || proposal instanceof Proposal.Level;
  }

  /** How far the log has come; null until this member has seen the head, as a replay is behind. */
  HighWater.@Nullable Mark reached() {
    return reached;
  }

  /** Returns the new head. */
  synchronized long restore(byte[] snapshot) {
    return change(() -> {
      long before = ledger.head();
      ledger.restore(snapshot);
      lastChange = ledger.index();
      if (ledger.head() > before) {
        catchUp.onGap();
      }
      return ledger.head();
    });
  }

  /** A change that fails may be half made, so nothing is applied after it. */
  private <T> T change(Supplier<T> change) {
    if (broken) {
      throw new IllegalStateException("the ledger has failed");
    }
    broken = true;
    T result = change.get();
    broken = false;
    seed = ledger.seed();
    // In this order, and read in the other, so that a write never finds both false as a copy
    // resumes.
    following = ledger.isFollowing();
    takenOver = ledger.hasTakenOver();
    heldSeconds = ledger.heldSeconds();
    mayHoldTime = ledger.mayHoldTime();
    recoveredMillis = ledger.recoveredMillis();
    hasDeadlines = ledger.hasDeadlines();
    taken = ledger.taken();
    summary =
        new Summary(
            ledger.index(),
            ledger.logId(),
            ledger.head(),
            ledger.wallMillis(),
            ledger.unixMillis(),
            ledger.marks(),
            ledger.feeds());
    release();
    return result;
  }

  private void release() {
    awaited
        .headMap(summary.index, true)
        .forEach((index, waiting) -> {
          awaited.remove(index, waiting);
          waiting.complete(null);
        });
  }

  @Override
  public void batch(Batch batch) {
    feed.append(batch);
  }

  @Override
  public void tick(Proposal.Beat beat, Tick tick) {
    members.put(beat.member().name(), new Heard(beat, ledger.wallMillis()));
    clocks.heard(beat);
    if (beat.clockId() == clockId) {
      if (lacksTime()) {
        // Subscribers then count the time themselves, and say that their staleness is unknown.
        feed.tick(
            new Tick(tick.position(), tick.chain(), tick.atNanos(), Tick.UNPROVED, tick.catalog()));
      } else {
        // The entry got its time after the tick was stamped, and before now.
        feed.tick(tick.putBack(clocks.millisSince(beat.atNanos())));
      }
      ticked = true;
    }
  }

  @Override
  public void agreed(StateDigest digest) {
    feed.agreed(digest);
  }

  @Override
  public void copied(Moment moment) {
    copiedNanos = Math.max(copiedNanos, moment.readings().getOrDefault(clockId, Long.MIN_VALUE));
  }

  @Override
  public boolean isCopyBehind(long nanos) {
    // A follower that resumes after a takeover copies before it declares its feed.
    return copiedNanos < nanos && (following || follows());
  }

  @Override
  public boolean hasTakenOver() {
    return takenOver;
  }

  synchronized StandbyState standby() {
    return ledger.standby();
  }

  private boolean follows() {
    return feeds().stream().map(Feeds.Feed::name).anyMatch(Copy.SOURCE::equals);
  }

  /** See {@link Proofs#copyLagNanos}. */
  long copyLagNanos(long atNanos) {
    long copied = copiedNanos;
    if (!follows()) {
      return 0;
    }
    return copied == Long.MIN_VALUE
        ? Tick.UNPROVED
        : PeerClock.longest(Math.max(0, atNanos - copied));
  }

  @Override
  public long heldSeconds() {
    return heldSeconds;
  }

  @Override
  public synchronized Iterator<Batch> heldLog() {
    return feed.batches(Math.max(ledger.heldAfter(), feed.after()), ledger.head());
  }

  @Override
  public boolean hasRelease5() {
    return has(Features.RELEASE_5);
  }

  @Override
  public List<Restriction> restrictions() {
    return control.restrictions();
  }

  void measureBy(Supplier<Optional<Headroom.Size>> size) {
    tableSize = size;
  }

  @Override
  public Optional<Headroom.Size> tableSize() {
    return tableSize.get();
  }

  synchronized long datingMillis() {
    return ledger.earliestNextMillis();
  }

  synchronized long followedFeedsPassed() {
    return ledger.followedFeedsPassed();
  }

  synchronized List<TakeoverStatus> standings() {
    return ledger.standings();
  }

  /**
   * The state as it is now. A snapshot holds no changes, so it completes only once this member's
   * log has them all on disk, and fails while that has a gap which peers may fill. One that they
   * cannot must not stop the other tables.
   */
  synchronized CompletableFuture<Rope> snapshot() {
    if (!catchUp.isLogWhole()) {
      // Raft stops taking entries far past a snapshot, so this cannot wait for a tick.
      catchUp.fill(control.logAfter(), control.replaysAfter(), ledger.head(), ledger.chain());
      if (feed.lost() == null) {
        return CompletableFuture.failedFuture(new IOException("the log has a gap"));
      }
    }
    Rope state = ledger.capture();
    return feed.sync().thenApply(_ -> state);
  }

  /** Completes once the entry has been applied here. It never waits for the ledger's lock. */
  CompletableFuture<Void> applied(long index) {
    var waiting = awaited.computeIfAbsent(index, _ -> new CompletableFuture<>());
    release();
    return waiting;
  }

  @Nullable UUID logId() {
    return summary.logId;
  }

  @Override
  public long head() {
    return summary.head;
  }

  /** Whether nobody can tell which of its tags have expired. */
  boolean lacksTime() {
    return isInDoubt && hasDeadlines;
  }

  boolean hasDeadlines() {
    return hasDeadlines;
  }

  long recoveredMillis() {
    return recoveredMillis;
  }

  boolean mayHoldTime() {
    return mayHoldTime;
  }

  boolean has(String feature) {
    return control.features().contains(feature);
  }

  long wallMillis() {
    return summary.wallMillis;
  }

  long unixMillis() {
    return summary.unixMillis;
  }

  List<Long> marks() {
    return summary.marks;
  }

  /** The last entry applied. */
  long appliedIndex() {
    return summary.index;
  }

  @Override
  public boolean isBusy() {
    return lane.isBusy();
  }

  @Override
  public synchronized boolean isSpent(IdempotencyKey claim) {
    return switch (claim) {
      case IdempotencyKey.Numbered numbered -> numbered.seq() <= ledger.lastSeq(numbered.writer());
      case IdempotencyKey.Offsets offsets -> ledger.offset(offsets.source()) > offsets.after();
      case IdempotencyKey.Marked marked -> marked.seq() <= ledger.bookmarkSeq(marked.name());
      case IdempotencyKey.Resolve _, IdempotencyKey.Copied _ -> false;
    };
  }

  @Override
  public synchronized boolean isNext(IdempotencyKey claim) {
    return ledger.wouldTake(claim);
  }

  @Override
  public synchronized Outcome.@Nullable Refused keptRefusal(Proposal.Save save) {
    return ledger.keptRefusal(save);
  }

  synchronized long lastSeq(String writer) {
    return ledger.lastSeq(writer);
  }

  List<Feeds.Feed> feeds() {
    return summary.feeds;
  }

  synchronized boolean hasTimestampNumbers(String tag) {
    return ledger.hasTimestampNumbers(tag);
  }

  synchronized String formerFeedOf(String source) {
    return ledger.formerFeedOf(source);
  }

  synchronized Set<String> sourcesOfFeed(String name) {
    return ledger.sourcesOfFeed(name);
  }

  synchronized long lastRetirement(List<String> names) {
    return ledger.lastRetirement(names);
  }

  synchronized long offset(String source) {
    return ledger.offset(source);
  }

  synchronized List<Activity.Tally> activity() {
    return ledger.activity();
  }

  synchronized List<Source> sources() {
    return ledger.sources();
  }

  @Override
  public long setAsideBytes() {
    return taken.setAsideBytes();
  }

  LedgerRoom taken() {
    return taken;
  }

  synchronized Map<String, SourcePast> starts() {
    return ledger.starts();
  }

  synchronized Cursors cursors(int fingerprints) {
    return ledger.cursors(fingerprints);
  }

  synchronized EpochHistory history() {
    return ledger.history();
  }

  synchronized CapturedState liveState() {
    return ledger.liveState();
  }

  synchronized Cursors cursorsAfter(Consumer<Gate> commit) {
    return ledger.cursorsAfter(commit);
  }

  synchronized Cursors bookmarks(boolean finishedToo) {
    return ledger.bookmarks(finishedToo);
  }

  @Nullable RestorePoint seed() {
    return seed;
  }

  synchronized Map<String, Long> lastChanges() {
    return ledger.lastChanges();
  }

  /** The member as its latest tick described it. */
  @Nullable Node member(String name) {
    Heard heard = members.get(name);
    return heard == null ? null : heard.beat.member();
  }

  /** The stamp of a member's latest tick that was applied here, on that member's clock. */
  long lastTickNanos(String name) {
    Heard heard = members.get(name);
    return heard == null ? Long.MIN_VALUE : heard.beat.atNanos();
  }

  /** Whether the member is ticking, with a table that is level with the log. */
  boolean hasTable(String name) {
    Heard heard = members.get(name);
    return heard != null && isRecent(heard) && !heard.beat.digests().isEmpty();
  }

  private boolean isRecent(Heard heard) {
    return wallMillis() - heard.atMillis < HEARD_MILLIS;
  }

  /** Whether the member is ticking, with more than its reserve of disk free. */
  boolean hasRoom(String name) {
    Heard heard = members.get(name);
    return heard != null && isRecent(heard) && !heard.beat.diskLow();
  }

  @Override
  public @Nullable String shortOfDisk() {
    if (voters.get().isMajority(this::hasRoom)) {
      return null;
    }
    List<String> low =
        members.values().stream()
            .filter(heard -> heard.beat.diskLow() && isRecent(heard))
            .map(heard -> heard.beat.member().name())
            .sorted()
            .toList();
    return low.isEmpty() ? null : String.join(" and ", low);
  }
}
