package io.tidemark.publish.audit;

import io.tidemark.core.Change;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Finds where counters that contradict the stamp all held what the build holds. One busy counter
 * passes through almost any value, but several seldom do so at the same moment.
 */
final class CounterSearch {
  private static final int MIN_COUNTERS = 3;

  /** The search along one axis, with the others as the stamp has them. */
  private static final class Axis {
    /** How far each counter still is from the build's value. */
    final Map<Spot, Long> distances = new HashMap<>();

    int matching;
    int most = MIN_COUNTERS - 1;
  }

  private final Stamp stamp;
  private final Predicate<Logged> tooOld;
  private final Map<Spot, Trace> contradicting = new HashMap<>();
  private final Map<String, Axis> axes = new HashMap<>();
  private final Map<String, Long> fits = new TreeMap<>();

  /**
   * Prepares the search.
   *
   * @param tooOld changes at which a fit would only show a pipeline that resets its counters
   */
  CounterSearch(Map<Spot, Trace> traces, Stamp stamp, Predicate<Logged> tooOld) {
    this.stamp = stamp;
    this.tooOld = tooOld;
    traces.forEach((spot, trace) -> {
      if (trace.isPlainCounter()
          && !trace.shows(trace.stamped())
          && trace.built != null
          && gap(trace) != 0) {
        contradicting.put(spot, trace);
      }
    });
  }

  boolean worthwhile() {
    return contradicting.size() >= MIN_COUNTERS;
  }

  /** Takes the changes that the traces took, in order. */
  void see(Logged logged) {
    Change change = logged.change();
    Trace trace =
        change.op() == Change.Op.INCREMENT ? contradicting.get(Spot.of(change).getFirst()) : null;
    if (trace == null) {
      return;
    }
    String name = stamp.axis(logged);
    Axis axis = axes.computeIfAbsent(name, _ -> new Axis());
    Long known = axis.distances.get(trace.spot);
    long before = known != null ? known : gap(trace) + trace.claimedSums.getOrDefault(name, 0L);
    long now = before - change.by();
    axis.distances.put(trace.spot, now);
    axis.matching += (now == 0 ? 1 : 0) - (known != null && before == 0 ? 1 : 0);
    if (axis.matching > axis.most && !tooOld.test(logged)) {
      axis.most = axis.matching;
      fits.put(name, stamp.place(logged));
    }
  }

  /** For each axis on which enough of them meet, the place. */
  Map<String, Long> fits() {
    return fits;
  }

  private static long gap(Trace trace) {
    Long built = Trace.number(trace.built);
    Long stamped = Trace.number(trace.stamped().text);
    return built == null || stamped == null ? 0 : built - stamped;
  }
}
