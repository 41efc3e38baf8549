package io.tidemark.rig.tree;

import io.tidemark.rig.check.Freshness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** For each batch, how long it took to reach 99% and all of the subscribers. */
final class Arrivals {
  private static final class Spread {
    final long through;
    final long savedNanos;
    int reached;
    double mostMillis = Double.POSITIVE_INFINITY;
    double allMillis = Double.POSITIVE_INFINITY;

    Spread(long through, long savedNanos) {
      this.through = through;
      this.savedNanos = savedNanos;
    }
  }

  private final List<Spread> batches = new ArrayList<>();

  /** By subscriber, the first batch that it lacks. */
  private final int[] next;

  Arrivals(int subscribers) {
    next = new int[subscribers];
  }

  void saved(long through, long nanos) {
    batches.add(new Spread(through, nanos));
  }

  void reached(int subscriber, long position, long nanos) {
    while (next[subscriber] < batches.size() && batches.get(next[subscriber]).through <= position) {
      Spread batch = batches.get(next[subscriber]++);
      batch.reached++;
      if (batch.reached == Freshness.rank99(next.length) + 1) {
        batch.mostMillis = (nanos - batch.savedNanos) / 1e6;
      }
      if (batch.reached == next.length) {
        batch.allMillis = (nanos - batch.savedNanos) / 1e6;
      }
    }
  }

  /** How many subscribers have every batch that was saved by this time. */
  long holdingAllSavedBy(long nanos) {
    return Arrays.stream(next)
        .filter(lacked -> lacked == batches.size() || batches.get(lacked).savedNanos > nanos)
        .count();
  }

  /** The worst times among the batches that were saved in this stretch of time. */
  String worst(long fromNanos, long toNanos) {
    List<Spread> saved =
        batches.stream()
            .filter(batch -> batch.savedNanos >= fromNanos && batch.savedNanos < toNanos)
            .toList();
    return String.format(
        Locale.ROOT,
        "99%% in %.0f ms, 100%% in %.0f ms",
        saved.stream().mapToDouble(batch -> batch.mostMillis).max().orElseThrow(),
        saved.stream().mapToDouble(batch -> batch.allMillis).max().orElseThrow());
  }
}
