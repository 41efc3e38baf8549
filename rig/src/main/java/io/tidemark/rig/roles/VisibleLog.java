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
 */
final class VisibleLog {
  private final Consumer<Event> trace;
  private final int stride;
  private final double gapMicros;
  private long shown = -1;
  private long worstMicros = Long.MIN_VALUE;

  VisibleLog(Consumer<Event> trace, int stride, int rate) {
    this.trace = trace;
    this.stride = stride;
    gapMicros = 1e6 / rate;
  }

  synchronized void add(long micros, long position) {
    // What the first load brought has no wait worth recording.
    shown = shown < 0 ? position - 1 : shown;
    if (stride == 1 && position > shown) {
      trace.accept(new Visible(micros, position));
      shown = position;
    }
    while (shown < position) {
      worstMicros = Math.max(worstMicros, micros - (long) (shown % stride * gapMicros));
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
