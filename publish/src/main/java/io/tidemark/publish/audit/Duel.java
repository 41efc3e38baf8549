package io.tidemark.publish.audit;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.tidemark.publish.audit.Rival.Prior;
import io.tidemark.publish.audit.Trace.Kind;
import io.tidemark.publish.audit.Trace.Value;
import io.tidemark.publish.rows.EncodedRow;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The stamp against one rival, on the spots where they differ. Scores are natural logarithms of how
 * much likelier the build is under the rival. journal/seam-audit.md has the reasons.
 */
final class Duel {
  /** Odds of about 700 to one. */
  private static final double CONVINCING = 6.5;

  /** A presumption alone refuses a stamp only if this many changes would be lost or doubled. */
  static final int MANY_CHANGES = 15;

  /** The least chance that a build holds a value anyway. */
  private static final double RARE = 0.01;

  /** The same where the log does not show what was there, so that the change may be a repeat. */
  private static final double REPEATS = 0.3;

  private final Rival rival;
  private final int index;
  private final Keeping keeping;

  /** Whether a value that is merely missing from the build counts against the stamp. */
  private final boolean missingCounts;

  private double score;

  /** The part of the score that a pipeline which computes its tags afresh could not produce. */
  private double firmScore;

  private boolean shown;
  private long atStake;

  /** Weighs the rival whose values have this index in the traces. */
  Duel(Collection<Trace> traces, Rival rival, int index, boolean vouched) {
    this.rival = rival;
    this.index = index;
    keeping = new Keeping(traces, index);
    missingCounts = !vouched && rival.prior() != Prior.SEARCHED;
    List<Trace> disputed = traces.stream().filter(trace -> trace.disputed[index] > 0).toList();
    Map<EncodedRow, Long> byRow =
        disputed.stream().collect(groupingBy(t -> t.spot.key(), counting()));
    Map<String, Long> byName =
        disputed.stream().collect(groupingBy(t -> t.spot.name(), counting()));
    for (Trace trace : disputed) {
      weigh(
          trace,
          byRow.getOrDefault(trace.spot.key(), 1L),
          byName.getOrDefault(trace.spot.name(), 1L));
    }
  }

  Rival rival() {
    return rival;
  }

  double score() {
    return score;
  }

  boolean provesRival() {
    return switch (rival.prior()) {
      case SEARCHED -> score >= 2 * CONVINCING;
      case POSSIBLE -> score >= CONVINCING;
      case LIKELY, PRESUMED, BESIDE -> score >= CONVINCING || (shown && score >= 1);
    };
  }

  /** Whether the rival is presumed, enough depends on it, and the build does not rebut it. */
  boolean isLostByDefault() {
    boolean matters =
        rival.prior() == Prior.BESIDE
            ? atStake > 0
            : rival.prior() == Prior.PRESUMED && atStake >= MANY_CHANGES;
    return matters && firmScore > -CONVINCING;
  }

  private void weigh(Trace trace, long ofRow, long ofName) {
    Value own = trace.stamped();
    Value other = trace.values[index];
    Kind kind = own.kind != null ? own.kind : other.kind;
    boolean replayIsHarmless = own.kind == null && other.kind != Kind.COUNTER && trace.shows(other);
    if (!trace.shows(own) && !replayIsHarmless && (kind != null || !trace.spot.isRow())) {
      atStake += trace.disputed[index];
    }
    if (kind == null
        || (own.kind != null && other.kind != null && Objects.equals(own.text, other.text))) {
      return;
    }
    // Any pipeline may drop a tag or reset a counter, and any writer may repeat a value.
    boolean mayRepeat = own.kind == null && other.kind == Kind.SET;
    boolean positive =
        trace.shows(other)
            && trace.built != null
            && !trace.built.equals("0")
            && (!mayRepeat || rival.prior().compareTo(Prior.LIKELY) >= 0);
    double forRival = fit(trace, other, own);
    double against = (positive ? forRival : Math.min(0, forRival)) - fit(trace, own, other);
    boolean removal = own.kind == Kind.DELETED || own.kind == Kind.REMOVED;
    if (against > 0 && !positive && !removal && !missingCounts) {
      return;
    }
    shown |= against > 0 && (positive || removal);
    // What the pipeline does to a name that it has not been seen with is one decision, not many.
    boolean alike = kind == Kind.SET || kind == Kind.REMOVED || (kind == Kind.COUNTER && !positive);
    boolean oneVote = against > 0 && alike && !keeping.knows(kind, trace.spot.name());
    double vote =
        trace.spot.isRow() ? against : against / (oneVote ? Math.max(ofRow, ofName) : ofRow);
    score += vote;
    // The build may also stand past the rival, so a spot that changed again rebuts nothing.
    boolean telling =
        (kind == Kind.DELETED || keeping.knows(kind, null))
            && (against > 0 || !trace.changesAfter(other));
    if (kind != Kind.REMOVED && (trace.shows(own) || telling)) {
      firmScore += vote;
    }
  }

  /** How much likelier the build's value is if it reflects this one than if it does not. */
  private double fit(Trace trace, Value value, Value other) {
    if (value.kind == null) {
      return 0;
    }
    double kept = keeping.chance(value.kind, trace.spot.name());
    double byChance =
        switch (value.kind) {
          case DELETED, REMOVED -> 0.5;
          case COUNTER -> 1 / (1 + gap(value, other));
          case SET -> Math.max(trace.stamped().kind == null ? REPEATS : RARE, trace.common);
        };
    byChance = Math.min(kept, byChance);
    return Math.log(trace.shows(value) ? kept / byChance : (1 - kept) / (1 - byChance));
  }

  /**
   * A pipeline that corrects a counter is the less likely to hit the other value, the further off.
   */
  private static double gap(Value counter, Value other) {
    Long one = Trace.number(counter.text);
    Long two = other.kind == null ? null : Trace.number(other.text);
    return one == null || two == null ? 1 : Math.max(1, Math.abs((double) one - two));
  }
}
