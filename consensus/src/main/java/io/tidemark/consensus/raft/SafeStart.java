package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Time.MS;

import io.tidemark.consensus.raft.Message.Answer;
import io.tidemark.consensus.raft.Message.Ask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.UUID;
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
    return !started || !allows(self.log.last());
  }

  private boolean isEmpty() {
    return self.log.lastIndex() < 0;
  }

  void tick() {
    if (isAsking() && self.time.now() >= askAt) {
      askAt = self.time.now() + ASK_EVERY;
      for (int peer : self.peers) {
        self.send(peer, new Ask(self.life, nonce));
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
    self.send(to, ownAnswer(ask.nonce()));
  }

  private Answer ownAnswer(long to) {
    return new Answer(
        to, self.logId(), founding && isEmpty(), started, self.term(), self.log.last());
  }

  void onAnswer(int from, Answer answer) {
    if (answer.nonce() == nonce && isAsking()) {
      answers[from] = answer;
      review();
    }
  }

  private void review() {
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
    return answer != null && answer.logId() != null && Objects.equals(answer.logId(), self.logId())
        ? answer
        : null;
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
      offers.add(ownAnswer(nonce));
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
      Answer answer = answers[peer];
      if (answerOf(peer) == null && !isWaived(peer)) {
        boolean stranger = answer == null ? health.isStranger(peer) : answer.logId() != null;
        String why =
            stranger
                ? "it belongs to another cluster"
                : answer == null ? self.obstacle(peer) : "it has yet to join the cluster";
        parts.add(self.name(peer) + " (" + why + ")");
      }
    }
    return parts.isEmpty() ? "its peers" : String.join(" and ", parts);
  }
}
