package io.tidemark.stream;

import io.tidemark.core.Role;
import io.tidemark.core.io.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes {@link Heartbeat}s of the reports that one node sends to the origins. For one loop. */
public final class Shortener {
  /** A basis is let go once it has been of no use for between one and two of these. */
  private static final long KEPT_NANOS = Duration.ofSeconds(10).toNanos();

  private record Key(Role role, String name, long incarnation) {}

  private static final class Basis {
    final Report report;
    final long process;
    boolean used = true;

    Basis(Report report) {
      this.report = report;
      process = Heartbeat.processOf(report);
    }
  }

  private final Clock clock;
  private final Map<Key, Basis> bases = new HashMap<>();
  private long sweptNanos;

  public Shortener(Clock clock) {
    this.clock = clock;
    sweptNanos = clock.nanos();
  }

  /** Null if the report must be sent whole, and before any later heartbeat. */
  public @Nullable Heartbeat shorten(Report report) {
    sweepIfDue();
    var key = new Key(report.node().role(), report.node().name(), report.incarnation());
    Basis basis = bases.get(key);
    if (basis != null && report.unknown().isEmpty() && basis.report.unknown().isEmpty()) {
      var beat = new Heartbeat(basis.process, basis.report.sequence(), report);
      if (beat.completing(basis.report).equals(report)) {
        basis.used = true;
        return beat;
      }
    }
    bases.put(key, new Basis(report));
    return null;
  }

  /** Has the next report of each process go whole, as an origin may lack its basis. */
  public void startAfresh() {
    bases.clear();
  }

  private void sweepIfDue() {
    if (clock.nanos() - sweptNanos > KEPT_NANOS) {
      sweptNanos = clock.nanos();
      bases.values().removeIf(basis -> !basis.used);
      bases.values().forEach(basis -> basis.used = false);
    }
  }
}
