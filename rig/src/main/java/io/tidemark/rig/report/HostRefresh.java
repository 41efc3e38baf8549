package io.tidemark.rig.report;

import io.tidemark.rig.history.Event.Built;
import io.tidemark.rig.history.Event.Shortage;
import io.tidemark.rig.history.Event.Switched;
import io.tidemark.rig.history.Event.Usage;
import io.tidemark.rig.history.Trace;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * How one host came to serve one version. A download's ends are read off its counter of bytes, so
 * they are only as exact as the samples are frequent.
 *
 * @param samples from the last one before the publish began to the first one after the switch
 */
record HostRefresh(
    Trace trace, List<Usage> samples, long beganMicros, long fetchedMicros, long servedMicros) {
  /** Manifests, and old log that comes the same way, are not the download. */
  private static final double STRAY_SHARE = 0.002;

  /** Empty if this process did not see the whole refresh. */
  static Optional<HostRefresh> of(Trace trace, Built build) {
    long served =
        trace.all(Switched.class).stream()
            .filter(switched -> switched.version() == build.version())
            .mapToLong(Switched::micros)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    List<Usage> all = trace.all(Usage.class);
    int from = (int) all.stream().filter(usage -> usage.micros() <= build.startedMicros()).count();
    int to = (int) all.stream().filter(usage -> usage.micros() < served).count();
    if (from == 0 || to < from || to == all.size()) {
      return Optional.empty();
    }
    List<Usage> samples = all.subList(from - 1, to + 1);
    return Optional.of(
        new HostRefresh(
            trace,
            samples,
            Math.min(served, received(samples, STRAY_SHARE)),
            Math.min(served, received(samples, 1 - STRAY_SHARE)),
            served));
  }

  /** When this share of the bytes had come. */
  private static long received(List<Usage> samples, double share) {
    long before = samples.getFirst().bulkReceived();
    double bytes = before + share * (samples.getLast().bulkReceived() - before);
    return samples.stream()
        .filter(usage -> usage.bulkReceived() >= bytes)
        .findFirst()
        .orElseThrow()
        .micros();
  }

  /** How far a counter rose. */
  long rise(ToLongFunction<Usage> counter) {
    return counter.applyAsLong(samples.getLast()) - counter.applyAsLong(samples.getFirst());
  }

  /** The mean of one of its machine's figures, from the download's start to the switch. */
  double mean(ToLongFunction<Shortage> figure) {
    return trace.all(Shortage.class).stream()
        .filter(shortage -> shortage.micros() >= beganMicros && shortage.micros() <= servedMicros)
        .mapToLong(figure)
        .average()
        .orElse(0);
  }
}
