package io.tidemark.consensus.raft;

import io.tidemark.consensus.raft.Message.Answer;
import io.tidemark.core.Majority;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The peers' answers to one question of the {@link SafeStart}, and what they show. */
final class PeerAnswers {
  private final Self self;
  private final Map<String, Answer> byPeer = new TreeMap<>();

  /** Those that have introduced themselves with another history. They need not be peers. */
  private final Set<String> forkedCallers = new TreeSet<>();

  /** Where the peers were asked. */
  private Map<String, String> addresses;

  PeerAnswers(Self self) {
    this.self = self;
    this.addresses = self.contacts.addresses();
  }

  /**
   * Drops each answer that may be from a former member, as its name has turned out to be at another
   * address. Says whether any name has.
   */
  boolean followMoves() {
    Map<String, String> before = addresses;
    addresses = self.contacts.addresses();
    boolean moved = false;
    for (Map.Entry<String, String> now : addresses.entrySet()) {
      String address = now.getValue();
      if (!address.equals(before.getOrDefault(now.getKey(), address))) {
        moved = true;
        byPeer.remove(now.getKey());
      }
    }
    return moved;
  }

  void put(String peer, Answer answer) {
    byPeer.put(peer, answer);
  }

  void onForkedCaller(String name) {
    forkedCallers.add(name);
  }

  /** All that are known to be of another history, and not waived. */
  Set<String> forked() {
    var all = new TreeSet<>(forkedCallers);
    all.addAll(byPeer.keySet());
    all.removeIf(name -> sound(name) != null || isWaived(name));
    all.removeIf(name -> !isForked(name) && !forkedCallers.contains(name));
    return all;
  }

  void clear() {
    forkedCallers.clear();
    byPeer.clear();
  }

  @Nullable Answer get(String peer) {
    return byPeer.get(peer);
  }

  /** Null also if it is of another log, or another history. */
  @Nullable Answer sound(String peer) {
    return isForked(peer) ? null : ofThisLog(peer);
  }

  List<Answer> sound() {
    return byPeer.keySet().stream().map(this::sound).filter(Objects::nonNull).toList();
  }

  private @Nullable Answer ofThisLog(String peer) {
    Answer answer = byPeer.get(peer);
    return answer != null && answer.logId() != null && answer.logId().equals(self.logId())
        ? answer
        : null;
  }

  boolean isForked(String peer) {
    Answer answer = ofThisLog(peer);
    return answer != null && answer.fit().forksFrom(answer.log().fitOf(self.log));
  }

  /** Whether that peer is through its own safe start, in whichever history. */
  boolean hasStarted(String peer) {
    Answer answer = ofThisLog(peer);
    return answer != null && answer.started();
  }

  /** Whether a voter or caller is of another history, while no majority runs in this member's. */
  boolean showUndecidedFork(Members members) {
    return forked().stream().anyMatch(name -> members.counts(name) || forkedCallers.contains(name))
        && !members.isMajority(peer -> hasStarted(peer) && !isForked(peer));
  }

  /**
   * Entries with no epoch can be compared only while the peers still hold them, so they are trusted
   * only while all have such.
   */
  boolean isPastEarlierRelease(String peer) {
    Answer answer = sound(peer);
    return answer != null
        && !self.isEmpty()
        && self.log.last().epoch() == 0
        && answer.log().anchor().epoch() != 0;
  }

  /** The highest of this history. A member's own may be old, and is 0 on every empty disk. */
  long term() {
    return sound().stream()
        .mapToLong(Answer::term)
        .reduce(Math.max(self.term(), self.log.last().term()), Math::max);
  }

  boolean isWaived(String peer) {
    Set<String> waivers = self.settings.startWithout();
    return !waivers.isEmpty() && waivers.contains(peer + "@" + term());
  }

  /** Whether every peer has answered, and none has an entry of this member's log. */
  boolean showLogGone() {
    return self.peers().stream().allMatch(peer -> byPeer.containsKey(peer) || isWaived(peer))
        && self.peers().stream()
            .map(this::sound)
            .allMatch(answer -> answer == null || answer.last().index() < 0);
  }

  /** See {@link Self#membersVersion}. */
  long committedVersion() {
    return sound().stream()
        .mapToLong(Answer::membersVersion)
        .reduce(self.membersVersion(), Math::max);
  }

  /** Those of the best log. One that was added knows no voters until its log reaches a change. */
  Members newestMembers() {
    Members members = self.members();
    EntryId best = members.voters().isEmpty() ? EntryId.NONE : self.log.last();
    for (Answer answer : sound()) {
      if (best.isBelow(answer.last()) && !answer.members().voters().isEmpty()) {
        best = answer.last();
        members = answer.members();
      }
    }
    return members;
  }

  /**
   * Whether one has answered of each majority that this member may have been in.
   *
   * @param awaitsAll whether it is too early to do without any voter
   */
  boolean areEnough(Members newest, boolean awaitsAll) {
    return newest.version() >= committedVersion()
        && !awaitsLearner(newest)
        && setsToHear(newest).stream().allMatch(voters -> areEnoughOf(voters, awaitsAll));
  }

  /** An only voter that is told to join others may be on a disk from before its learners voted. */
  private boolean awaitsLearner(Members newest) {
    return self.settings.members().isEmpty()
        && newest.isOnlyVoter(self.name)
        && !newest.names().stream()
            .allMatch(name -> name.equals(self.name) || byPeer.containsKey(name) || isWaived(name));
  }

  private List<Set<String>> setsToHear(Members newest) {
    var sets = new ArrayList<>(newest.sets());
    if (newest.voters().equals(Set.of(self.name))) {
      // Nobody need answer an only voter, so it heeds any word of later ones.
      if (self.contacts.newest().version() > newest.version()) {
        sets.addAll(self.contacts.newest().sets());
      }
      // And it may have forgotten an election that it held with the last one to leave.
      if (!self.members().isOnlyVoter(self.name) && !newest.earlierVoters().isEmpty()) {
        sets.add(newest.earlierVoters());
      }
    }
    return sets;
  }

  /** A peer that is known to have lost its disk vouches for nothing, unless all have answered. */
  private boolean areEnoughOf(Set<String> voters, boolean awaitsAll) {
    boolean all = !voters.isEmpty();
    int witnesses = 0;
    for (String voter : voters) {
      Answer answer = sound(voter);
      all &= answer != null || isWaived(voter) || voter.equals(self.name);
      witnesses += isWaived(voter) || (answer != null && answer.last().index() >= 0) ? 1 : 0;
    }
    return all || (!awaitsAll && witnesses >= Math.max(1, Majority.toMeetEvery(voters.size())));
  }
}
