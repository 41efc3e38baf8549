package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Time.MS;
import static io.tidemark.consensus.raft.Time.SECOND;

import io.tidemark.consensus.raft.Message.TakeOver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Leads one term. Its own disk is one among the others: any majority of them commits. */
final class Leader implements Role {
  static final long MIN_QUORUM_WAIT = 500 * MS;
  private static final long HAND_OVER_WITHIN = 400 * MS;
  private static final long HEIR_STANDS_WITHIN = 30 * MS;
  private static final long HEIR_HEARD_WITHIN = 300 * MS;
  private static final long BETWEEN_HAND_OVERS = 5 * SECOND;

  private final Self self;
  private final FailureDetector health;
  private final Log log;
  private final List<Progress> followers = new ArrayList<>();

  /** The index of this term's first entry, which is empty. */
  private final long first;

  private final long epoch;

  private @Nullable Progress heir;
  private IntPredicate heirs = _ -> false;
  private boolean heirTold;
  private long handOverAt = Time.LONG_AGO;

  Leader(Self self, FailureDetector health) {
    this.self = self;
    this.health = health;
    this.log = self.log;
    for (int peer : self.peers) {
      followers.add(new Progress(self, peer));
    }
    epoch = self.random.nextLong(1, Long.MAX_VALUE);
    log.append(new LogEntry(self.term(), epoch, new byte[0]));
    first = log.lastIndex();
    followers.forEach(Progress::heartbeat);
  }

  Progress follower(int peer) {
    return followers.get(peer < self.rank ? peer : peer - 1);
  }

  boolean isReady(long applied) {
    return applied >= first && heir == null;
  }

  boolean isHandingOver() {
    return heir != null;
  }

  @Nullable EntryId propose(byte[] bytes) {
    if (self.isCrowded() || log.bytes(self.commit(), log.lastIndex()) > self.sizes.backlogBytes()) {
      self.note(Event.REFUSED_A_PROPOSAL);
      return null;
    }
    if (bytes.length > self.sizes.messageBytes()) {
      followers.forEach(follower -> follower.announce(bytes.length));
    }
    log.append(new LogEntry(self.term(), epoch, bytes));
    return log.last();
  }

  void onNewRound() {
    followers.forEach(Progress::onNewRound);
  }

  @Override
  public void flush() {
    advanceCommit();
    followers.forEach(Progress::flush);
    if (heir != null && !heirTold && heir.hasSentAll()) {
      heirTold = true;
      self.send(heir.peer, new TakeOver(self.term(), log.last()));
    }
  }

  private void advanceCommit() {
    long[] synced = new long[self.size];
    synced[self.rank] = self.storage.synced();
    for (Progress follower : followers) {
      synced[follower.peer] = follower.synced();
    }
    Arrays.sort(synced);
    long held = synced[self.size - self.majority];
    if (held <= self.commit()) {
      return;
    }
    if (held < first) {
      // A majority does not make an earlier term's entry safe: a later term's may yet replace it.
      self.note(Event.WITHHELD_AN_OLDER_TERM);
      return;
    }
    if (held > self.storage.synced()) {
      self.note(Event.COMMITTED_WITHOUT_OWN_DISK);
    }
    self.commit(held);
  }

  void heartbeat() {
    followers.forEach(Progress::heartbeat);
    boolean sick = health.isSick(self.rank);
    if (sick) {
      health.onPoorlyLed();
    }
    long sinceHandOver = self.time.since(handOverAt);
    if (heir != null && sinceHandOver > HAND_OVER_WITHIN) {
      self.note(Event.GAVE_UP_HANDING_OVER);
      health.onGaveUp();
      heir = null;
    } else if (heir != null && sinceHandOver > HEIR_STANDS_WITHIN) {
      tryAnotherHeir(heir);
    } else if (sick
        && sinceHandOver > BETWEEN_HAND_OVERS
        && health.mayReplace(self.rank)
        && handOver(health::hasBeenWell)) {
      self.note(Event.HANDED_OVER_WHEN_SICK);
    }
  }

  /** The order may be waiting for a lost packet to be sent again, and writes with it. */
  private void tryAnotherHeir(Progress told) {
    int place = followers.indexOf(told);
    for (int i = 1; i < followers.size(); i++) {
      Progress next = followers.get((place + i) % followers.size());
      if (isFit(next) && next.matched() == log.lastIndex()) {
        heir = next;
        heirTold = false;
        return;
      }
    }
  }

  private boolean isFit(Progress follower) {
    return follower.silence() < HEIR_HEARD_WITHIN
        && follower.isClose()
        && follower.synced() >= first
        && heirs.test(follower.peer)
        && !health.isSick(follower.peer);
  }

  boolean hasQuorum() {
    int heard = 1;
    for (Progress follower : followers) {
      long wait = Math.max(MIN_QUORUM_WAIT, 2 * health.patience(follower.peer));
      heard += follower.silence() < wait ? 1 : 0;
    }
    return heard >= self.majority;
  }

  /** Stops taking entries for a moment, if there is an heir that is not far behind. */
  boolean handOver(IntPredicate heirs) {
    if (heir == null) {
      this.heirs = heirs;
      heir =
          followers.stream()
              .filter(this::isFit)
              .max(Comparator.comparingLong(Progress::synced).thenComparingLong(Progress::matched))
              .orElse(null);
      heirTold = false;
      handOverAt = heir == null ? handOverAt : self.time.now();
    }
    return heir != null;
  }
}
