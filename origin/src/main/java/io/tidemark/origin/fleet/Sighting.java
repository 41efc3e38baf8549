package io.tidemark.origin.fleet;

import io.tidemark.core.Health;
import io.tidemark.stream.Heartbeat;
import io.tidemark.stream.Report;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The newest report from one node. Heartbeats change it in place, and a whole report is made only
 * for someone who asks. Safe on any thread.
 */
public final class Sighting {
  /** A node reports every second, and counts as silent once it has not for this long. */
  public static final Duration SILENCE = Duration.ofSeconds(5);

  static final long NEVER = -1;

  private final long firstHeardNanos;
  private final @Nullable Restarts restarts;
  private volatile long heardNanos;
  private Report report;

  /** Null until a heartbeat has come. */
  private @Nullable Heartbeat readings;

  private boolean isReportOld;

  /** The sequence of the last report that came whole. Under the lock of the {@link FleetWatch}. */
  long basis;

  /** The version that was going out when it was found steady, or 0; otherwise {@link #NEVER}. */
  volatile long steadyIn = NEVER;

  public Sighting(
      Report report, long heardNanos, long firstHeardNanos, @Nullable Restarts restarts) {
    this.report = report;
    this.heardNanos = heardNanos;
    this.firstHeardNanos = firstHeardNanos;
    this.restarts = restarts;
  }

  public Sighting(Report report, long heardNanos) {
    this(report, heardNanos, heardNanos, null);
  }

  public synchronized Report report() {
    if (isReportOld && readings != null) {
      report = readings.completing(report);
      isReportOld = false;
    }
    return report;
  }

  /** The report, but perhaps with older readings, which costs nothing. */
  public synchronized Report outline() {
    return report;
  }

  synchronized long sequence() {
    return readings == null ? report.sequence() : readings.sequence();
  }

  /** What decides how fresh a node counts, as of one moment. */
  public record Glance(
      Health.State state,
      @Nullable UUID logId,
      long position,
      long logStalenessMillis,
      long heardNanos) {}

  /** Costs far less than the whole report. */
  public synchronized Glance glance() {
    Health health = report.health();
    return new Glance(
        health.state(),
        health.logId(),
        readings == null ? health.position() : readings.position(),
        readings == null ? health.logStalenessMillis() : readings.logStalenessMillis(),
        heardNanos);
  }

  /** Takes a heartbeat that has this report's basis, unless it is older. */
  synchronized void renew(Heartbeat beat, long nowNanos) {
    if (beat.sequence() > sequence()) {
      readings = readings == null ? new Heartbeat(beat.process(), beat.basis(), report) : readings;
      readings.become(beat);
      isReportOld = true;
      heardNanos = nowNanos;
    }
  }

  /** When it reached this origin. */
  public long heardNanos() {
    return heardNanos;
  }

  /** When the first of that process did. */
  public long firstHeardNanos() {
    return firstHeardNanos;
  }

  /** Null if this origin has seen none. */
  public @Nullable Restarts restarts() {
    return restarts;
  }

  public boolean silent(long nowNanos) {
    return nowNanos - heardNanos > SILENCE.toNanos();
  }
}
