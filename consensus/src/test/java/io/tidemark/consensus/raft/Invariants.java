package io.tidemark.consensus.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/** What must hold after every event. An event changes one member, so that one is checked. */
final class Invariants {
  /** A broken invariant, as against any other failure. */
  static final class Broken extends AssertionError {
    private static final long serialVersionUID = 1;

    Broken(String invariant, Site site) {
      super(invariant + ": broken by " + site.name);
    }
  }

  private record Made(EntryId previous, byte[] bytes) {}

  /** A committed entry, the term in which that was first seen, and the state that it leaves. */
  private record Settled(EntryId id, byte[] bytes, long inTerm, long state) {}

  private final List<Site> sites;
  private final Map<Long, Long> leaders = new HashMap<>();
  private final Map<EntryId, Made> made = new HashMap<>();
  private final List<Settled> committed = new ArrayList<>();
  private UUID logId;
  private long electedTerm;

  private Members members;
  private Members electors;
  private final Map<String, Long> aloneAt = new HashMap<>();
  private final Set<String> everRemoved = new HashSet<>();

  Invariants(List<Site> sites, List<String> founders) {
    this.sites = sites;
    members = new Settings(founders.getFirst(), founders, Set.of(), 1).founders();
    electors = members;
    noteIfAlone(members);
  }

  private void noteIfAlone(Members set) {
    if (set != null && set.voters().size() == 1 && !set.joint()) {
      aloneAt.merge(set.voters().iterator().next(), set.version(), Math::max);
    }
  }

  /** As last committed. */
  Members members() {
    return members;
  }

  /** Now, or in any time of which some disk has yet to learn the end. */
  boolean mayBeOnlyVoter(Site site) {
    long oldest =
        sites.stream()
            .filter(any -> any == site || any.synced.holds(committed(Math.min(0, commit()))))
            .mapToLong(any -> any.synced.membersVersion())
            .reduce(members.version(), Math::min);
    return aloneAt.getOrDefault(site.name, -1L) >= oldest;
  }

  /** Null before the first commit. */
  UUID logId() {
    return logId;
  }

  private boolean isMajority(Members of, Predicate<Site> test) {
    int ofNew = 0;
    int ofEarlier = 0;
    for (Site site : sites) {
      if (test.test(site)) {
        ofNew += of.voters().contains(site.name) ? 1 : 0;
        ofEarlier += of.earlierVoters().contains(site.name) ? 1 : 0;
      }
    }
    return 2 * ofNew > of.voters().size()
        && (!of.joint() || 2 * ofEarlier > of.earlierVoters().size());
  }

  private static void require(boolean holds, String invariant, Site site) {
    if (!holds) {
      throw new Broken(invariant, site);
    }
  }

  long commit() {
    return committed.size() - 1L;
  }

  EntryId committed(long index) {
    return index < 0 ? EntryId.NONE : committed.get((int) index).id;
  }

  void check(Site site) {
    if (site.foreign || site.abandoned) {
      return;
    }
    Self self = site.raft.self();
    RaftLog log = self.log;
    require(self.term() >= site.seenTerm, "no term goes back", site);
    site.seenTerm = self.term();
    if (self.commit() >= 0) {
      logId = logId == null ? self.logId() : logId;
      require(logId.equals(self.logId()), "all commits are of one log", site);
    }
    logsMatch(site, log);
    commitsAgree(site, self);
    if (site.leads()) {
      Long earlier = leaders.putIfAbsent(self.term(), self.life);
      require(earlier == null || earlier == self.life, "one leader a term", site);
      if (self.term() > electedTerm) {
        electedTerm = self.term();
        electors = self.members();
      }
      long index = commit();
      while (index >= 0 && committed.get((int) index).inTerm > self.term()) {
        index--;
      }
      require(holds(log, committed(index)), "a leader holds all that was committed before", site);
    }
    noBetterLogLacksACommit(site);
    aMajorityRemembers(site);
  }

  /** Otherwise the rest could elect a second leader, or one that lacks the newest commit. */
  private void aMajorityRemembers(Site site) {
    EntryId newest = committed(commit());
    Predicate<Site> started = any -> any.isUp() && any.raft.isStarted();
    Predicate<Site> unbound =
        any ->
            any.raft.term() < electedTerm
                || (any.raft.term() == electedTerm && isFree(any.raft.self()));
    Predicate<Site> unaware =
        any -> any.raft.self().log.last().isBelow(newest) && any.raft.floor().isBelow(newest);
    require(
        electedTerm == 0 || !isMajority(electors, started.and(unbound)),
        "no majority forgets an election",
        site);
    require(!isMajority(members, started.and(unaware)), "no majority forgets a commit", site);
  }

  private static boolean isFree(Self self) {
    return self.storage.ballot().vote() == null;
  }

  private static boolean holds(RaftLog log, EntryId committed) {
    return committed.index() < log.base().index() || log.has(committed);
  }

  /** Or it could be elected, and replace that entry. */
  private void noBetterLogLacksACommit(Site site) {
    RaftLog log = site.raft.self().log;
    EntryId newest = committed(commit());
    require(
        log.last().isBelow(newest) || holds(log, newest),
        "a log that ends after a committed entry holds it",
        site);
  }

  private void logsMatch(Site site, RaftLog log) {
    long from = log.has(site.seenLast) ? site.seenLast.index() : log.base().index();
    for (long index = from + 1; index <= log.lastIndex(); index++) {
      var entry = new Made(log.id(index - 1), log.entry(index).bytes());
      noteIfAlone(log.entry(index).members());
      Made first = made.putIfAbsent(log.id(index), entry);
      require(
          first == null
              || (first.previous.equals(entry.previous) && Arrays.equals(first.bytes, entry.bytes)),
          "logs that share an entry share all before it",
          site);
    }
    if (!site.seenLast.equals(log.last())
        && log.membersSince() > site.raft.self().storage.snapshot().last().index()) {
      long since = log.membersSince();
      require(
          since <= log.lastIndex() && log.members().equals(log.entry(since).members()),
          "the members are those of the log",
          site);
    }
    site.seenLast = log.last();
  }

  private void commitsAgree(Site site, Self self) {
    RaftLog log = self.log;
    require(self.commit() <= log.lastIndex(), "a member holds what it has committed", site);
    if (self.commit() <= commit()) {
      require(holds(log, committed(self.commit())), "a committed entry never changes", site);
      return;
    }
    require(site.leads(), "only a leader commits first", site);
    require(log.has(committed(commit())), "a committed entry never changes", site);
    for (long index = commit() + 1; index <= self.commit(); index++) {
      EntryId id = log.id(index);
      byte[] bytes = log.entry(index).bytes();
      Members named = log.entry(index).members();
      members = named == null ? members : named;
      everRemoved.addAll(members.removed().keySet());
      require(
          isMajority(self.members(), other -> other.hasSynced(id))
              && (named == null || isMajority(named, other -> other.hasSynced(id))),
          "a committed entry is on a majority's synced disks",
          site);
      committed.add(new Settled(id, bytes, self.term(), next(state(index - 1), bytes)));
    }
    sites.stream()
        .filter(any -> any.isUp() && !any.foreign && !any.abandoned)
        .forEach(this::noBetterLogLacksACommit);
  }

  static long next(long state, byte[] entry) {
    return state * 1_000_003 + Arrays.hashCode(entry);
  }

  private long state(long index) {
    return index < 0 ? 0 : committed.get((int) index).state;
  }

  void onApplied(Site site, EntryId id, long state) {
    require(
        id.index() <= commit() && id.equals(committed(id.index())) && state == state(id.index()),
        "all machines pass through the same states",
        site);
  }

  void onSend(Site site, Site to, Message message) {
    Ballot ballot = site.synced.ballot;
    if (message instanceof Message.Vote vote) {
      require(
          ballot.term() == vote.term() && to.name.equals(ballot.vote()),
          "a vote is on disk before it is cast",
          site);
    } else if (message instanceof Message.Ack ack && !site.foreign && ack.synced() > commit()) {
      RaftLog log = site.raft.self().log;
      require(ack.term() >= ballot.term(), "nothing is acknowledged after a later promise", site);
      require(
          ack.synced() <= log.lastIndex() && site.synced.holds(log.id(ack.synced())),
          "an entry is on disk before it is acknowledged",
          site);
    }
  }

  /** The newest committed entry that a disk holds. */
  EntryId newestOn(Synced disk) {
    long index = commit();
    while (index >= 0 && !disk.holds(committed(index))) {
      index--;
    }
    return committed(index);
  }

  /**
   * The newest entry on a disk that was committed in its own term. All before it is safe there. A
   * later one may yet be replaced by a deposed leader's, as this disk was not counted for it.
   */
  EntryId anchoredOn(Synced disk) {
    int index = (int) newestOn(disk).index();
    while (index >= 0 && committed.get(index).inTerm != committed(index).term()) {
      index--;
    }
    return committed(index);
  }

  /** For each write and each start, unless the disk was swapped or spoiled. */
  void onDiskChange(Site site, Ballot before, EntryId newestBefore) {
    Ballot after = site.synced.ballot;
    require(site.synced.holds(newestBefore), "no disk drops a committed entry", site);
    boolean voteKept =
        before.vote() == null
            || before.vote().equals(after.vote())
            || Ballot.NOBODY.equals(after.vote());
    require(
        after.term() > before.term() || (after.term() == before.term() && voteKept),
        "no term or vote goes back on disk",
        site);
  }

  void onRemoved(Site site) {
    require(everRemoved.contains(site.name), "only a removed member stops", site);
  }

  void onOutvoted(Site site) {
    require(site.foreign || !site.forgot.isEmpty(), "no sound journal is outvoted", site);
  }

  void onDamage(Site site) {
    require(!site.forgot.isEmpty(), "no crash looks like damage", site);
  }
}
