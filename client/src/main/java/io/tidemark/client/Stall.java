package io.tidemark.client;

import io.tidemark.core.Health;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Notices an {@link OutOfMemoryError} that nobody reported, as Netty and futures swallow them, by
 * its effect: the heap ran out, and then the subscriber stood still. For one thread.
 */
final class Stall {
  static final Duration LIMIT = Duration.ofSeconds(10);

  /** A standstill that is not seen by then has another cause. */
  static final Duration SUSPECT_FOR = Duration.ofMinutes(1);

  /** The JVM clears it before it gives up on an allocation, and seldom while it is looked at. */
  private SoftReference<Object> canary = new SoftReference<>(new Object());

  private boolean suspect;
  private long suspectedNanos;
  private List<Long> progress = List.of();
  private long movedNanos;

  /** To be asked several times a second. */
  boolean isStalled(long nowNanos, Supplier<Status> source) {
    if (canary.get() == null) {
      heapRanOut(nowNanos);
      canary = new SoftReference<>(new Object());
    }
    suspect &= nowNanos - suspectedNanos < SUSPECT_FOR.toNanos();
    if (!suspect) {
      return false;
    }
    Status status = source.get();
    Health health = status.health();
    var now =
        List.of(
            health.version(), health.position(), status.memoryBytes(), status.bulkBytesReceived());
    if (health.state() == Health.State.LIVE || !now.equals(progress)) {
      progress = now;
      movedNanos = nowNanos;
    }
    return nowNanos - movedNanos >= LIMIT.toNanos();
  }

  void heapRanOut(long nowNanos) {
    movedNanos = suspect ? movedNanos : nowNanos;
    suspectedNanos = nowNanos;
    suspect = true;
  }
}
