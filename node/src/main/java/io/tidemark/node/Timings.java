package io.tidemark.node;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** A histogram of how long something took. Any thread may add to it. */
public final class Timings {
  private static final double[] BOUNDS_SECONDS = {
    0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, Double.POSITIVE_INFINITY
  };

  private final LongAdder[] counts =
      Stream.generate(LongAdder::new).limit(BOUNDS_SECONDS.length).toArray(LongAdder[]::new);
  private final LongAdder totalNanos = new LongAdder();

  public void add(long nanos) {
    int found = Arrays.binarySearch(BOUNDS_SECONDS, nanos / 1e9);
    counts[found < 0 ? -found - 1 : found].increment();
    totalNanos.add(nanos);
  }

  HistogramDataPointSnapshot snapshot(Labels labels) {
    long[] sums = Arrays.stream(counts).mapToLong(LongAdder::sum).toArray();
    return HistogramDataPointSnapshot.builder()
        .labels(labels)
        .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS_SECONDS, sums))
        .sum(totalNanos.sum() / 1e9)
        .build();
  }
}
