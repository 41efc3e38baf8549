package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Time.MS;
import static io.tidemark.consensus.raft.Time.SECOND;
import static java.util.stream.Collectors.joining;

import io.tidemark.consensus.raft.Message.TakeOver;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Leads one term. Its own disk is one among the others: any majority of them commits. */
final class Leader implements RaftRole {
  static final long MIN_QUORUM_WAIT = 500 * MS;
  private static final long HAND_OVER_WITHIN = 400 * MS;
  private static final long HEIR_STANDS_WITHIN = 30 * MS;
  private static final long HEIR_HEARD_WITHIN = 300 * MS;
  private static final long BETWEEN_HAND_OVERS = 5 * SECOND;

  private final Self self;
  private final FailureDetector health;
  private final RaftLog log;
  private final Map<String, Progress> followers = new TreeMap<>();

  /** The index of this term's first entry, which is empty. */
  private final long first;

  private final long epoch;

  private @Nullable Progress heir;
  private Predicate<String> heirs = _ -> false;
  private boolean heirTold;
  private long awaited = -1;
  private long handOverAt = Time.LONG_AGO;

  Leader(Self self, FailureDetector health) {
    this.self = self;
    this.health = health;
    this.log = self.log;
    enlist();
    epoch = self.random.nextLong(1, Long.MAX_VALUE);
    log.append(new LogEntry(self.term(), epoch, new byte[0]));
    first = log.lastIndex();
    followers.values().forEach(Progress::heartbeat);
  }

  /**
   * For a leader that steps down unheard. Only it could have counted its copies of these entries,
   * so it may forget them, as if they had never reached its disk. Kept, they would be committed
   * after the outage, with dates from before it.
   *
   * @return the last entry that it kept, or null if it dropped none
   */
  @Nullable EntryId dropUncommitted() {
    long kept = Math.max(first, self.commit());
    if (log.lastIndex() <= kept || !self.hasCommittedMembers()) {
      return null;
    }
    self.storage.forgetAfter(kept);
    return log.last();
  }

  /** Keeps a follower for each other member. */
  private void enlist() {
    followers.keySet().retainAll(self.members().names());
    for (String name : self.members().names()) {
      if (!name.equals(self.name)) {
        followers.computeIfAbsent(name, _ -> new Progress(self, name));
      }
    }
  }

  Optional<Progress> follower(String peer) {
    return Optional.ofNullable(followers.get(peer));
  }

  /** See {@link Raft#change}. */
  boolean change(Members next) {
    Members now = self.members();
    boolean mayBegin =
        next.version() == now.version() + 1
            && !now.joint()
            && self.hasCommittedMembers()
            && followers.values().stream()
                .filter(follower -> next.counts(follower.peer) && !now.counts(follower.peer))
                .allMatch(this::isLevel);
    if (mayBegin) {
      append(next);
    }
    return mayBegin;
  }

  private void append(Members next) {
    log.append(new LogEntry(self.term(), epoch, new byte[0]).with(next));
    enlist();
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
      followers.values().forEach(follower -> follower.announce(bytes.length));
    }
    log.append(new LogEntry(self.term(), epoch, bytes));
    return log.last();
  }

  void tellAtOnce() {
    awaited = log.lastIndex();
  }

  void onNewRound() {
    followers.values().forEach(Progress::onNewRound);
  }

  @Override
  public void flush() {
    advanceCommit();
    if (self.members().joint()
        && self.commit() >= first
        && self.hasCommittedMembers()
        && heir == null) {
      append(self.members().settled());
    }
    followers.values().forEach(follower -> follower.flush(awaited));
    if (heir != null && !heirTold && heir.hasSentAll()) {
      heirTold = true;
      self.send(heir.peer, new TakeOver(self.term(), log.last()));
    }
  }

  private void advanceCommit() {
    long held = self.members().reachedByMajority(this::synced);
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

  private long synced(String member) {
    Progress follower = followers.get(member);
    return follower == null ? self.storage.synced() : follower.synced();
  }

  void heartbeat() {
    followers.values().forEach(Progress::heartbeat);
    if (self.commit() >= first) {
      self.onLevel();
    }
    boolean sick = health.isSick(self.name);
    if (sick) {
      health.onPoorlyLed();
    }
    long sinceHandOver = self.time.since(handOverAt);
    if (heir != null && sinceHandOver > HAND_OVER_WITHIN + 2 * health.allowance(heir.peer)) {
      self.note(Event.GAVE_UP_HANDING_OVER);
      health.onGaveUp();
      heir = null;
    } else if (heir != null && sinceHandOver > HEIR_STANDS_WITHIN + health.allowance(heir.peer)) {
      tryAnotherHeir(heir);
    } else if (heir == null
        && !self.members().counts(self.name)
        && self.hasCommittedMembers()
        && handOver(_ -> true)) {
      self.note(Event.HANDED_OVER_AS_NO_VOTER);
    } else if (sick
        && sinceHandOver > BETWEEN_HAND_OVERS
        && health.mayReplace(self.name)
        && handOver(health::hasBeenWell)) {
      self.note(Event.HANDED_OVER_WHEN_SICK, health.diagnosis());
    }
  }

  /** The order may be waiting for a lost packet to be sent again, and writes with it. */
  private void tryAnotherHeir(Progress told) {
    List<Progress> all = List.copyOf(followers.values());
    int place = all.indexOf(told);
    for (int i = 1; i < all.size(); i++) {
      Progress next = all.get((place + i) % all.size());
      if (isFit(next) && next.matched() == log.lastIndex()) {
        heir = next;
        heirTold = false;
        return;
      }
    }
  }

  private boolean isLevel(Progress follower) {
    return follower.silence() < HEIR_HEARD_WITHIN
        && follower.isClose()
        && follower.synced() >= first;
  }

  private boolean isFit(Progress follower) {
    return isLevel(follower)
        && self.members().voters().contains(follower.peer)
        && heirs.test(follower.peer)
        && !health.isSick(follower.peer);
  }

  boolean hasQuorum() {
    return self.members()
        .isMajority(member -> {
          Progress follower = followers.get(member);
          return follower == null
              || follower.silence()
                  < Math.max(MIN_QUORUM_WAIT, 2 * health.patience(member))
                      + health.allowance(member);
        });
  }

  /** For how long each follower has not answered, in words. */
  String silences() {
    return followers.values().stream()
        .map(follower -> follower.peer + " last answered " + follower.silence() / MS + " ms ago")
        .collect(joining(", "));
  }

  /** Stops taking entries for a moment, if there is an heir that is not far behind. */
  boolean handOver(Predicate<String> heirs) {
    if (heir == null) {
      this.heirs = heirs;
      heir =
          followers.values().stream()
              .filter(this::isFit)
              .max(Comparator.comparingLong(Progress::synced).thenComparingLong(Progress::matched))
              .orElse(null);
      heirTold = false;
      handOverAt = heir == null ? handOverAt : self.time.now();
    }
    return heir != null;
  }
}
