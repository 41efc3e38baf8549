package io.tidemark.rig.check;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Ready;
import io.tidemark.rig.history.Event.Visible;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Outage;
import io.tidemark.rig.history.Trace;
import java.util.ArrayList;
import java.util.List;

/** When one subscriber process showed each change. It is asked in rising order of position. */
final class Viewer {
  static final long NOT_LIVE = Long.MIN_VALUE;
  private static final long CAUGHT_UP_MICROS = 1_000_000;

  private final Trace trace;
  private final List<Visible> steps;
  private final long readyMicros;
  private final long endMicros;
  private final List<Outage> outages = new ArrayList<>();
  private long slowestRecoveryMicros;
  private int step;

  Viewer(Trace trace, History history, long[] dueMicros) {
    this.trace = trace;
    steps = trace.all(Visible.class);
    readyMicros =
        trace.all(Ready.class).stream().mapToLong(Ready::micros).min().orElse(Long.MAX_VALUE);
    for (Outage outage : history.outages(trace.name())) {
      if (outage.untilMicros() >= trace.started().micros()) {
        outages.add(untilCaughtUp(outage, dueMicros));
      }
    }
    endMicros = trace.events().stream().mapToLong(Event::micros).max().orElseThrow();
  }

  Trace trace() {
    return trace;
  }

  List<Visible> steps() {
    return steps;
  }

  long slowestRecoveryMicros() {
    return slowestRecoveryMicros;
  }

  /**
   * The time, or {@link #NOT_LIVE} if it was not yet ready, had ended, or was itself under a fault.
   * A change that it never showed counts until its end.
   */
  long showed(long position, long dueMicros) {
    while (step < steps.size() && steps.get(step).position() < position) {
      step++;
    }
    long micros = step < steps.size() ? steps.get(step).micros() : endMicros;
    for (Outage outage : outages) {
      if (dueMicros <= outage.untilMicros() && micros >= outage.fromMicros()) {
        return NOT_LIVE;
      }
    }
    return dueMicros < readyMicros || dueMicros > endMicros ? NOT_LIVE : micros;
  }

  private Outage untilCaughtUp(Outage outage, long[] dueMicros) {
    for (Visible visible : steps) {
      if (visible.micros() >= outage.untilMicros()
          && visible.position() < dueMicros.length
          && visible.micros() - dueMicros[(int) visible.position()] < CAUGHT_UP_MICROS) {
        slowestRecoveryMicros =
            Math.max(slowestRecoveryMicros, visible.micros() - outage.untilMicros());
        return new Outage(outage.node(), outage.kind(), outage.fromMicros(), visible.micros());
      }
    }
    return outage;
  }
}
