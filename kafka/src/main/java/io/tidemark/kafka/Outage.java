package io.tidemark.kafka;

import io.tidemark.client.UnavailableException;
import io.tidemark.net.SocketFailures;
import io.tidemark.transfer.Failure;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits for the origins or for Kafka, outside the connector's loop. */
public final class Outage {
  static final Duration RETRY = Duration.ofMillis(200);
  private static final Logger LOG = LoggerFactory.getLogger(Outage.class);

  private Outage() {}

  /**
   * Tries until it works, or the limit has passed if there is one. Certificates that are not
   * trusted are no outage, and fail at once.
   */
  public static <T extends @Nullable Object> T outlast(@Nullable Duration limit, Supplier<T> work) {
    long startNanos = System.nanoTime();
    for (boolean told = false; ; told = true) {
      try {
        return work.get();
      } catch (UnavailableException | RetriableException e) {
        if (e.getCause() != null && SocketFailures.isDistrust(e.getCause())) {
          throw e;
        } else if (limit != null
            && Duration.ofNanos(System.nanoTime() - startNanos).compareTo(limit) > 0) {
          throw new Failure(
              "the load could not start: %s. Check --bootstrap-server and --origin, or give a longer --timeout"
                  .formatted(e.getMessage()),
              e);
        } else if (!told) {
          LOG.warn("Starting -> waiting: {}", e.getMessage());
        }
        LockSupport.parkNanos(RETRY.toNanos());
      }
    }
  }

  /** Tries for as long as Kafka may take to give a new or moved partition its leader. */
  static <T> T outlastElection(Supplier<T> work) {
    long deadlineNanos = System.nanoTime() + Duration.ofMillis(Brokers.LIMIT_MILLIS).toNanos();
    while (true) {
      try {
        return work.get();
      } catch (RetriableException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        LockSupport.parkNanos(RETRY.toNanos());
      }
    }
  }
}
