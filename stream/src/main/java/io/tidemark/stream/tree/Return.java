package io.tidemark.stream.tree;

import io.tidemark.core.io.Env;
import java.time.Duration;

/**
 * Times a child's return to its first choice. The wait is random, so that a relay that joins gets
 * its share gradually, and longer for a parent that keeps falling behind.
 */
final class Return {
  private static final Duration SETTLE = Duration.ofSeconds(4);
  private static final Duration HURRY = Duration.ofMillis(400);
  private static final int MOST_DOUBLINGS = 3;
  private static final long NOT_PLANNED = Long.MAX_VALUE;

  private final Env env;
  private long atNanos = NOT_PLANNED;
  private boolean hurried;

  Return(Env env) {
    this.env = env;
  }

  /**
   * Plans the move, unless it is planned. It is hurried when the primary is leaving or a last
   * resort.
   */
  void plan(Parent first, boolean hurry, long now) {
    if (atNanos == NOT_PLANNED || hurry != hurried) {
      hurried = hurry;
      atNanos =
          now
              + env.jitter(
                      hurry
                          ? HURRY
                          : SETTLE.multipliedBy(
                              1L << Math.clamp(first.timesOvertaken - 1, 0, MOST_DOUBLINGS)))
                  .toNanos();
    }
  }

  void cancel() {
    atNanos = NOT_PLANNED;
  }

  /**
   * Asked on a frame from the first choice. Without hurry it must be level, so the move delays
   * nothing.
   */
  boolean isDue(Parent first, long head, long now) {
    return now >= atNanos && (hurried || first.head() >= head);
  }
}
