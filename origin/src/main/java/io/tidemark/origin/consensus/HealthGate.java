package io.tidemark.origin.consensus;

import io.tidemark.consensus.raft.RaftStatus;
import java.time.Duration;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a sick member out of service while its own ticks are late or its disk hangs, so that its
 * callers and children go elsewhere. It returns once it is well, or its ticks have been prompt for
 * a while.
 */
final class HealthGate {
  private static final long LATE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long REST_NANOS = Duration.ofSeconds(3).toNanos();

  private final String self;
  private final IntSupplier members;
  private long restUntilNanos = Long.MIN_VALUE;

  HealthGate(String self, IntSupplier members) {
    this.self = self;
    this.members = members;
  }

  /** Called at each tick. Says why the member must stay out, or null. */
  @Nullable String review(Map<String, String> sick, long lastTickNanos, long nowNanos) {
    String sickness = sick.get(self);
    // If all are sick, callers have nowhere better to go.
    if (sickness == null || (sick.size() > 1 && sick.size() == members.getAsInt())) {
      restUntilNanos = Long.MIN_VALUE;
    } else if (lastTickNanos < nowNanos - LATE_NANOS || sickness.equals(RaftStatus.HUNG_DISK)) {
      restUntilNanos = nowNanos + REST_NANOS;
    }
    return nowNanos < restUntilNanos ? sickness : null;
  }
}
