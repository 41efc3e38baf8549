package io.tidemark.replica;

import java.time.Duration;

/** Tells whether a stage that replays the log is gaining on the table. */
final class ReplayLag {
  private static final long PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  private long sinceNanos;
  private long changesBehind;
  private boolean losing;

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
