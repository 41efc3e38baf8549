package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Time.MS;

import io.tidemark.consensus.raft.Message.Answer;
import io.tidemark.consensus.raft.Message.Ask;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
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
 * later. An answer from another history than this member's counts as none. If a majority that has
 * started gives such answers, this member's is the abandoned one, and it disowns its journal. Disks
 * alone outvote nobody, as most of them may be the wrong ones: while no majority has started, a
 * member that hears of another history waits for the operator.
 */
final class SafeStart {
  private static final long ASK_EVERY = 50 * MS;

  /** How long a voter that is not needed is awaited, and the pause before the floor is checked. */
  private static final long GRACE = 500 * MS;

  /** How long an only voter listens, in case others have joined since its disk was written. */
  private static final long LONE_WAIT = 250 * MS;

  private static final long SUSPICION_LASTS = 2 * GRACE;

  private final Self self;
  private final Answers answers;
  private final Map<String, Long> lives = new HashMap<>();
  private boolean started;
  private boolean startedOver;
  private boolean founding;
  private EntryId floor = EntryId.NONE;
  private @Nullable Disowned disowned;
  private long suspectedAt = Time.LONG_AGO;
  private long nonce;
  private long askingSince;
  private long askAt;

  SafeStart(Self self) {
    this.self = self;
    this.answers = new Answers(self);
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

  @Nullable Disowned disowned() {
    return disowned;
  }

  /** A leader is of another history. The peers are asked which of the two they are of. */
  void suspectFork() {
    suspectedAt = self.time.now();
  }

  private boolean suspectsFork() {
    return self.time.since(suspectedAt) < SUSPICION_LASTS;
  }

  /** Once the machine has been given entries of one history, only a new one can take another. */
  private void disown(Disowned why) {
    if (self.hasJoined()) {
      throw new AbandonedHistoryException();
    }
    self.note(Event.DISOWNED_ITS_JOURNAL);
    disowned = why;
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
    return disowned == null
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
    if (isMajority(peer -> answers.isForked(peer) && answers.hasStarted(peer))) {
      disown(Disowned.FORKED);
    } else if (!started && isMajority(answers::isPastEarlierRelease)) {
      disown(Disowned.WITHOUT_EPOCHS);
    } else {
      reviewFloor();
    }
  }

  /**
   * A member that has run with a leader since its start is outvoted only once the others have a
   * leader too. Until then their disks may all be wrong.
   */
  private boolean isMajority(Predicate<String> against) {
    return (!self.hasJoined() || suspectsFork()) && self.members().isMajority(against);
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
    long term = Math.max(self.term(), self.log.last().term());
    EntryId best = EntryId.NONE;
    for (Answer answer : answers.sound()) {
      term = Math.max(term, answer.term());
      best = best.max(answer.last());
    }
    if (!started) {
      if (self.peers().stream().anyMatch(peer -> answers.sound(peer) == null)) {
        self.note(Event.STARTED_WITHOUT_A_PEER);
      }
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
      return self.members().counts(self.name) ? "a word from any peer" : Status.TO_BE_ADDED;
    }
    var parts = new ArrayList<String>();
    for (String peer : self.peers()) {
      if (answers.sound(peer) == null && !answers.isWaived(peer)) {
        parts.add(peer + " (" + whyAwaited(peer, health) + ")");
      }
    }
    return parts.isEmpty() ? "its peers" : String.join(" and ", parts);
  }

  private String whyAwaited(String peer, FailureDetector health) {
    Answer answer = answers.get(peer);
    if (answers.isForked(peer)) {
      return "its log is of another history: empty the folder of whichever origin was given a copy of the abandoned one";
    }
    if (answer == null ? health.isStranger(peer) : answer.logId() != null) {
      return "it belongs to another cluster";
    }
    return answer == null ? self.obstacle(peer) : "it has yet to join the cluster";
  }
}
