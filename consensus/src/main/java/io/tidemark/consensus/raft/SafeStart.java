package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Time.MS;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.tidemark.consensus.raft.Message.Answer;
import io.tidemark.consensus.raft.Message.Ask;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member whose disk is old or empty from breaking the promises that it has forgotten.
 *
 * <p>A restored disk looks like any other, so at every start a member first asks enough peers that
 * one of them was in each majority that it was in. It takes their highest term and gives up its
 * vote there. Their best last entry is its <em>floor</em>: it votes for no log below that, its own
 * included. The voters that it must hear from are those of that best log, as its own may name old
 * ones.
 *
 * <p>A log's first entry is made only under an id that is <em>founding</em>: it was drawn among the
 * very processes that run now, and none is known to have an entry. An empty member that holds any
 * other id has only borrowed it, and gives it up once no peer has entries of that log.
 *
 * <p>Members that all went back to old disks have abandoned a history, and a disk of it may turn up
 * later. An answer from another history than this member's counts as none. A member that hears of
 * another history starts only if a majority already runs in its own. Otherwise it changes nothing,
 * and waits for the operator: most disks may be the wrong ones, and its own the only good one.
 */
final class SafeStart {
  private static final long ASK_EVERY = 50 * MS;

  /** How long a voter that is not needed is awaited, and the pause before the floor is checked. */
  private static final long GRACE = 500 * MS;

  /** How long an only voter listens, in case others have joined since its disk was written. */
  private static final long LONE_WAIT = 250 * MS;

  private static final long SUSPICION_LASTS = 2 * GRACE;

  private final Self self;
  private final PeerAnswers answers;
  private final Map<String, Long> lives = new HashMap<>();
  private boolean started;
  private boolean startedOver;
  private boolean founding;
  private EntryId floor = EntryId.NONE;
  private boolean outdated;
  private Set<String> startedWithout = Set.of();
  private long suspectedAt = Time.LONG_AGO;
  private long nonce;
  private long askingSince;
  private long askAt;

  SafeStart(Self self) {
    this.self = self;
    this.answers = new PeerAnswers(self);
    this.nonce = self.random.nextLong();
    if (self.isEmpty()) {
      // Or a cluster that lost every log would begin a new history under the old id.
      join(null);
    }
  }

  boolean isDone() {
    return started;
  }

  EntryId floor() {
    return floor;
  }

  /** See {@link Raft#isOutdated}. */
  boolean isOutdated() {
    return outdated;
  }

  /** The peers whose waivers held at the start. */
  Set<String> startedWithout() {
    return startedWithout;
  }

  void onForkedCaller(String name) {
    if (!started) {
      answers.onForkedCaller(name);
    }
  }

  /** A leader is of another history. The peers are asked which of the two they are of. */
  void suspectFork() {
    suspectedAt = self.time.now();
  }

  private boolean suspectsFork() {
    return self.time.since(suspectedAt) < SUSPICION_LASTS;
  }

  /** Whether it has started over since the last call. It may be through again already. */
  boolean takeStartOver() {
    boolean did = startedOver;
    startedOver = false;
    return did;
  }

  /** Whether a log that ends so holds all that this member may have forgotten. */
  boolean allows(EntryId last) {
    return !last.isBelow(floor) && (founding || last.index() >= 0);
  }

  private boolean isAsking() {
    return !outdated
        && (!started || !self.hasJoined() || suspectsFork() || !allows(self.log.last()));
  }

  void tick() {
    if (isAsking() && self.time.now() >= askAt) {
      askAt = self.time.now() + ASK_EVERY;
      followMoves();
      for (String peer : self.peers()) {
        self.send(peer, new Ask(self.life, nonce, self.outline()));
      }
      review();
    }
  }

  /** Says whether this is the first question from that process. */
  boolean isNews(String from, Ask ask) {
    Long before = lives.put(from, ask.life());
    boolean news = before == null || before != ask.life();
    if (news && before != null && self.isEmpty()) {
      // Its former process may have saved entries that this member never heard of.
      founding = false;
      askAfresh();
    }
    return news;
  }

  /**
   * The answer goes to this member's own address for that name, so a namesake from another cluster
   * never gets it.
   */
  void answer(String to, Ask ask) {
    self.send(to, ownAnswer(ask.nonce(), ask.log()));
  }

  private Answer ownAnswer(long to, Outline asker) {
    return new Answer(
        to,
        self.logId(),
        founding && self.isEmpty(),
        started,
        self.term(),
        self.outline(),
        asker.fitOf(self.log),
        self.members(),
        self.membersVersion());
  }

  void onAnswer(String from, Answer answer) {
    followMoves();
    if (answer.nonce() == nonce && isAsking()) {
      answers.put(from, answer);
      review();
    }
  }

  /** The answer from a peer's former address may still be on its way. */
  private void followMoves() {
    if (answers.followMoves()) {
      nonce = self.random.nextLong();
    }
  }

  private void review() {
    if (started && isOutvoted()) {
      throw new AbandonedHistoryException(answers.forked());
    }
    if (!started && self.members().isMajority(answers::isPastEarlierRelease)) {
      outdated = true;
    } else {
      reviewFloor();
    }
  }

  /**
   * A member that has run with a leader since its start is outvoted only once the others have a
   * leader too. Until then their disks may all be wrong.
   */
  private boolean isOutvoted() {
    return (!self.hasJoined() || suspectsFork())
        && self.members().isMajority(peer -> answers.isForked(peer) && answers.hasStarted(peer));
  }

  private void reviewFloor() {
    if (self.members().isOnlyVoter(self.name) && self.time.now() < LONE_WAIT) {
      return;
    }
    if (started && self.isEmpty() && !founding && answers.showLogGone()) {
      started = false;
      startedOver = true;
      floor = EntryId.NONE;
    }
    if (!started && self.isEmpty()) {
      chooseLogId();
    }
    Members newest = answers.newestMembers();
    self.contacts.ask(newest);
    followMoves();
    if (self.logId() == null
        || (!started && answers.showUndecidedFork(newest))
        || (newest.voters().equals(Set.of(self.name)) && self.time.now() < LONE_WAIT)
        || !answers.areEnough(newest, self.time.since(askingSince) < GRACE)) {
      return;
    }
    long term = answers.term();
    EntryId best = EntryId.NONE;
    for (Answer answer : answers.sound()) {
      best = best.max(answer.last());
    }
    if (!started) {
      if (self.peers().stream().anyMatch(peer -> answers.sound(peer) == null)) {
        self.note(Event.STARTED_WITHOUT_A_PEER);
      }
      startedWithout =
          Settings.namesIn(self.settings.startWithout()).stream()
              .filter(answers::isWaived)
              .collect(toUnmodifiableSet());
      started = true;
      floor = best;
      // A change begins only once the one before is committed.
      long committed = Math.max(answers.committedVersion(), newest.version() - 1);
      self.storage.ballot(new Ballot(self.logId(), term, Ballot.NOBODY, committed));
      if (!allows(self.log.last())) {
        self.note(Event.STARTED_BELOW_FLOOR);
      }
    } else if (best.isBelow(floor)) {
      // The floor was never committed, and is lost. These answers are as good as the first.
      self.note(Event.LOWERED_FLOOR);
      floor = best;
    }
    askAfresh();
    askAt = self.time.now() + GRACE;
    askingSince = askAt;
  }

  private void askAfresh() {
    answers.clear();
    nonce = self.random.nextLong();
  }

  /**
   * Follows a peer that has entries, or else the founding id of one that has started, or else the
   * least that is founding. If nobody has any id, the first name draws one.
   */
  private void chooseLogId() {
    UUID own = self.logId();
    var offers = new ArrayList<Answer>();
    if (founding) {
      offers.add(ownAnswer(nonce, Outline.EMPTY));
    }
    boolean mayDraw = self.members().counts(self.name) && self.contacts.newest().version() == 0;
    for (String peer : self.peers()) {
      Answer answer = answers.get(peer);
      if (answer != null && (answer.founding() || answer.last().index() >= 0)) {
        offers.add(answer);
      }
      mayDraw &=
          answers.isWaived(peer)
              || (answer != null && answer.logId() == null && peer.compareTo(self.name) > 0);
    }
    Answer best =
        offers.stream()
            .min(
                Comparator.comparing((Answer offer) -> offer.last().index() < 0)
                    .thenComparing(offer -> !offer.started())
                    .thenComparing(offer -> Objects.requireNonNull(offer.logId())))
            .orElse(null);
    founding = best == null ? mayDraw : best.founding();
    if (best == null && mayDraw) {
      self.note(Event.DREW_LOG_ID);
      join(new UUID(self.random.nextLong(), self.random.nextLong()));
    } else if (best == null) {
      join(null);
    } else if (!Objects.equals(best.logId(), own)) {
      self.note(Event.TOOK_LOG_ID);
      join(best.logId());
    }
  }

  private void join(@Nullable UUID logId) {
    Ballot ballot = self.storage.ballot();
    self.storage.ballot(new Ballot(logId, ballot.term(), ballot.vote()));
  }

  /** The peers that keep this member from starting. */
  String awaited(FailureDetector health) {
    if (self.peers().isEmpty()) {
      return self.members().counts(self.name) ? "a word from any peer" : RaftStatus.TO_BE_ADDED;
    }
    Set<String> forked = answers.forked();
    if (!forked.isEmpty()) {
      return "%s (its log is of another history than this origin's. Nothing was changed. Start each origin that has the abandoned history on an empty folder, or stop those and restart the others), in term %d"
          .formatted(String.join(" and ", forked), answers.term());
    }
    var parts = new ArrayList<String>();
    for (String peer : self.peers()) {
      if (answers.sound(peer) == null && !answers.isWaived(peer)) {
        parts.add(peer + " (" + whyAwaited(peer, health) + ")");
      }
    }
    return parts.isEmpty()
        ? "its peers"
        : String.join(" and ", parts) + ", in term " + answers.term();
  }

  private String whyAwaited(String peer, FailureDetector health) {
    Answer answer = answers.get(peer);
    if (answer == null ? health.isStranger(peer) : answer.logId() != null) {
      return "it belongs to another cluster";
    }
    return answer == null ? self.obstacle(peer) : "it has yet to join the cluster";
  }
}
