package io.tidemark.replica;

import io.tidemark.core.Tick;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the tick to count the log's time on from. Each is a lower bound, and is as loose as it
 * was slow to commit and arrive, so the highest is best. But only recent ones count, as the log's
 * time can run slower than this host's clock.
 *
 * <p>Where every tick is slow, only the wall clock can tell in which direction the path is slow. It
 * counts only while it lies between the ticks' two bounds.
 */
final class LogTime {
  /**
   * A tick counts in its span and the next. Only a new tick ends one, so the best outlasts a cut.
   */
  private static final long SPAN_NANOS = Duration.ofSeconds(3).toNanos();

  /** A wall clock that is ahead by less than this hides no tag early. */
  private static final long SKEW_MILLIS = 500;

  private @Nullable Tick last;
  private @Nullable Tick ofThisSpan;
  private @Nullable Tick ofSpanBefore;
  private long spanBeganNanos;

  /** Takes the newest tick, which must state a time, and returns the log's Unix time now. */
  long millis(Tick newest, long wallMillis, long nowNanos) {
    Tick best = best(newest, nowNanos);
    long now = Math.floorDiv(nowNanos, 1_000_000);
    long least = now + leadMillis(best);
    long most =
        now
            + Math.min(
                leadMillis(best) + best.doubtMillis(), leadMillis(newest) + newest.doubtMillis());
    long byWall = wallMillis - SKEW_MILLIS;
    return byWall > least && byWall <= most ? byWall : least;
  }

  private Tick best(Tick newest, long nowNanos) {
    if (last == null || (!newest.equals(last) && nowNanos - spanBeganNanos >= SPAN_NANOS)) {
      ofSpanBefore = ofThisSpan;
      ofThisSpan = null;
      spanBeganNanos = nowNanos;
    }
    last = newest;
    ofThisSpan = higher(newest, ofThisSpan);
    return higher(ofThisSpan, ofSpanBefore);
  }

  private static Tick higher(Tick one, @Nullable Tick other) {
    return other == null || leadMillis(one) >= leadMillis(other) ? one : other;
  }

  private static long leadMillis(Tick tick) {
    return tick.unixMillis() - Math.floorDiv(tick.atNanos(), 1_000_000);
  }
}
