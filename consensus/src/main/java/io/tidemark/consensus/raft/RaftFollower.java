package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Time.MS;

import io.tidemark.consensus.raft.Message.Ack;
import io.tidemark.consensus.raft.Message.Append;
import io.tidemark.consensus.raft.Message.Commit;
import io.tidemark.consensus.raft.Message.FromLeader;
import io.tidemark.consensus.raft.Message.Heartbeat;
import io.tidemark.consensus.raft.Message.Piece;
import io.tidemark.consensus.raft.Message.PreVote;
import io.tidemark.consensus.raft.Message.Reject;
import io.tidemark.consensus.raft.Message.TakeOver;
import io.tidemark.core.codec.Rope;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows the leader of one term, and judges whether it still does its job. */
final class RaftFollower implements RaftRole {
  /** Entries that come slower than 4 MB/s are late. */
  private static final long NANOS_A_BYTE = 250;

  /** What TCP carries in a round trip of a long path that loses one packet in a thousand. */
  private static final long BYTES_A_ROUND_TRIP = 64 << 10;

  /** The leader's loop copies what it sends several times: the largest entry gets half a second. */
  private static final long BUSY_NANOS_A_BYTE = 30;

  /** Only a large write puts so much on its way at once. */
  private static final long HEAVY_BYTES = 1 << 20;

  /** Large writes make the leader's heap grow, which can stall it well after the last. */
  private static final long HEAVY_MEMORY = 5 * Time.SECOND;

  /** Lateness comes and goes, and a majority must hold it against the leader at one time. */
  private static final long GRUDGE = 300 * MS;

  /** Time enough for a candidate to use a pre-vote, and ask for the vote. */
  private static final long STANDSTILL = 2 * Election.GRANT_LASTS;

  /** A minority may poll in vain for as long as it likes. */
  private static final long LONGEST_STANDSTILL = 100 * MS;

  /** A leader that is said to be dead has so long, and its distance, to show that it is not. */
  private static final long SIGN_OF_LIFE = 8 * MS;

  final String leader;
  final long epoch;
  private final Self self;
  private final FailureDetector health;
  private final RaftLog log;
  private final Time time;
  private long round;

  /** The index through which this log is known to be the leader's. */
  private long matched = -1;

  private long leaderCommit = -1;
  private long statedMatched = -1;
  private long statedSynced = -1;
  private boolean answerDue;
  private long advancedAt = Time.LONG_AGO;
  private long rejectedAt = Time.LONG_AGO;
  private Snapshot.Header arriving = Snapshot.NONE.header();
  private Rope.Builder pieces = new Rope.Builder();
  private long heardAt;

  /** When the leader was said to be dead; null once it has shown otherwise. */
  private @Nullable Long saidDeadAt;

  private long busyUntil;
  private long announced = -1;
  private long awaited = -1;
  private long awaitedBy;
  private long awaitedBytes;
  private long heavyAt = Time.LONG_AGO;
  private long lateAt = Time.LONG_AGO;
  private long lateBy;
  private boolean entriesWereLate;

  /** What has come since the log began to stand still; null if it does not. */
  private @Nullable List<FromLeader> held;

  private long heldAt;
  private long grantedAt;

  RaftFollower(Self self, FailureDetector health, String leader, long epoch) {
    this.epoch = epoch;
    this.self = self;
    this.health = health;
    this.leader = leader;
    this.log = self.log;
    this.time = self.time;
  }

  void onMessage(FromLeader message) {
    heardAt = time.now();
    // What was on its way may come after the notice.
    if (saidDeadAt != null && time.since(saidDeadAt) >= Time.TICK + health.allowance(leader)) {
      saidDeadAt = null;
    }
    if (held != null && (message instanceof Append || message instanceof Piece)) {
      held.add(message);
    } else {
      take(message);
    }
  }

  /**
   * This member has said that it would vote for a candidate. If it took one more entry from a late
   * leader meanwhile, it would have to refuse. So entries wait, as they might have on their way.
   */
  void standStill() {
    grantedAt = time.now();
    if (held == null) {
      held = new ArrayList<>();
      heldAt = time.now();
    }
  }

  private void moveOn() {
    List<FromLeader> waiting = held;
    held = null;
    if (waiting != null) {
      waiting.forEach(this::take);
    }
  }

  private void take(FromLeader message) {
    switch (message) {
      case Heartbeat beat -> onHeartbeat(beat);
      case Append append -> onAppend(append);
      case Piece piece -> onPiece(piece);
      case Commit commit -> leaderCommit = Math.max(leaderCommit, commit.commit());
      case TakeOver _ -> moveOn();
    }
    self.commit(Math.min(leaderCommit, matched));
  }

  private void onHeartbeat(Heartbeat beat) {
    // While entries flow, their answers show that this member lives.
    answerDue |= beat.round() > round || time.since(advancedAt) > Time.STALL;
    round = Math.max(round, beat.round());
    leaderCommit = Math.max(leaderCommit, beat.commit());
    long busy = Math.min(beat.flightBytes() * BUSY_NANOS_A_BYTE, Time.SECOND);
    busyUntil = Math.max(busyUntil, time.now() + busy);
    heavyAt = beat.flightBytes() > HEAVY_BYTES ? time.now() : heavyAt;
    announced = Math.max(announced, beat.sent());
    if (self.hasJoined()
        && matched >= leaderCommit
        && log.id(self.commit()).term() == self.term()) {
      self.onLevel();
    }
    if (matched >= awaited || self.isCrowded()) {
      awaited = beat.sent();
      awaitedBytes = beat.flightBytes();
      long roundTrips = 2 + beat.flightBytes() / BYTES_A_ROUND_TRIP;
      awaitedBy =
          time.now() + beat.flightBytes() * NANOS_A_BYTE + roundTrips * health.distance(leader);
    }
  }

  private void onAppend(Append append) {
    round = Math.max(round, append.round());
    leaderCommit = Math.max(leaderCommit, append.commit());
    EntryId previous = append.previous();
    if (self.isCrowded() && !isDueRejection(append)) {
      self.note(Event.IGNORED_AN_APPEND_WHEN_CROWDED);
    } else if (!log.has(previous)) {
      if (!log.holds(previous)) {
        self.requireUncommitted(previous.index());
      }
      boolean early = previous.index() < log.base().index();
      self.note(early ? Event.REJECTED_BEFORE_BASE : Event.REJECTED_AN_APPEND);
      EntryId hint = log.id(Math.max(log.lastNotAfter(previous), log.base().index()));
      self.send(leader, new Reject(self.term(), append.attempt(), hint));
      rejectedAt = time.now();
    } else {
      matched = Math.max(matched, self.take(previous, append.entries()));
      answerDue |= append.entries().isEmpty();
    }
  }

  /**
   * A crowded member must say what it lacks, or the leader would never send the snapshot that lets
   * it go on. It does so seldom, as a leader that still has the entries sends those again instead.
   */
  private boolean isDueRejection(Append append) {
    return !log.has(append.previous()) && time.since(rejectedAt) > Time.SECOND;
  }

  /** A snapshot that misses a piece is sent again, when the append that follows it is rejected. */
  private void onPiece(Piece piece) {
    if (piece.header() != null) {
      arriving = piece.header();
      pieces = new Rope.Builder();
    }
    EntryId last = arriving.last();
    if (!piece.last().equals(last) || piece.offset() != pieces.length()) {
      self.note(Event.DROPPED_A_STRAY_PIECE);
      return;
    }
    if (pieces.share(piece.bytes().toBytes(), piece.bytes().length()).length() < piece.size()) {
      return;
    }
    if (log.holds(last)) {
      self.note(Event.HAD_THE_SNAPSHOT);
    } else {
      self.requireUncommitted(last.index());
      if (!arriving.ancestry().includes(self.storage.committed())) {
        throw new ForkException(self.storage.committed());
      }
      self.note(Event.INSTALLED_SNAPSHOT);
      self.storage.install(new Snapshot(arriving, pieces.build()), self.commit());
    }
    matched = Math.max(matched, last.index());
    leaderCommit = Math.max(leaderCommit, last.index());
    arriving = Snapshot.NONE.header();
    pieces = new Rope.Builder();
  }

  /** This is the only place that acknowledges, and it states only what the disk has reported. */
  @Override
  public void flush() {
    long synced = self.storage.isBallotSynced() ? Math.min(matched, self.storage.synced()) : -1;
    long unstated =
        log.bytes(
            Math.clamp(statedMatched, log.base().index(), log.lastIndex()),
            Math.max(matched, log.base().index()));
    if (answerDue || synced > statedSynced || unstated > self.sizes.windowBytes() / 4) {
      self.send(leader, new Ack(self.term(), round, matched, synced));
      answerDue = false;
      advancedAt = synced > statedSynced ? time.now() : advancedAt;
      statedMatched = matched;
      statedSynced = synced;
    }
  }

  void tick() {
    if (time.since(grantedAt) >= STANDSTILL || time.since(heldAt) >= LONGEST_STANDSTILL) {
      moveOn();
    }
    long patience = health.tolerance(leader);
    long behind =
        mayStall()
            ? health.lateness(leader)
            : Math.max(time.since(heardAt) + health.lateness(leader), health.overdue(leader));
    // A leader that has stalled may have announced entries that it had yet to send.
    boolean entriesAreLate =
        matched < awaited && (mayStall() ? heardAt : time.now()) - awaitedBy > patience;
    if (!isSilent() && ((behind > patience && !isExcused()) || entriesAreLate)) {
      lateAt = time.now();
      lateBy = entriesAreLate ? time.since(awaitedBy) : behind;
      entriesWereLate = entriesAreLate;
      health.onPoorlyLed();
      if (awaitedBytes > HEAVY_BYTES) {
        health.onOverloaded();
      }
    }
  }

  /** Whether the leader has work that may keep it from its core, or make it wait for memory. */
  private boolean mayStall() {
    return health.strain(leader) != Strain.NONE || time.since(heavyAt) < HEAVY_MEMORY;
  }

  /** Why it does not trust the leader, in words. */
  String complaint() {
    if (!isSilent()) {
      return "%s's %s were %d ms late"
          .formatted(leader, entriesWereLate ? "entries" : "pulses", lateBy / MS);
    }
    return "%s has been silent for %d ms%s"
        .formatted(
            leader,
            time.since(heardAt) / MS,
            saidDeadAt == null ? "" : ", and its process seems to have ended");
  }

  /** Whether the leader has given up waiting for this order to be obeyed, and added entries. */
  boolean isOvertaken(TakeOver order) {
    return announced > order.last().index();
  }

  /** Asks for a pre-vote in a term that has begun, which any member refuses at once. */
  void onNoticeOfDeath() {
    saidDeadAt = time.now();
    self.send(leader, new PreVote(self.term(), 0, log.last()));
  }

  /** The leader has refused that. */
  void onSignOfLife() {
    saidDeadAt = null;
  }

  boolean isSilent() {
    return patienceLeft() < 0;
  }

  /** For how much longer it bears the leader's silence. */
  long patienceLeft() {
    long least = mayStall() ? FailureDetector.STRAINED_PATIENCE : 0;
    long until = Math.max(heardAt + Math.max(least, health.patience(leader)), busyUntil - 1);
    if (saidDeadAt != null) {
      until =
          Math.min(until, Math.max(saidDeadAt, heardAt) + SIGN_OF_LIFE + health.allowance(leader));
    }
    return until - time.now();
  }

  private boolean isExcused() {
    return time.now() < busyUntil;
  }

  /** Silent for so long that nobody should be sent to it. */
  boolean isGone() {
    return time.since(heardAt) > Time.SECOND;
  }

  boolean trustsLeader() {
    boolean late = time.since(lateAt) <= GRUDGE;
    return !isSilent() && !(late && health.mayReplace(leader) && health.othersAreClean(leader));
  }
}
