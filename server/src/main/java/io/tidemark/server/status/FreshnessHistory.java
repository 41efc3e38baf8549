package io.tidemark.server.status;

import io.tidemark.api.status.FleetStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last hour of the fleet's freshness and of the log's head, as this origin saw it. Safe on any
 * thread.
 */
public final class FreshnessHistory {
  public static final Duration PERIOD = Duration.ofSeconds(2);
  private static final long CAPACITY = Duration.ofHours(1).dividedBy(PERIOD);

  record Sample(
      long atMs, long head, int subscribers, int live, FleetStatus.@Nullable Spread reportedMs) {}

  private final StatusAssembler observer;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  public FreshnessHistory(StatusAssembler observer) {
    this.observer = observer;
  }

  /** To be called once a {@link #PERIOD}. */
  public void sample() {
    observer.status(StatusAssembler.Query.TOTALS).ifPresent(this::add);
  }

  private synchronized void add(FleetStatus fleet) {
    FleetStatus.Totals totals = fleet.totals();
    long now = observer.wallMillis().getAsLong();
    samples.add(
        new Sample(now, fleet.head(), totals.subscribers(), totals.live(), totals.reportedMs()));
    if (samples.size() > CAPACITY) {
      samples.removeFirst();
    }
  }

  public synchronized List<Sample> samples() {
    return List.copyOf(samples);
  }
}
