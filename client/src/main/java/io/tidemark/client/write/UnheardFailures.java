package io.tidemark.client.write;

import io.tidemark.client.UnavailableException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs every write that fails, and counts those whose futures nobody has looked at. Safe on any
 * thread.
 */
final class UnheardFailures {
  private static final Logger log = LoggerFactory.getLogger(UnheardFailures.class);

  /** Folds repeats, and leaves a caller that has only just written the time to ask. */
  private static final long LOG_AFTER_NANOS = Duration.ofMillis(4500).toNanos();

  private long count;
  private @Nullable Throwable latest;
  private long unlogged;
  private long unloggedSinceNanos;

  synchronized void add(Throwable failure, boolean unheard) {
    count += unheard ? 1 : 0;
    latest = failure;
    if (unlogged++ == 0) {
      unloggedSinceNanos = System.nanoTime();
    }
  }

  /** To be called several times a second. */
  synchronized void logIfDue(long nowNanos) {
    if (nowNanos - unloggedSinceNanos >= LOG_AFTER_NANOS) {
      log();
    }
  }

  /** One of them was looked at after all. */
  synchronized void remove() {
    count--;
  }

  /** A server may not close its writer for months, and must not wait for that to learn of them. */
  private synchronized void log() {
    if (unlogged > 0 && count > 0) {
      log.error("{}", summary());
    } else if (unlogged > 0) {
      log.warn("Writes that failed: {}; the latest: {}", unlogged, String.valueOf(latest));
    }
    unlogged = 0;
  }

  synchronized void throwIfAny() {
    log();
    if (count > 0) {
      throw new UnavailableException(summary(), latest);
    }
  }

  private String summary() {
    return "%d %s failed with nobody waiting for the answer; the latest: %s"
        .formatted(count, count == 1 ? "write" : "writes", latest);
  }
}
