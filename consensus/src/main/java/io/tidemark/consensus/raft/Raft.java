package io.tidemark.consensus.raft;

import io.tidemark.consensus.raft.Message.Ack;
import io.tidemark.consensus.raft.Message.Answer;
import io.tidemark.consensus.raft.Message.Ask;
import io.tidemark.consensus.raft.Message.AskVote;
import io.tidemark.consensus.raft.Message.Fetch;
import io.tidemark.consensus.raft.Message.FromLeader;
import io.tidemark.consensus.raft.Message.InTerm;
import io.tidemark.consensus.raft.Message.Introduction;
import io.tidemark.consensus.raft.Message.Offer;
import io.tidemark.consensus.raft.Message.PreVote;
import io.tidemark.consensus.raft.Message.PreVoteGranted;
import io.tidemark.consensus.raft.Message.Pulse;
import io.tidemark.consensus.raft.Message.Reject;
import io.tidemark.consensus.raft.Message.Stale;
import io.tidemark.consensus.raft.Message.TakeOver;
import io.tidemark.consensus.raft.Message.Vote;
import io.tidemark.core.codec.Rope;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One member. Give it any inputs, then call {@link #flush}, and take {@link #nextWrite} and {@link
 * #nextCommitted} until they have no more. Each {@code clock} is a monotonic time in nanoseconds.
 *
 * <pre>
 * starting  -> no leader   enough peers have answered (SafeStart)
 * no leader -> follower    a message from this term's leader
 * no leader -> leader      it stood, and has a majority's synced votes, its own among them (Election)
 * follower  -> no leader   a later term, which it may begin itself
 * leader    -> no leader   a later term, or no word from a majority
 * any       -> starting    it has no entry, and all that had any have lost them (SafeStart)
 * starting  -> outdated    its journal has no epochs, and a majority's do. It must be given no more
 * </pre>
 */
public final class Raft {
  /** How often {@link #tick} is to be called. */
  public static final Duration TICK = Duration.ofNanos(Time.TICK);

  private final Self self;
  private final Members startedWith;
  private final SafeStart start;
  private final FailureDetector health;
  private final Election election;
  private final LogSalvage salvage;
  private final Introductions introductions;
  private @Nullable RaftRole role;
  private long applied = -1;

  /** Of the last leader that turned out to be of another history. */
  private @Nullable Long shunnedEpoch;

  /** What it tells its peers after it has dropped entries as a leader, until there is another. */
  private @Nullable EntryId lastKept;

  public Raft(Settings settings, Stored stored, long clock, RandomGenerator random, Output out) {
    self = new Self(settings, stored, clock, random, out);
    startedWith = self.members();
    start = new SafeStart(self);
    health = new FailureDetector(self);
    election = new Election(self, start, health);
    salvage = new LogSalvage(self);
    introductions = new Introductions(self, start, health);
  }

  public void tick(long clock) {
    self.time.tick(clock);
    start.tick();
    stepBackIfStartedOver();
    introductions.tick();
    boolean pulsed = health.tick();
    if (role instanceof Leader leader) {
      if (!leader.hasQuorum()) {
        self.note(Event.LOST_QUORUM, leader.silences());
        lastKept = leader.dropUncommitted();
        health.onPoorlyLed();
        role = null;
      } else if (pulsed) {
        leader.heartbeat();
      }
    } else if (role instanceof RaftFollower follower) {
      unlessForked(follower, follower::tick);
    } else if (pulsed && lastKept != null) {
      self.peers().forEach(this::sayWhatWasKept);
    }
    if (isLed()) {
      health.onLed();
      election.onLed();
    } else if (start.isDone() && !pollOrStand() && isStuck()) {
      health.strandedPeer().ifPresent(salvage::tick);
    }
  }

  /** Sets what its pulses ask the others to bear with. */
  public void state(Strain strain) {
    health.state(strain);
  }

  /** In how many nanoseconds it will give up its leader, if that comes before the next tick. */
  public OptionalLong patienceLeft() {
    long left = role instanceof RaftFollower follower ? follower.patienceLeft() : -1;
    return left >= 0 && left < Time.TICK ? OptionalLong.of(left + 1) : OptionalLong.empty();
  }

  /** To be called when that time is up, so that an election does not wait for a tick. */
  public void onPatienceEnded(long clock) {
    self.time.advance(clock);
    if (!isLed() && start.isDone()) {
      pollOrStand();
    }
  }

  /** Says whether it stood. */
  private boolean pollOrStand() {
    boolean wanted = election.poll();
    if (wanted) {
      stand(complaint());
    }
    return wanted;
  }

  private void sayWhatWasKept(String peer) {
    if (lastKept != null) {
      self.send(peer, new Stale(lastKept.term(), lastKept));
    }
  }

  /**
   * Drops what the leader of this term has dropped. Nobody else can have counted these copies, as
   * this member has been in no later term. If its disk is old, it only becomes a little older.
   */
  private void dropAfter(EntryId kept) {
    EntryId last = self.log.last();
    if (self.term() == kept.term()
        && last.hasLeaderOf(kept)
        && kept.isBelow(last)
        && !kept.isBelow(self.storage.committed())) {
      role = null;
      self.storage.forgetAfter(kept.index());
    }
  }

  /** A member that has given up its log id owes nothing to that log's leader or candidates. */
  private void stepBackIfStartedOver() {
    if (start.takeStartOver()) {
      role = null;
      election.withdraw();
    }
  }

  /** It has no leader, and may not stand. */
  private boolean isStuck() {
    return !isLed() && !start.allows(self.log.last());
  }

  private boolean isLed() {
    return role instanceof Leader
        || (role instanceof RaftFollower follower && follower.trustsLeader());
  }

  private boolean leaderLives() {
    return role instanceof RaftFollower follower && !follower.isSilent();
  }

  private String complaint() {
    return role instanceof RaftFollower follower ? follower.complaint() : "it knows of no leader";
  }

  private void stand(String why) {
    role = null;
    election.stand(why);
  }

  /** Takes a message from a member, or from one that may be. */
  public void receive(long clock, String from, Envelope envelope) {
    self.time.advance(clock);
    Message message = envelope.message();
    if (envelope.cluster() == self.cluster()) {
      sawIncarnation(from, envelope.incarnation());
    } else if (!(message instanceof Ask
        || message instanceof Answer
        || message instanceof Introduction)) {
      if (envelope.cluster() != 0 && self.logId() != null) {
        health.onStranger(from);
      }
      return;
    }
    switch (message) {
      case Ask ask -> {
        if (start.isNews(from, ask)) {
          sawIncarnation(self.name, self.random.nextLong());
        }
        sayWhatWasKept(from);
        start.answer(from, ask);
      }
      case Answer answer -> {
        start.onAnswer(from, answer);
        stepBackIfStartedOver();
      }
      case Introduction said -> introductions.onIntroduction(from, said, role instanceof Leader);
      case Pulse pulse -> health.onPulse(from, pulse);
      case PreVote ask -> onPreVote(from, ask);
      case PreVoteGranted granted -> onGranted(from, granted);
      case Stale(long _, EntryId kept) when kept != null -> dropAfter(kept);
      case InTerm inTerm -> onTermed(from, envelope.epoch(), inTerm);
    }
  }

  /** Takes a sign that the peer's process has ended. It need not be true. */
  public void onNoticeOfDeath(long clock, String peer) {
    self.time.advance(clock);
    if (role instanceof RaftFollower follower && follower.leader.equals(peer)) {
      follower.onNoticeOfDeath();
    }
  }

  /**
   * Takes a peer's word that another process runs under this member's name, and stops if the name
   * has since been given to another address.
   */
  public void onNamesake(Members theirs) {
    String own = startedWith.addresses().get(self.name);
    if (!self.isEmpty()
        && own != null
        && theirs.version() > startedWith.version()
        && theirs.version() >= members().version()
        && !own.equals(theirs.addresses().get(self.name))) {
      throw new RemovedException(theirs);
    }
  }

  private void sawIncarnation(String member, long incarnation) {
    if (self.sawIncarnation(member, incarnation)) {
      election.onNewRound();
      if (role instanceof Leader leader) {
        leader.onNewRound();
      }
    }
  }

  private void onPreVote(String from, PreVote ask) {
    if (!start.isDone()) {
      return;
    }
    if (ask.nextTerm() <= self.term()) {
      self.send(from, new Stale(self.term()));
    } else if (!isLed()
        && election.onPreVote(from, ask, leaderLives())
        && role instanceof RaftFollower follower) {
      follower.standStill();
    }
  }

  private void onGranted(String from, PreVoteGranted granted) {
    if (!isLed() && election.onGranted(from, granted, leaderLives())) {
      if (leaderLives()) {
        self.note(Event.STOOD_AGAINST_A_LATE_LEADER);
      }
      stand(complaint());
    }
  }

  private void onTermed(String from, long epoch, InTerm message) {
    if (!start.isDone()) {
      return;
    }
    if (message.term() < self.term()) {
      if (message instanceof FromLeader || message instanceof AskVote || message instanceof Fetch) {
        self.send(from, new Stale(self.term()));
      }
      return;
    }
    if (message.term() > self.term()) {
      boolean deposed = role instanceof Leader;
      if (role instanceof Leader leader && !leader.isHandingOver()) {
        self.note(
            Event.DEPOSED,
            "%s is in term %d. This origin's longest stall of the last second was %d ms"
                .formatted(from, message.term(), self.time.recentStall() / Time.MS));
      }
      role = null;
      self.promise(message.term(), null);
      election.onNewTerm();
      if (message instanceof AskVote) {
        election.onNewCandidate(deposed);
      }
    }
    switch (message) {
      case FromLeader order -> follow(from, epoch, order);
      case AskVote ask -> election.onAskVote(from, ask);
      case Vote vote -> election.onVote(from, vote);
      case Fetch fetch -> salvage.onFetch(from, fetch);
      case Offer offer -> {
        if (isStuck() && salvage.onOffer(from, offer)) {
          role = null;
        }
      }
      case Ack ack when role instanceof Leader leader ->
          leader.follower(from).ifPresent(follower -> follower.onAck(ack));
      case Reject reject when role instanceof Leader leader ->
          leader.follower(from).ifPresent(follower -> follower.onReject(reject));
      case Stale _ when role instanceof RaftFollower follower && follower.leader.equals(from) ->
          follower.onSignOfLife();
      case Ack _, Reject _, Stale _ -> {}
    }
  }

  private void follow(String from, long epoch, FromLeader message) {
    if (Objects.equals(shunnedEpoch, epoch)) {
      start.suspectFork();
      return;
    }
    if (role == null
        || (role instanceof RaftFollower old && old.epoch != epoch && old.isSilent())) {
      assume(new RaftFollower(self, health, from, epoch));
    }
    if (!(role instanceof RaftFollower follower) || follower.epoch != epoch) {
      // Only two histories can have two leaders in one term.
      start.suspectFork();
      return;
    }
    unlessForked(follower, () -> follower.onMessage(message));
    if (message instanceof TakeOver order
        && order.last().equals(self.log.last())
        && !follower.isOvertaken(order)
        && start.allows(order.last())) {
      self.note(Event.TOOK_OVER);
      stand(from + " has handed the lead over");
    }
  }

  /** Being a leader proves nothing, as one may have run on while the others went back. */
  private void unlessForked(RaftFollower follower, Runnable following) {
    try {
      following.run();
    } catch (ForkException _) {
      shunnedEpoch = follower.epoch;
      role = null;
      start.suspectFork();
    }
  }

  /** Whether this log has passed through that entry. */
  public boolean holds(EntryId id) {
    return self.log.holds(id);
  }

  /**
   * Whether its journal is from before release 0.4.0, while a majority that does not contradict it
   * has gone on. The machine has been given nothing of it. It must be set aside, and a new member
   * started with none.
   */
  public boolean isOutdated() {
    return start.isOutdated();
  }

  private void assume(RaftRole next) {
    role = next;
    lastKept = null;
    election.onLed();
    health.onChange();
  }

  /** Adds an entry, or returns null unless this member is leading and has room. */
  public @Nullable EntryId propose(byte[] entry) {
    if (entry.length == 0) {
      throw new IllegalArgumentException("an entry must not be empty");
    }
    return role instanceof Leader leader && leader.isReady(applied) ? leader.propose(entry) : null;
  }

  /**
   * Has followers hear at once when the last entry is committed. In a dense run of entries they
   * otherwise hear with the next, or at the next tick.
   */
  public void tellAtOnce() {
    if (role instanceof Leader leader) {
      leader.tellAtOnce();
    }
  }

  /**
   * Begins one change to the members of the {@link #status}. It ends by itself, under any leader.
   * Returns false, with nothing done, unless this member is leading, no other change has begun
   * since, and a new voter has nearly all of the log.
   */
  public boolean change(Members next) {
    return role instanceof Leader leader && leader.isReady(applied) && leader.change(next);
  }

  /** Lets that cluster add this member, which was told of no founders. */
  public void mayJoin(UUID logId) {
    introductions.mayJoin(logId);
  }

  /** The newest that it has heard of. */
  public Members members() {
    return self.contacts.newest();
  }

  /** Whether those are committed, and no change is under way. */
  public boolean isSettled() {
    return self.hasCommittedMembers()
        && !self.members().joint()
        && members().equals(self.members());
  }

  /** The last that its own log has. */
  public Members loggedMembers() {
    return self.members();
  }

  /** Where to reach all that it may send to, by name. */
  public Map<String, String> addresses() {
    return self.contacts.addresses();
  }

  /** By how many nanoseconds the round trip to a peer is longer than one within a region. */
  public long distance(String peer) {
    return health.distance(peer);
  }

  /** Begins to pass the lead to one of these peers, if any is fit. */
  public void handOver(Predicate<String> heirs) {
    if (role instanceof Leader leader) {
      leader.handOver(heirs);
    }
  }

  public boolean isHandingOver() {
    return role instanceof Leader leader && leader.isHandingOver();
  }

  /** Sends all that the inputs so far have made due. */
  public void flush() {
    if (election.flush()) {
      self.note(Event.WON);
      assume(new Leader(self, health));
    }
    if (role != null) {
      role.flush();
    }
  }

  /** The next write to begin. Its end must be reported. */
  public @Nullable DiskWrite nextWrite() {
    return start.isDone() ? self.storage.nextWrite() : null;
  }

  public void onSynced(long clock, DiskWrite write) {
    self.time.advance(clock);
    self.storage.onSynced(write);
  }

  public void onFailed(long clock, DiskWrite write, String reason) {
    self.time.advance(clock);
    self.storage.onFailed(write, reason);
  }

  /** The machine's next step, which counts as applied from now on. */
  public @Nullable Committed nextCommitted() {
    if (!self.hasJoined()) {
      return null;
    }
    Snapshot snapshot = self.storage.snapshot();
    boolean opening = applied < 0 && snapshot.last().index() >= 0;
    if (opening || applied < self.log.base().index()) {
      applied = snapshot.last().index();
      return new Committed.Jump(snapshot);
    }
    if (applied == self.commit()) {
      return null;
    }
    applied++;
    return new Committed.Entry(self.log.id(applied), self.log.entry(applied).soundBytes());
  }

  /**
   * The last entry applied, if it is time for a snapshot there. Members differ in when, so that
   * their disks are not all busy at once.
   */
  public @Nullable EntryId snapshotDue() {
    long last = self.storage.snapshot().last().index();
    if (applied <= last || self.log.bytes(last, applied) < self.sizes.snapshotBytes()) {
      return null;
    }
    long rank =
        self.contacts.peers().stream().filter(peer -> peer.compareTo(self.name) < 0).count();
    long dueBytes = self.sizes.snapshotBytes() + self.sizes.snapshotBytes() * rank / 16;
    return self.log.bytes(last, applied) >= dueBytes ? self.log.id(applied) : null;
  }

  /** Takes a snapshot that {@link #snapshotDue} asked for, unless the leader's has overtaken it. */
  public void onSnapshot(EntryId last, Rope state) {
    if (last.index() > self.storage.snapshot().last().index()) {
      self.storage.compact(new Snapshot(self.log.headerAt(last.index()), state));
    }
  }

  public @Nullable UUID logId() {
    return self.logId();
  }

  public long term() {
    return self.term();
  }

  public boolean isStarted() {
    return start.isDone();
  }

  public boolean isLeading() {
    return role instanceof Leader leader && leader.isReady(applied);
  }

  public @Nullable String leader() {
    return switch (role) {
      case null -> null;
      case Leader _ -> self.name;
      case RaftFollower follower -> follower.isGone() ? null : follower.leader;
    };
  }

  public RaftStatus status() {
    var sick = new TreeMap<String, String>();
    for (String member : self.contacts.newest().names()) {
      String trouble = health.trouble(member);
      if (trouble != null) {
        sick.put(member, trouble);
      }
    }
    return new RaftStatus(
        logId(),
        isStarted(),
        term(),
        leader(),
        isLeading(),
        waitingFor(),
        Collections.unmodifiableMap(sick),
        members(),
        isSettled(),
        start.startedWithout());
  }

  private @Nullable String waitingFor() {
    if (!start.isDone()) {
      return start.awaited(health);
    }
    return health
        .strandedPeer()
        .filter(_ -> isStuck())
        .map(peer -> peer + ", whose log is the longest")
        .orElse(null);
  }

  /** For the simulator's invariants. */
  Self self() {
    return self;
  }

  /** Likewise. */
  EntryId floor() {
    return start.floor();
  }
}
