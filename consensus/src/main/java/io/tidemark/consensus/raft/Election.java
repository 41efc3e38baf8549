package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Time.MS;
import static io.tidemark.consensus.raft.Time.SECOND;

import io.tidemark.consensus.raft.Message.AskVote;
import io.tidemark.consensus.raft.Message.PreVote;
import io.tidemark.consensus.raft.Message.PreVoteGranted;
import io.tidemark.consensus.raft.Message.Vote;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Standing and voting. A member that trusts no leader polls its peers, and stands only once a
 * majority would vote for it. So one that is cut off, paused or far behind deposes nobody.
 */
final class Election {
  /** The least time that a candidate is given, once the vote for it is on disk. */
  private static final long TERM_TIME = 100 * MS;

  private static final long HEAD_START = 30 * MS;
  private static final int MAX_DOUBLINGS = 4;
  private static final long SICK_HANDICAP = 300 * MS;

  /**
   * One that is no voter stands only in case its log is the longest, and no voter can be elected.
   */
  private static final long NON_VOTER_HANDICAP = SECOND;

  private static final long POLL_LASTS = 2 * SECOND;
  private static final long YIELD_EVERY = SECOND;

  /** While a late leader still adds to the voters' logs, only the answers to the last poll hold. */
  static final long GRANT_LASTS = Time.TICK + 2 * MS;

  private final Self self;
  private final SafeStart start;
  private final FailureDetector health;
  private final Time time;

  /** The members that granted this poll, and when; empty if there is no poll. */
  private final Map<String, Long> grants = new HashMap<>();

  private final Set<String> votes = new HashSet<>();
  private long poll;
  private long polledAt;
  private boolean standing;

  private @Nullable String owedTo;
  private long owedRound;
  private long trustedAt;
  private long ledAt;
  private long restUntil;
  private long loyalUntil;
  private long yieldedAt = Time.LONG_AGO;
  private int vainTerms;

  Election(Self self, SafeStart start, FailureDetector health) {
    this.self = self;
    this.start = start;
    this.health = health;
    this.time = self.time;
  }

  void withdraw() {
    grants.clear();
    standing = false;
    owedTo = null;
  }

  void onNewTerm() {
    withdraw();
    vainTerms = Math.min(vainTerms + 1, MAX_DOUBLINGS + 1);
  }

  /** A majority has told that candidate to stand, so even one who refuses it gives it a moment. */
  void onNewCandidate(boolean deposed) {
    // A leader that is being voted out has the longest log, and would win the next term.
    restUntil = time.now() + (deposed ? SICK_HANDICAP : HEAD_START) + health.allowance();
    // If the candidate then fails, a longer log is needed, however sick its member.
    trustedAt = Time.LONG_AGO;
  }

  /** There is a leader that this member trusts, or is. */
  void onLed() {
    grants.clear();
    standing = false;
    vainTerms = 0;
    trustedAt = time.now();
    ledAt = trustedAt;
    restUntil = trustedAt;
    loyalUntil = trustedAt;
  }

  /** To be called at each tick without such a leader. Says whether a majority wants it to stand. */
  boolean poll() {
    if (standing) {
      askForVotes();
    }
    if (time.now() < restUntil
        || !self.storage.isBallotSynced()
        || !start.allows(self.log.last())
        || !health.hearsMajority()
        || (health.isSick(self.name) && time.since(trustedAt) < SICK_HANDICAP)
        || (!self.members().counts(self.name) && time.since(ledAt) < NON_VOTER_HANDICAP)) {
      grants.clear();
      return false;
    }
    if (grants.isEmpty() || time.since(polledAt) > POLL_LASTS) {
      grants.clear();
      grants.put(self.name, time.now());
      poll = self.random.nextLong();
      polledAt = time.now();
    }
    for (String peer : self.peers()) {
      self.send(peer, new PreVote(self.term() + 1, poll, self.log.last()));
    }
    return self.members().isMajority(grants::containsKey);
  }

  /** For a member that trusts no leader. Says whether it granted: a refusal is silent. */
  boolean onPreVote(String from, PreVote ask, boolean leaderLives) {
    if (!grants.isEmpty() && ask.last().isBelow(self.log.last())) {
      // The asker may have still trusted its leader when this member last polled.
      self.send(from, new PreVote(self.term() + 1, poll, self.log.last()));
    }
    if (time.now() < loyalUntil || !self.storage.isBallotSynced() || !isGoodEnough(ask.last())) {
      return false;
    }
    self.send(from, new PreVoteGranted(ask.poll(), self.storage.committed()));
    // Of two that poll at once, one makes way. It does so seldom, in case the other cannot win.
    boolean precedes =
        !grants.isEmpty() && self.name.compareTo(from) < 0 && ask.last().equals(self.log.last());
    if (!precedes && time.since(yieldedAt) > YIELD_EVERY) {
      if (!grants.isEmpty()) {
        self.note(Event.YIELDED_TO_A_RIVAL);
      }
      yieldedAt = time.now();
      rest();
    } else if (!precedes && leaderLives) {
      // Followers find a leader late one by one, and the last would let two stand at once.
      grants.clear();
    }
    return true;
  }

  /** Says whether a majority now wants it to stand. */
  boolean onGranted(String from, PreVoteGranted granted, boolean leaderLives) {
    if (!grants.isEmpty() && granted.poll() == poll && self.log.holds(granted.committed())) {
      grants.put(from, time.now());
    }
    if (leaderLives) {
      grants
          .entrySet()
          .removeIf(grant ->
              !grant.getKey().equals(self.name) && time.since(grant.getValue()) > GRANT_LASTS);
    }
    return self.members().isMajority(grants::containsKey);
  }

  /** Asks for votes while its own is still on its way to the disk. */
  void stand(String why) {
    self.note(standing ? Event.STOOD_AGAIN : Event.STOOD, why);
    onNewTerm();
    self.promise(self.term() + 1, self.name);
    standing = true;
    votes.clear();
    owedTo = self.name;
    askForVotes();
  }

  void onNewRound() {
    votes.retainAll(Set.of(self.name));
  }

  private void askForVotes() {
    for (String peer : self.peers()) {
      if (!votes.contains(peer)) {
        self.send(peer, new AskVote(self.term(), self.round(), self.log.last()));
      }
    }
  }

  /** For a request of this term. */
  void onAskVote(String from, AskVote ask) {
    String vote = self.storage.ballot().vote();
    if (vote != null && !vote.equals(from)) {
      self.note(Event.REFUSED_SECOND_VOTE);
    } else if (isGoodEnough(ask.last())) {
      if (vote == null) {
        self.promise(self.term(), from);
        loyalUntil = Long.MAX_VALUE;
      }
      owedTo = from;
      owedRound = ask.round();
    }
  }

  private boolean isGoodEnough(EntryId last) {
    if (last.isBelow(self.log.last())) {
      return false;
    }
    if (!start.allows(last)) {
      self.note(Event.REFUSED_BY_FLOOR);
      return false;
    }
    return true;
  }

  /** For a vote of this term. */
  void onVote(String from, Vote vote) {
    if (standing && vote.round() == self.round() && self.log.holds(vote.committed())) {
      votes.add(from);
    }
  }

  /** Casts a vote once it is on disk. Says whether this member has won. */
  boolean flush() {
    if (!self.storage.isBallotSynced()) {
      return false;
    }
    if (self.name.equals(owedTo)) {
      votes.add(self.name);
      rest();
    } else if (owedTo != null) {
      self.send(owedTo, new Vote(self.term(), owedRound, self.storage.committed()));
    }
    owedTo = null;
    if (loyalUntil == Long.MAX_VALUE) {
      rest();
      loyalUntil = restUntil;
    }
    return standing && self.members().isMajority(votes::contains);
  }

  /** Gives a candidate its time: more, after each term that found no leader. */
  private void rest() {
    long least =
        (TERM_TIME << Math.max(0, vainTerms - 1)) + Math.min(2 * health.sharedLateness(), SECOND);
    restUntil = time.now() + health.allowance() + least + self.random.nextLong(least);
    grants.clear();
  }
}
