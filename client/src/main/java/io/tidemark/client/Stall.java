package io.tidemark.client;

import io.tidemark.core.Health;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Notices an {@link OutOfMemoryError} that nobody reported, as Netty and futures swallow them, by
 * its effect: the heap ran out, and then the subscriber stood still though a source answered. For
 * one thread.
 */
final class Stall {
  static final Duration LIMIT = Duration.ofSeconds(10);

  /** A standstill that is not seen by then has another cause. */
  static final Duration SUSPECT_FOR = Duration.ofMinutes(1);

  private static final Duration LOOKUP_PERIOD = Duration.ofSeconds(1);

  /** The JVM clears it before it gives up on an allocation. Some collectors do at other times. */
  private SoftReference<Object> canary = new SoftReference<>(new Object());

  private boolean suspect;
  private long suspectedNanos;
  private List<Long> progress = List.of();
  private long movedNanos;
  private final Supplier<? extends Future<?>> lookups;
  private @Nullable Future<?> lookup;
  private long askedNanos;

  Stall(Supplier<? extends Future<?>> lookups) {
    this.lookups = lookups;
  }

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
    } else if (isOutage(nowNanos)) {
      excuse(nowNanos);
    }
    return nowNanos - movedNanos >= LIMIT.toNanos();
  }

  private boolean isOutage(long nowNanos) {
    Future<?> last = lookup;
    long age = nowNanos - askedNanos;
    if (last == null || age >= (last.isDone() ? LOOKUP_PERIOD : LIMIT).toNanos()) {
      lookup = lookups.get();
      askedNanos = nowNanos;
    }
    return last != null
        && (last.isDone() ? last.state() != Future.State.SUCCESS : age > LIMIT.toNanos() / 2);
  }

  /** Something else explains a standstill, so the question stays open until that is over. */
  void excuse(long nowNanos) {
    movedNanos = nowNanos;
    suspectedNanos = nowNanos;
  }

  void heapRanOut(long nowNanos) {
    movedNanos = suspect ? movedNanos : nowNanos;
    suspectedNanos = nowNanos;
    suspect = true;
  }
}
