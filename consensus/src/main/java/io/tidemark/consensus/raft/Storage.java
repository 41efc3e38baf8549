package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Time.MS;
import static io.tidemark.consensus.raft.Time.SECOND;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ballot, the log and the snapshot as they are in memory, and how far the disk has followed.
 * Memory never waits for the disk. Whatever has gathered during one sync goes into the next.
 */
final class Storage {
  private static final long RETRY = 200 * MS;

  /** A write is slow if it takes longer than this, plus its size at 20 MB/s. */
  private static final long PROMPT = 50 * MS;

  private static final long NANOS_A_BYTE = 50;

  /** No one disk is on the path of a commit, so there is no hurry to blame one. */
  private static final long SLOW_FOR = 3 * SECOND;

  /**
   * How much faster a prompt time is credited. So a disk is slow if it is for two thirds of the
   * time.
   */
  private static final int MENDS = 2;

  /** One kind of write. */
  private static final class Lane {
    boolean busy;
    long retryAt = Time.LONG_AGO;
    @Nullable String failure;
  }

  final RaftLog log;
  private final Time time;
  private final Sizes sizes;
  private final Output out;
  private final Lane ballots = new Lane();
  private final Lane entries = new Lane();
  private final Lane snapshots = new Lane();
  private Ballot ballot;

  /**
   * Null until this process has written one. That makes durable what the journal read, and nothing
   * is acknowledged, voted or appended before it.
   */
  private @Nullable Ballot savedBallot;

  private Snapshot snapshot;
  private long savedSnapshot;
  private long synced;

  /** How far the log is known to be committed, by this process or an earlier one. */
  private long committed;

  /** How far the write under way still agrees with the log. */
  private long writingThrough;

  /** Whether the disk may hold entries that were forgotten, and that no write has replaced. */
  private boolean holdsForgotten;

  /** Whether the write under way replaces them. */
  private boolean replacingForgotten;

  private long promptUntil;
  private long begunAt;
  private long endedAt;
  private boolean wasSlow;

  /** The time spent in and between slow writes, less what prompt ones have made good. */
  private long slowFor;

  Storage(Stored stored, Settings settings, Time time, Output out) {
    this.log = new RaftLog(stored, settings.founders());
    this.committed = stored.commit();
    this.time = time;
    this.sizes = settings.sizes();
    this.out = out;
    this.ballot = stored.ballot();
    this.snapshot = stored.snapshot();
    this.savedSnapshot = snapshot.last().index();
    this.synced = log.lastIndex();
  }

  Ballot ballot() {
    return ballot;
  }

  void ballot(Ballot next) {
    ballot = next;
  }

  boolean isBallotSynced() {
    return !ballots.busy && ballots.failure == null && ballot.equals(savedBallot);
  }

  /** The index through which the disk holds this very log, as entries or in a snapshot. */
  long synced() {
    return synced;
  }

  Snapshot snapshot() {
    return snapshot;
  }

  /** The last entry that is known to be committed, in the history that this log is of. */
  EntryId committed() {
    return log.id(Math.max(committed, log.anchor().index()));
  }

  void onCommit(long index) {
    committed = Math.max(committed, index);
  }

  void dropAfter(long index) {
    out.note(
        entries.busy && writingThrough > index ? Event.TRUNCATED_WHILE_WRITING : Event.TRUNCATED);
    log.dropAfter(index);
    distrustAfter(index);
  }

  /** Drops entries that no others may come to replace, so the disk is told at once. */
  void forgetAfter(long index) {
    dropAfter(index);
    holdsForgotten = true;
    replacingForgotten = false;
  }

  /** Takes a snapshot of this log. Entries since the last stay, for followers a little behind. */
  void compact(Snapshot next) {
    log.dropThrough(snapshot.last().index());
    snapshot = next;
  }

  /** Replaces the log, of which only the part through {@code commit} is known to be right. */
  void install(Snapshot next, long commit) {
    log.restartAfter(next.header());
    committed = next.last().index();
    snapshot = next;
    distrustAfter(commit);
  }

  private void distrustAfter(long index) {
    synced = Math.min(synced, index);
    writingThrough = Math.min(writingThrough, index);
  }

  /**
   * The ballot goes first, and by itself: it needs no room, so a full disk does not stop a vote.
   */
  @Nullable DiskWrite nextWrite() {
    if (!ballots.busy && !entries.busy) {
      if (!isBallotSynced()) {
        return begin(ballots, 0) ? new DiskWrite.OfBallot(ballot) : null;
      }
      boolean differs = synced < log.lastIndex() || holdsForgotten;
      if (differs && synced >= log.base().index() && isDue(entries)) {
        replacingForgotten = holdsForgotten;
        List<LogEntry> next = log.after(synced, sizes.segmentBytes());
        writingThrough = synced + next.size();
        begin(entries, log.bytes(synced, writingThrough));
        return new DiskWrite.OfEntries(log.id(synced), next, Math.min(committed, writingThrough));
      }
    }
    if (savedSnapshot < snapshot.last().index() && isBallotSynced() && isDue(snapshots)) {
      snapshots.busy = true;
      return new DiskWrite.OfSnapshot(snapshot, savedSnapshot);
    }
    return null;
  }

  private boolean isDue(Lane lane) {
    return !lane.busy && time.now() >= lane.retryAt;
  }

  private boolean begin(Lane lane, long bytes) {
    if (!isDue(lane)) {
      return false;
    }
    lane.busy = true;
    promptUntil = time.now() + PROMPT + bytes * NANOS_A_BYTE;
    begunAt = time.now();
    return true;
  }

  void onSynced(DiskWrite write) {
    end(write, null);
    switch (write) {
      case DiskWrite.OfBallot saved -> savedBallot = saved.ballot();
      case DiskWrite.OfEntries _ -> {
        synced = Math.max(synced, writingThrough);
        holdsForgotten &= !replacingForgotten;
      }
      case DiskWrite.OfSnapshot saved -> {
        savedSnapshot = saved.snapshot().last().index();
        if (synced < savedSnapshot) {
          out.note(Event.SNAPSHOT_PASSED_THE_JOURNAL);
          synced = savedSnapshot;
        }
      }
    }
  }

  /** Any part of it may be on disk. It is written again from memory, never just synced again. */
  void onFailed(DiskWrite write, String reason) {
    out.note(Event.WRITE_FAILED);
    end(write, reason).retryAt = time.now() + RETRY;
  }

  private Lane end(DiskWrite write, @Nullable String failure) {
    Lane lane =
        switch (write) {
          case DiskWrite.OfBallot _ -> ballots;
          case DiskWrite.OfEntries _ -> entries;
          case DiskWrite.OfSnapshot _ -> snapshots;
        };
    lane.busy = false;
    lane.failure = failure;
    if (lane != snapshots) {
      boolean slow = time.now() > promptUntil;
      slowFor =
          Math.clamp(
              slow ? slowForNow() : slowFor - MENDS * time.since(endedAt), 0, SLOW_FOR + SECOND);
      wasSlow = slow;
      endedAt = time.now();
    }
    return lane;
  }

  /** Including the write under way, which is slow. */
  private long slowForNow() {
    return slowFor + time.since(wasSlow ? endedAt : begunAt);
  }

  /** What is wrong with the disk, or null. */
  @Nullable String trouble() {
    String failure = ballots.failure != null ? ballots.failure : entries.failure;
    failure = failure != null ? failure : snapshots.failure;
    if (failure != null) {
      return "its disk refuses writes (" + failure + ")";
    }
    boolean busy = ballots.busy || entries.busy;
    if (busy && time.since(promptUntil) > SLOW_FOR) {
      return RaftStatus.HUNG_DISK;
    }
    boolean overdue = busy && time.now() > promptUntil;
    return (overdue ? slowForNow() : slowFor) > SLOW_FOR ? "its disk is slow" : null;
  }
}
