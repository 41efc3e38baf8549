package io.tidemark.server.origin.fleet;

import io.tidemark.core.Health;
import io.tidemark.core.Role;
import io.tidemark.core.Tick;
import io.tidemark.core.io.Clock;
import io.tidemark.stream.Report;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps the newest report of each node, and knows how far to trust them. Safe on any thread. */
public final class FleetWatch {
  /** Longer than an election, so that one does not count as having been away. */
  private static final Duration AWAY = Duration.ofSeconds(3);

  private static final Duration STRANGER_LIFETIME = Duration.ofMinutes(10);

  private final Clock clock;
  private final int capacity;
  private final Map<String, Sighting> sightings = new ConcurrentHashMap<>();
  private final HeadTimes headTimes = new HeadTimes();
  private volatile @Nullable Contact contact;

  /** An unbroken run of this origin's own ticks. */
  private record Contact(long firstNanos, long lastNanos) {}

  /** Reports from more than {@code capacity} nodes are dropped. */
  public FleetWatch(Clock clock, int capacity) {
    this.clock = clock;
    this.capacity = capacity;
  }

  public void hear(List<Report> reports) {
    long now = clock.nanos();
    for (Report report : reports) {
      if (report.node().role() != Role.ORIGIN) {
        sightings.compute(
            report.node().name(),
            (_, old) -> {
              if (old != null) {
                return old.then(report, now);
              }
              return sightings.size() < capacity ? new Sighting(report, now, 0) : null;
            });
      }
    }
  }

  /** Takes this origin's newest applied tick. For one thread. */
  public void tick(Tick tick) {
    Contact was = contact;
    if (was == null || tick.atNanos() > was.lastNanos()) {
      headTimes.add(tick);
      boolean unbroken = was != null && clock.nanos() - was.lastNanos() <= AWAY.toNanos();
      contact =
          new Contact(was != null && unbroken ? was.firstNanos() : clock.nanos(), tick.atNanos());
    }
  }

  /** Whether this origin has just been in touch with a majority. */
  public boolean current() {
    Contact now = contact;
    return now != null && clock.nanos() - now.lastNanos() <= AWAY.toNanos();
  }

  public Survey survey() {
    Contact run = contact;
    long now = clock.nanos();
    Duration listened =
        run != null && current() ? Duration.ofNanos(now - run.firstNanos()) : Duration.ZERO;
    return new Survey(now, listened, Collections.unmodifiableMap(sightings));
  }

  /**
   * An upper bound on a subscriber's staleness now, or {@link Health#NONE}. Its report may have
   * waited for any time in a frozen relay, so adding the time since it arrived is not enough.
   */
  public long stalenessMillis(Sighting sighting, UUID logId) {
    Health health = sighting.report().health();
    OptionalLong notPassed = headTimes.notPassed(health.position());
    if (health.stalenessMillis() == Health.NONE
        || !logId.equals(health.logId())
        || notPassed.isEmpty()) {
      return Health.NONE;
    }
    long now = clock.nanos();
    long aged = health.stalenessMillis() + Math.ceilDiv(now - sighting.heardNanos(), 1_000_000);
    return Math.max(aged, Math.ceilDiv(now - notPassed.getAsLong(), 1_000_000));
  }

  /** Lets go of old reports from nodes that do not count. */
  public void prune(Set<String> counted) {
    long old = clock.nanos() - STRANGER_LIFETIME.toNanos();
    sightings
        .entrySet()
        .removeIf(
            entry -> entry.getValue().heardNanos() < old && !counted.contains(entry.getKey()));
  }
}
