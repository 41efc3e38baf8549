package io.tidemark.core.io;

import java.time.Duration;

/**
 * Says when the next batch of writes may leave. It is a token bucket: after a quiet spell a few
 * leave at once, and then one in each gap. The gap is doubled for as long as its second half keeps
 * bringing more writes. Callers that await each answer bring none then, and would only be slowed.
 *
 * <p>Every host pays for every batch, so batches are only as small as some host has a use for: see
 * {@link #suit} and journal/pace-of-commits.md. For one thread at a time.
 */
public final class BatchPacer {
  /** So many writes in one gap make it worth the wait. */
  private static final int WORTHWHILE = 2;

  /** How many batches pass before a doubled gap is tried again, after one that was in vain. */
  private static final int BACK_OFF = 16;

  /** The time between frames that the usual gap suits. */
  private static final int USUAL_FRAME_MILLIS = 20;

  private final long usualGapNanos;
  private final int burst;
  private long gapNanos;

  /** When the next batch may leave. The further that is past, the more may. */
  private long dueNanos;

  private int lateWrites;
  private boolean doubled;
  private int backOff;

  /**
   * @param burst how many batches need not wait after a quiet spell
   */
  public BatchPacer(Duration gap, int burst, long nowNanos) {
    this.burst = burst;
    usualGapNanos = gap.toNanos();
    gapNanos = usualGapNanos;
    dueNanos = nowNanos - savedNanos();
  }

  /**
   * Shortens the gap in step with the frames that a host has asked for. At 1 ms it is less than a
   * commit takes, so a batch that follows an answer never waits.
   *
   * @param askedMillis 0 if no host has asked
   */
  public void suit(int askedMillis) {
    int millis = askedMillis > 0 ? Math.min(askedMillis, USUAL_FRAME_MILLIS) : USUAL_FRAME_MILLIS;
    gapNanos = usualGapNanos * millis / USUAL_FRAME_MILLIS;
  }

  private long savedNanos() {
    return (burst - 1) * gapNanos;
  }

  /** Notes when a write of the next batch came. */
  public void onWrite(long atNanos) {
    long waitNanos = dueNanos - atNanos;
    if (waitNanos > 0 && waitNanos <= gapNanos) {
      lateWrites++;
    }
  }

  /** How long until the next batch may leave; zero if it may now. */
  public long waitNanos(long nowNanos) {
    return Math.max(0, dueNanos - nowNanos);
  }

  /** A batch has left, in its turn or not. One that is a little late does not put off the next. */
  public void onSent(long nowNanos) {
    boolean worthwhile = lateWrites >= WORTHWHILE;
    lateWrites = 0;
    backOff = doubled && !worthwhile ? BACK_OFF : Math.max(0, backOff - 1);
    doubled = worthwhile && backOff == 0;
    dueNanos =
        nowNanos - Math.clamp(nowNanos - dueNanos, 0, savedNanos()) + (doubled ? 2 : 1) * gapNanos;
  }
}
