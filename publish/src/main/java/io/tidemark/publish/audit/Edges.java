package io.tidemark.publish.audit;

import io.tidemark.core.Change;
import io.tidemark.publish.audit.Trace.Kind;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The changes next to a stamp, on each side and each axis. The stamp is exact if the build shows
 * the last that it claims and not the first that it lacks. Changes that leave no trace are passed
 * over only where applying them, or not, gives the same table.
 */
final class Edges {
  private static final int DEPTH = 24;

  /** A value that more of the build's rows hold may be there by chance. */
  private static final double RARE = 0.05;

  private final Stamp stamp;
  private final Map<String, Deque<Logged>> claimed = new HashMap<>();
  private final Map<String, Deque<Logged>> lacked = new HashMap<>();

  Edges(Stamp stamp) {
    this.stamp = stamp;
  }

  void see(Logged change) {
    boolean lacks = stamp.lacks(change);
    Deque<Logged> side =
        (lacks ? lacked : claimed).computeIfAbsent(stamp.axis(change), _ -> new ArrayDeque<>());
    if (!lacks && side.size() == DEPTH) {
      side.removeFirst();
    }
    if (side.size() < DEPTH) {
      side.add(change);
    }
  }

  Stream<Spot> spots() {
    return Stream.concat(claimed.values().stream(), lacked.values().stream())
        .flatMap(Collection::stream)
        .flatMap(change -> Spot.of(change.change()).stream());
  }

  boolean exact(Map<Spot, Trace> traces) {
    var keeping = new Keeping(traces.values(), 0);
    return claimed.values().stream().allMatch(side -> holdsLast(side, traces))
        && lacked.values().stream().allMatch(side -> lacksFirst(side, traces, keeping));
  }

  private static boolean holdsLast(Deque<Logged> side, Map<Spot, Trace> traces) {
    for (Logged change : side.reversed()) {
      List<Trace> own = of(change, traces);
      if (!own.stream().allMatch(trace -> trace.shows(trace.stamped()) || recreated(trace))) {
        return false;
      } else if (own.stream().anyMatch(trace -> tells(trace, change))) {
        return true;
      }
    }
    return side.size() < DEPTH;
  }

  private static boolean recreated(Trace trace) {
    return trace.spot.isRow() && trace.stamped().kind == null && trace.built != null;
  }

  private static boolean tells(Trace trace, Logged change) {
    Trace.Value value = trace.stamped();
    return value.position == change.position()
        && (value.kind == Kind.COUNTER || (value.kind == Kind.SET && trace.common <= RARE));
  }

  private static boolean lacksFirst(Deque<Logged> side, Map<Spot, Trace> traces, Keeping keeping) {
    for (Logged logged : side) {
      Change change = logged.change();
      boolean adds = change.op() == Change.Op.INCREMENT;
      List<Trace> differing =
          of(logged, traces).stream()
              .filter(trace ->
                  adds ? change.by() != 0 : !Objects.equals(trace.built, trace.spot.after(change)))
              .toList();
      if (!differing.isEmpty()) {
        return differing.stream().allMatch(trace -> untouched(trace, adds, keeping));
      }
    }
    return side.size() < DEPTH;
  }

  /**
   * Whether the spot differs because the build lacks the change, and not by the pipeline's doing.
   */
  private static boolean untouched(Trace trace, boolean adds, Keeping keeping) {
    String name = trace.spot.name();
    Kind kind = trace.stamped().kind;
    if (kind != null) {
      return trace.shows(trace.stamped()) && keeping.share(kind, name, 1) >= 0.9;
    } else if (trace.spot.isRow()) {
      return keeping.share(Kind.DELETED, name, 1) >= 0.99;
    }
    return !adds && keeping.share(Kind.SET, name, 0) >= 0.99;
  }

  /** An erased key has none. */
  private static List<Trace> of(Logged change, Map<Spot, Trace> traces) {
    return Spot.of(change.change()).stream().map(traces::get).filter(Objects::nonNull).toList();
  }
}
