package io.tidemark.rig.check;

import io.tidemark.rig.history.Event.Thinned;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Trace;
import io.tidemark.rig.model.SavedLog;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Fleet freshness: for each change, the time from when it was due to be sent until 99% and 100% of
 * the live subscribers showed it. A fault in a relay or an origin excuses nobody.
 */
public final class Freshness {
  /**
   * The worst of the changes that were due in one second of the run.
   *
   * @param savedMicros until the writer had its answer
   * @param last the subscriber that took the time of {@code p100Micros}
   */
  public record Window(
      long second, long savedMicros, long p50Micros, long p99Micros, long p100Micros, Trace last) {
    Window worse(Window other) {
      return new Window(
          second,
          Math.max(savedMicros, other.savedMicros),
          Math.max(p50Micros, other.p50Micros),
          Math.max(p99Micros, other.p99Micros),
          Math.max(p100Micros, other.p100Micros),
          p100Micros >= other.p100Micros ? last : other.last);
    }
  }

  private final NavigableMap<Long, Window> windows = new TreeMap<>();
  private final List<Viewer> viewers;

  public Freshness(History history, SavedLog log) {
    long[] due = log.dueMicros();
    long start = history.run().micros();
    viewers = history.subscribers().stream().map(trace -> new Viewer(trace, history, due)).toList();
    // Changes that every subscriber showed together differ only in being due later than the first.
    var firsts = new BitSet();
    viewers.forEach(
        viewer -> viewer.steps().forEach(step -> firsts.set((int) step.position() + 1)));
    var shown = new long[viewers.size()];
    for (int position = 1; position < due.length; position++) {
      long second = (due[position] - start) / 1_000_000;
      // A feed with several partitions can save a change after one that was due later.
      boolean overtaken = due[position] < due[position - 1];
      if (!firsts.get(position) && !overtaken && windows.containsKey(second)) {
        continue;
      }
      int live = 0;
      Trace last = null;
      long lastMicros = Viewer.NOT_LIVE;
      for (Viewer viewer : viewers) {
        shown[live] = viewer.showed(position, due[position]);
        if (shown[live] > lastMicros) {
          lastMicros = shown[live];
          last = viewer.trace();
        }
        live += shown[live] == Viewer.NOT_LIVE ? 0 : 1;
      }
      if (last != null) {
        Arrays.sort(shown, 0, live);
        var window =
            new Window(
                second,
                log.savedByMicros(position) - due[position],
                shown[(live - 1) / 2] - due[position],
                shown[rank99(live)] - due[position],
                shown[live - 1] - due[position],
                last);
        windows.merge(second, window, Window::worse);
      }
    }
  }

  /**
   * How long each live subscriber with an exact trace took to show each of about a thousand
   * changes.
   */
  public static long[] sampledWaitsMicros(History history, SavedLog log) {
    long[] due = log.dueMicros();
    var waits = LongStream.builder();
    for (Trace trace : history.subscribers()) {
      if (!trace.all(Thinned.class).isEmpty()) {
        continue;
      }
      var viewer = new Viewer(trace, history, due);
      for (int position = 1; position < due.length; position += due.length / 1009 + 1) {
        long shown = viewer.showed(position, due[position]);
        if (shown != Viewer.NOT_LIVE) {
          waits.add(shown - due[position]);
        }
      }
    }
    return waits.build().toArray();
  }

  /** The index, among this many sorted times, of the one by which 99% were done. */
  public static int rank99(int count) {
    return Math.ceilDiv(count * 99, 100) - 1;
  }

  /** One of the values, which may be in any order; the higher where it falls between two. */
  public static long quantile(long[] values, double quantile) {
    long[] sorted = Arrays.stream(values).sorted().toArray();
    return sorted[(int) Math.ceil(quantile * (sorted.length - 1))];
  }

  /** By second of the run. */
  public NavigableMap<Long, Window> windows() {
    return windows;
  }

  /** The longest that a subscriber took, after its own fault was lifted, to get within a second. */
  public long slowestRecoveryMicros() {
    return viewers.stream().mapToLong(Viewer::slowestRecoveryMicros).max().orElse(0);
  }
}
