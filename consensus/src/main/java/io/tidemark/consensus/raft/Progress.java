package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Time.MS;

import io.tidemark.consensus.raft.Message.Ack;
import io.tidemark.consensus.raft.Message.Append;
import io.tidemark.consensus.raft.Message.Commit;
import io.tidemark.consensus.raft.Message.Heartbeat;
import io.tidemark.consensus.raft.Message.Piece;
import io.tidemark.consensus.raft.Message.Reject;
import io.tidemark.core.codec.Rope;
import java.util.List;

/**
 * Sends the leader's log to one follower, without waiting for answers. Nothing is sent again on a
 * timer: an empty append asks whether all has arrived, and only a rejection sends the leader back.
 */
final class Progress {
  private static final long PROBE_AFTER = 50 * MS;

  /** After so many appends, each this soon after the last, the next is left to tell of a commit. */
  private static final int DENSE_APPENDS = 8;

  private static final long DENSE_GAP = 3 * MS;

  final String peer;
  private final Self self;
  private final RaftLog log;

  /** The last entry that has been sent. */
  private EntryId sent;

  /** The index after which this attempt began. */
  private long resumed;

  private long attempt;
  private long snapshotBytes;
  private long matched = -1;
  private long synced = -1;
  private long toldCommit = -1;
  private long heardAt;
  private long movedAt;
  private long appendedAt = Time.LONG_AGO;
  private int denseAppends;

  Progress(Self self, String peer) {
    this.self = self;
    this.peer = peer;
    this.log = self.log;
    this.sent = log.last();
    this.resumed = sent.index();
    this.heardAt = self.time.now();
    this.movedAt = heardAt;
  }

  /** What the follower has said, in this round, that its disk holds. */
  long synced() {
    return synced;
  }

  long matched() {
    return matched;
  }

  long silence() {
    return self.time.since(heardAt);
  }

  boolean hasSentAll() {
    return sent.index() == log.lastIndex();
  }

  /** Whether it is within a window of what is committed. */
  boolean isClose() {
    return matched >= self.commit()
        || (matched >= log.base().index()
            && log.bytes(matched, self.commit()) <= self.sizes.windowBytes());
  }

  void onAck(Ack ack) {
    heardAt = self.time.now();
    if (ack.round() != self.round()) {
      self.note(Event.IGNORED_AN_EARLIER_ROUND);
      return;
    }
    if (ack.matched() > matched) {
      movedAt = heardAt;
    }
    matched = ack.matched();
    synced = Math.max(synced, ack.synced());
    if (matched > sent.index() && matched >= log.base().index()) {
      sent = log.id(matched);
    }
  }

  void onReject(Reject reject) {
    if (reject.attempt() != attempt) {
      return;
    }
    attempt++;
    long index = log.lastNotAfter(reject.hint());
    matched = Math.min(matched, index);
    if (index < log.base().index()) {
      sendSnapshot();
    } else {
      sent = log.id(index);
      resumed = index;
      snapshotBytes = 0;
    }
  }

  void onNewRound() {
    synced = -1;
    append(List.of());
  }

  /** Says that so many more bytes are about to be sent, which may take the leader a while. */
  void announce(long bytes) {
    long flight = bytes + flightBytes() + (matched < resumed ? snapshotBytes : 0);
    self.send(peer, new Heartbeat(self.term(), self.round(), self.commit(), sent.index(), flight));
  }

  void heartbeat() {
    announce(0);
    if (matched >= sent.index()) {
      movedAt = self.time.now();
    } else if (self.time.since(movedAt) > PROBE_AFTER) {
      movedAt = self.time.now();
      append(List.of());
    }
  }

  /** A follower may be waiting to apply the entry at {@code awaited}. */
  void flush(long awaited) {
    if (sent.index() < log.base().index() && settled() >= sent.index()) {
      sendSnapshot();
    }
    while (!hasSentAll()
        && settled() >= log.base().index()
        && flightBytes() < self.sizes.windowBytes()) {
      List<LogEntry> entries = log.after(sent.index(), self.sizes.messageBytes());
      append(entries);
      sent = log.id(sent.index() + entries.size());
      denseAppends = isSoonAfterAppend() ? Math.min(denseAppends + 1, DENSE_APPENDS) : 0;
      appendedAt = self.time.now();
    }
    // If no append comes after all, the flush of the next tick tells.
    if (toldCommit < Math.min(self.commit(), sent.index())
        && (toldCommit < awaited || denseAppends < DENSE_APPENDS || !isSoonAfterAppend())) {
      toldCommit = self.commit();
      self.send(peer, new Commit(self.term(), toldCommit));
    }
  }

  private boolean isSoonAfterAppend() {
    return self.time.since(appendedAt) < DENSE_GAP;
  }

  /** The index through which nothing is on its way. */
  private long settled() {
    return Math.min(Math.max(matched, resumed), sent.index());
  }

  private long flightBytes() {
    return settled() < log.base().index()
        ? self.sizes.windowBytes()
        : log.bytes(settled(), sent.index());
  }

  private void append(List<LogEntry> entries) {
    toldCommit = self.commit();
    self.send(peer, new Append(self.term(), self.round(), attempt, toldCommit, sent, entries));
  }

  private void sendSnapshot() {
    self.note(Event.SENT_SNAPSHOT);
    Snapshot snapshot = self.storage.snapshot();
    Rope state = snapshot.state();
    int offset = 0;
    do {
      Rope bytes = state.slice(offset, self.sizes.messageBytes());
      Snapshot.Header header = offset == 0 ? snapshot.header() : null;
      self.send(
          peer, new Piece(self.term(), snapshot.last(), header, state.length(), offset, bytes));
      offset += bytes.length();
    } while (offset < state.length());
    sent = snapshot.last();
    resumed = sent.index();
    snapshotBytes = state.length();
  }
}
