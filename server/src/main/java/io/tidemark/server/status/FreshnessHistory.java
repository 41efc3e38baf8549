package io.tidemark.server.status;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.core.Catalog;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.fleet.FleetWatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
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

  /** To be called once a {@link #PERIOD}. A whole status would cost far more. */
  public void sample() {
    ControlState.Applied applied = observer.state().applied();
    Catalog catalog = applied.catalog();
    if (catalog != null) {
      FleetWatch watch = observer.watch();
      long head = observer.head().getAsLong();
      List<FleetStatus.Feed> feeds = observer.feeds().get();
      Long feedLag =
          feeds.isEmpty()
              ? Long.valueOf(0)
              : Collections.max(feeds, FleetStatus.Feed.BY_LAG).lagMs();
      var census =
          new Census(
              applied.control().roster(), watch, watch.survey(), catalog.logId(), head, feedLag);
      add(head, census.tally());
    }
  }

  private synchronized void add(long head, Census.Tally totals) {
    long now = observer.wallMillis().getAsLong();
    samples.add(new Sample(now, head, totals.subscribers(), totals.live(), totals.reportedMs()));
    if (samples.size() > CAPACITY) {
      samples.removeFirst();
    }
  }

  public synchronized List<Sample> samples() {
    return List.copyOf(samples);
  }
}
