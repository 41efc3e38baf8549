package io.tidemark.rig.check;

import java.util.List;
import java.util.Locale;

/** Tidemark's promises, each with the check that holds it. */
public enum Promise {
  /** No saved change is lost or applied twice on any subscriber. */
  SAVED_ONCE,
  /** Each subscriber applies changes in log order and shows only whole versions. */
  WHOLE_STATES,
  /** With healthy paths, each saved change is visible on 99% of subscribers within 5 seconds. */
  FRESH,
  /** A subscriber that is behind reports its lag and keeps serving. */
  HONEST_LAG,
  /** A fault costs time and nothing else: once it is lifted, every node recovers unaided. */
  RECOVERS,
  /** A subscriber whose data differs from the origin's repairs itself. */
  REPAIRS;

  /** The name that reports use. */
  public String word() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Describes each way in which the history breaks this promise. */
  public List<String> violations(Evidence evidence) {
    return switch (this) {
      case SAVED_ONCE -> SavedOnce.violations(evidence);
      case WHOLE_STATES -> WholeStates.violations(evidence);
      case FRESH -> Timeliness.lateChanges(evidence);
      case HONEST_LAG -> Timeliness.dishonestReads(evidence);
      case RECOVERS -> Recovery.failures(evidence);
      case REPAIRS -> Recovery.missedRepairs(evidence);
    };
  }
}
