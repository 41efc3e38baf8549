package io.tidemark.rig.history;

import io.tidemark.rig.history.Event.ClockSample;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Maps one machine's clock to the driver's. It interpolates between the quickest round trips, as a
 * trip that queued behind a download says little.
 */
final class ClockFit {
  private final NavigableMap<Long, Long> offsets = new TreeMap<>();
  private long errorMicros;

  ClockFit(List<ClockSample> samples) {
    long quickest = samples.stream().mapToLong(ClockSample::roundTripMicros).min().orElseThrow();
    for (ClockSample sample : samples) {
      if (sample.roundTripMicros() <= 2 * quickest + 500) {
        offsets.put(sample.micros(), sample.offsetMicros());
        errorMicros = Math.max(errorMicros, sample.roundTripMicros() / 2);
      }
    }
  }

  long errorMicros() {
    return errorMicros;
  }

  long toDriver(long micros) {
    var before = Objects.requireNonNullElse(offsets.floorEntry(micros), offsets.firstEntry());
    var after = Objects.requireNonNullElse(offsets.ceilingEntry(micros), offsets.lastEntry());
    double along =
        (double) (micros - before.getKey()) / Math.max(1, after.getKey() - before.getKey());
    return micros + before.getValue() + Math.round(along * (after.getValue() - before.getValue()));
  }
}
