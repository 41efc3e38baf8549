package io.tidemark.rig.roles;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Visible;
import java.util.function.Consumer;

/**
 * Records when positions became visible: every time, or thinned for long runs on many machines.
 *
 * <p>Thinned, each stride of positions leaves one event, dated as if the stride's first change had
 * waited as long as the one in it that waited longest. Worst-second freshness can then come out too
 * high, never too low, provided that the rate is steady.
 *
 * <p>With {@link HeldTable#UNSTEADY} for a rate, it keeps the last event of each 100 ms instead. A
 * wait then comes out too long by at most that.
 */
final class VisibleLog {
  private static final long GRAIN_MICROS = 100_000;

  private final Consumer<Event> trace;
  private final int stride;
  private final int rate;
  private long shown = -1;
  private long grainEndMicros = Long.MIN_VALUE;
  private long worstMicros = Long.MIN_VALUE;

  VisibleLog(Consumer<Event> trace, int stride, int rate) {
    this.trace = trace;
    this.stride = stride;
    this.rate = rate;
  }

  synchronized void add(long micros, long position) {
    // What the first load brought has no wait worth recording.
    shown = shown < 0 ? position - 1 : shown;
    if (stride == 1 && position > shown) {
      trace.accept(new Visible(micros, position));
      shown = position;
    } else if (rate == HeldTable.UNSTEADY && position > shown) {
      if (micros > grainEndMicros) {
        flush();
        grainEndMicros = micros + GRAIN_MICROS;
      }
      worstMicros = micros;
      shown = position;
    }
    while (shown < position) {
      worstMicros = Math.max(worstMicros, micros - (long) (shown % stride * (1e6 / rate)));
      shown = Math.min(position, (shown / stride + 1) * stride);
      if (shown % stride == 0) {
        flush();
      }
    }
  }

  /** Records the stride so far. */
  synchronized void flush() {
    if (worstMicros != Long.MIN_VALUE) {
      trace.accept(new Visible(worstMicros, shown));
      worstMicros = Long.MIN_VALUE;
    }
  }
}
