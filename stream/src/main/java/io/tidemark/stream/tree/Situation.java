package io.tidemark.stream.tree;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.stream.log.Live;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that the {@link ParentChoice} of parents looks at.
 *
 * @param connected the parents to which a connection is open or opening, the best ranked first
 * @param others the remaining candidates, in the same order
 * @param primary one of the connected
 * @param newsNanos when the last new batch or tick came
 * @param tickNanos the time of the newest tick
 * @param rooted whether this node would hear of anything that the origins save
 */
record Situation(
    List<Contact> connected,
    List<Candidate> others,
    @Nullable Contact primary,
    long newsNanos,
    long tickNanos,
    boolean rooted,
    Trials trials,
    long now) {

  /**
   * A possible parent.
   *
   * @param tier 0 for the usual ones, and more for each further resort
   * @param rank its place among all the candidates
   */
  record Candidate(Node node, int tier, int rank, Penalty penalty) {
    /** Whether it is an origin, and there are relays to prefer. */
    boolean isFallback() {
      return tier > 0 && node.role() == Role.ORIGIN;
    }

    Candidate with(Penalty other) {
      return new Candidate(node, tier, rank, other);
    }
  }

  /** How a connected parent is doing. */
  enum Condition {
    /** It has not answered yet, and is not overdue. */
    DIALLED,
    /** It has not answered yet, and should have. */
    UNANSWERED,
    SOUND,
    /** It answered once, and now owes a message for too long. */
    SILENT,
    /** It answers, but its ticks are old or it is about to stop. */
    FAILING,
    /** It is an origin at which subscribers wait in line to be fed. */
    FULL
  }

  /**
   * A candidate and the connection to it.
   *
   * @param quietNanos for how long it has owed a message
   * @param soundNanos for how long it has been sound, and not been overtaken
   * @param level whether, since the last move, it has shown all that this node had
   * @param ahead whether it has shown something that the primary is overdue with
   * @param luck from 0.5 to 1.5, drawn for this connection
   */
  record Contact(
      Candidate candidate,
      Condition condition,
      long ageNanos,
      long quietNanos,
      long soundNanos,
      boolean rooted,
      boolean level,
      boolean ahead,
      boolean overloaded,
      double luck) {
    Node node() {
      return candidate.node();
    }

    int tier() {
      return candidate.tier();
    }

    boolean is(Condition other) {
      return condition == other;
    }

    boolean hasAnswered() {
      return !is(Condition.DIALLED) && !is(Condition.UNANSWERED);
    }

    /** Whether it is sound, or may prove to be in a moment. */
    boolean isPromising() {
      return is(Condition.SOUND) || is(Condition.DIALLED);
    }
  }

  /** The trials of this spell of trouble: how many, and when the last was. */
  record Trials(int count, long lastNanos, double luck) {
    static Trials none(double luck) {
      return new Trials(0, Live.NEVER, luck);
    }
  }
}
