package io.tidemark.replica;

import java.time.Duration;

/** Sees that a stage which replays the log gains on the table, and tells if it does not. */
final class ReplayLag {
  private static final long PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  /** For each change that the table applies, the stage replays so many, whatever the budget. */
  private static final int PACE = 2;

  /** A stage that could not take its turns does not make up for all of them at once. */
  private static final long MOST_OWED = 200_000;

  private long tablePosition = Long.MAX_VALUE;
  private long owed;
  private long sinceNanos;
  private long changesBehind;
  private boolean losing;

  /** The table has moved to a position, which leaves the stage so many changes behind. */
  void onApplied(long position, long behind) {
    long moved = Math.max(0, position - tablePosition);
    owed = Math.min(behind, Math.max(PACE * moved, Math.min(MOST_OWED, owed + PACE * moved)));
    tablePosition = position;
  }

  void onReplayed(long changes) {
    owed = Math.max(0, owed - changes);
  }

  /** Whether the stage must replay now to keep its pace. */
  boolean isOwed() {
    return owed > 0;
  }

  /** Takes how far the stage is behind, or 0 while it is not replaying. */
  void note(long nowNanos, long behind) {
    if (behind == 0 || changesBehind == 0 || nowNanos - sinceNanos >= PERIOD_NANOS) {
      losing = changesBehind > 0 && behind >= changesBehind;
      changesBehind = behind;
      sinceNanos = nowNanos;
    }
  }

  /** Empty unless the stage has come no closer in the last period. */
  String problem(Step step) {
    return losing
        ? "staging %s is losing ground: it is %d changes behind the table"
            .formatted(step.describe(), changesBehind)
        : "";
  }
}
