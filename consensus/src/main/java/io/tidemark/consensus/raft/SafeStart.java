package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Time.MS;

import io.tidemark.consensus.raft.Message.Answer;
import io.tidemark.consensus.raft.Message.Ask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.UUID;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member whose disk is old or empty from breaking the promises that it has forgotten.
 *
 * <p>A restored disk looks like any other, so at every start a member first asks enough peers that
 * one of them was in each majority that it was in. It takes their highest term and gives up its
 * vote there. Their best last entry is its <em>floor</em>: it votes for no log below that, its own
 * included.
 *
 * <p>A log's first entry is made only under an id that is <em>founding</em>: it was drawn among the
 * very processes that run now, and none is known to have an entry. An empty member that holds any
 * other id has only borrowed it, and gives it up once no peer has entries of that log.
 *
 * <p>Members that all went back to old disks have abandoned a history, and a disk of it may turn up
 * later. An answer from another history than this member's counts as none. If a majority gives such
 * answers, this member's is the abandoned one, and it disowns its journal.
 */
final class SafeStart {
  private static final long ASK_EVERY = 50 * MS;

  /** How long the last of four peers is awaited, and the pause before the floor is checked. */
  private static final long GRACE = 500 * MS;

  private final Self self;
  private final @Nullable Answer[] answers;
  private final long[] lives;
  private boolean started;
  private boolean startedOver;
  private boolean founding;
  private EntryId floor = EntryId.NONE;
  private @Nullable Disowned disowned;
  private long nonce;
  private long askingSince;
  private long askAt;

  SafeStart(Self self) {
    this.self = self;
    this.answers = new Answer[self.size];
    this.lives = new long[self.size];
    this.nonce = self.random.nextLong();
    if (isEmpty()) {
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

  /** A leader has turned out to be of another history. */
  void onFork() {
    disown(Disowned.FORKED);
  }

  private void disown(Disowned why) {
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
    return disowned == null && (!started || !self.hasJoined() || !allows(self.log.last()));
  }

  private boolean isEmpty() {
    return self.log.lastIndex() < 0;
  }

  void tick() {
    if (isAsking() && self.time.now() >= askAt) {
      askAt = self.time.now() + ASK_EVERY;
      for (int peer : self.peers) {
        self.send(peer, new Ask(self.life, nonce, self.outline()));
      }
      review();
    }
  }

  /** Says whether this is the first question from that process. */
  boolean isNews(int from, Ask ask) {
    boolean news = lives[from] != ask.life();
    if (news && lives[from] != 0 && isEmpty()) {
      // Its former process may have saved entries that this member never heard of.
      founding = false;
      askAfresh();
    }
    lives[from] = ask.life();
    return news;
  }

  /**
   * The answer goes to this member's own address for that name, so a namesake from another cluster
   * never gets it.
   */
  void answer(int to, Ask ask) {
    self.send(to, ownAnswer(ask.nonce(), ask.log()));
  }

  private Answer ownAnswer(long to, Outline asker) {
    return new Answer(
        to,
        self.logId(),
        founding && isEmpty(),
        started,
        self.term(),
        self.outline(),
        asker.fitOf(self.log));
  }

  void onAnswer(int from, Answer answer) {
    if (answer.nonce() == nonce && isAsking()) {
      answers[from] = answer;
      review();
    }
  }

  private void review() {
    if (isMajority(this::isForked)) {
      disown(Disowned.FORKED);
    } else if (!started && isMajority(this::isPastEarlierRelease)) {
      disown(Disowned.WITHOUT_EPOCHS);
    } else {
      reviewFloor();
    }
  }

  /**
   * A member that has run with a leader since its start is not outvoted: the others' disks may all
   * be wrong.
   */
  private boolean isMajority(IntPredicate against) {
    return !self.hasJoined() && Arrays.stream(self.peers).filter(against).count() >= self.majority;
  }

  private boolean isForked(int peer) {
    Answer answer = answers[peer];
    return answer != null
        && isOfThisLog(answer)
        && answer.fit().forksFrom(answer.log().fitOf(self.log));
  }

  /**
   * Entries with no epoch match any of the same term, so they are trusted only while all have such.
   */
  private boolean isPastEarlierRelease(int peer) {
    Answer answer = answers[peer];
    return answer != null
        && isOfThisLog(answer)
        && !isEmpty()
        && self.log.last().epoch() == 0
        && answer.log().anchor().epoch() != 0;
  }

  private void reviewFloor() {
    if (started && isEmpty() && !founding && isLogGone()) {
      started = false;
      startedOver = true;
      floor = EntryId.NONE;
    }
    if (!started && isEmpty()) {
      chooseLogId();
    }
    if (self.logId() == null || !hasEnoughAnswers()) {
      return;
    }
    long term = Math.max(self.term(), self.log.last().term());
    EntryId best = EntryId.NONE;
    for (int peer : self.peers) {
      Answer answer = answerOf(peer);
      if (answer != null) {
        term = Math.max(term, answer.term());
        best = best.max(answer.last());
      } else if (!started) {
        self.note(Event.STARTED_WITHOUT_A_PEER);
      }
    }
    if (!started) {
      started = true;
      floor = best;
      self.promise(term, Ballot.NOBODY);
      if (isAsking()) {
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
    Arrays.fill(answers, null);
    nonce = self.random.nextLong();
  }

  /** Whether every peer has answered, and none has an entry of this member's log. */
  private boolean isLogGone() {
    return Arrays.stream(self.peers)
        .allMatch(peer -> {
          Answer answer = answers[peer];
          return answer == null
              ? isWaived(peer)
              : answerOf(peer) == null || answer.last().index() < 0;
        });
  }

  /** A peer that is known to have lost its disk vouches for nothing, unless all have answered. */
  private boolean hasEnoughAnswers() {
    int heard = 0;
    int witnesses = 0;
    for (int peer : self.peers) {
      Answer answer = answerOf(peer);
      heard += answer != null || isWaived(peer) ? 1 : 0;
      witnesses += isWaived(peer) || (answer != null && answer.last().index() >= 0) ? 1 : 0;
    }
    return heard == self.peers.length
        || (witnesses > self.size - self.majority && self.time.since(askingSince) >= GRACE);
  }

  private @Nullable Answer answerOf(int peer) {
    Answer answer = answers[peer];
    return answer != null && isOfThisLog(answer) && !isForked(peer) ? answer : null;
  }

  private boolean isOfThisLog(Answer answer) {
    return answer.logId() != null && answer.logId().equals(self.logId());
  }

  private boolean isWaived(int peer) {
    return self.settings.startWithout().contains(self.name(peer));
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
    boolean mayDraw = true;
    for (int peer : self.peers) {
      Answer answer = answers[peer];
      if (answer != null && (answer.founding() || answer.last().index() >= 0)) {
        offers.add(answer);
      }
      mayDraw &= isWaived(peer) || (answer != null && answer.logId() == null && peer > self.rank);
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
    self.storage.ballot(new Ballot(logId, self.term(), self.storage.ballot().vote()));
  }

  /** The peers that keep this member from starting. */
  String awaited(FailureDetector health) {
    var parts = new ArrayList<String>();
    for (int peer : self.peers) {
      if (answerOf(peer) == null && !isWaived(peer)) {
        parts.add(self.name(peer) + " (" + whyAwaited(peer, health) + ")");
      }
    }
    return parts.isEmpty() ? "its peers" : String.join(" and ", parts);
  }

  private String whyAwaited(int peer, FailureDetector health) {
    Answer answer = answers[peer];
    if (isForked(peer)) {
      return "its log is of another history: empty the folder of whichever origin was given a copy of the abandoned one";
    }
    if (answer == null ? health.isStranger(peer) : answer.logId() != null) {
      return "it belongs to another cluster";
    }
    return answer == null ? self.obstacle(peer) : "it has yet to join the cluster";
  }
}
