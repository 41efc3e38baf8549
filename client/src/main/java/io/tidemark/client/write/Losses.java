package io.tidemark.client.write;

import io.tidemark.api.write.LineMessage;
import io.tidemark.client.RefusedException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the origins have lost writes which they had confirmed, as after a restore. A writer
 * keeps none of those, so all that it can do is tell its program, once. Safe on any thread.
 */
final class Losses {
  private static final Logger LOG = LoggerFactory.getLogger(Losses.class);
  private static final long RESTART_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * What was confirmed when a request was sent.
   *
   * @param history counts the times that the log was replaced or went back
   * @param epoch as the confirmation of that position gave it
   */
  record Confirmed(long history, long through, long epoch) {}

  /** How far this writer's changes reach in each log that it has left, the oldest first. */
  private final Map<UUID, Long> earlier = new LinkedHashMap<>();

  private Confirmed confirmed = new Confirmed(0, 0, 0);
  private volatile @Nullable RefusedException untold;
  private long confirmedNanos;

  synchronized Confirmed confirmed() {
    return confirmed;
  }

  /** Takes the positions of a request that was sent when {@code before} was confirmed. */
  synchronized void saved(Confirmed before, long after, int count, long epoch) {
    if (after < before.through) {
      wentBack(before);
    }
    if (count > 0 && after + count > confirmed.through) {
      confirmed = new Confirmed(confirmed.history, after + count, epoch);
      confirmedNanos = System.nanoTime();
    }
  }

  /** Whether the origins have had the time to restart since they last confirmed a change. */
  synchronized boolean isDueForCheck() {
    return confirmed.epoch != 0 && System.nanoTime() - confirmedNanos > RESTART_NANOS;
  }

  /** The origins no longer know a write that they had confirmed. */
  synchronized void wentBack(Confirmed before) {
    if (before.history == confirmed.history) {
      begin(confirmed.through, "went back to older copies of their disks");
    }
  }

  /** The origins remember too little to say whether they have what they had confirmed. */
  synchronized void cannotTell(Confirmed before) {
    if (before.history == confirmed.history) {
      String message =
          "the origins can no longer tell whether they have this writer's saved changes up to position %d. They do, unless they went back to older copies of their disks: send those again only then"
              .formatted(before.through);
      LOG.warn("Writes cannot be verified: {}", message);
      if (untold == null) {
        untold = RefusedException.ofChange(409, "writes_unverified", message, 0);
      }
      // The position stays, as a receipt below it would still show a loss.
      confirmed = new Confirmed(confirmed.history, confirmed.through, 0);
    }
  }

  synchronized void moved(UUID from, LineMessage.Former former) {
    earlier.put(from, confirmed.through);
    // The new log has the named one up to that position, and all of those before it.
    boolean after = !earlier.containsKey(former.logId());
    long lost = 0;
    for (Map.Entry<UUID, Long> log : earlier.entrySet()) {
      boolean named = log.getKey().equals(former.logId());
      long kept = named ? former.position() : after ? 0 : Long.MAX_VALUE;
      if (log.getValue() > kept) {
        lost = log.setValue(kept);
      }
      after |= named;
    }
    begin(
        lost, "now start from position %d of log %s".formatted(former.position(), former.logId()));
  }

  /** {@code lost} is the last position of a write that was lost, or 0. */
  private void begin(long lost, String how) {
    if (lost > 0) {
      String message =
          "the origins %s, and may lack this writer's saved changes up to position %d: send those again if you can"
              .formatted(how, lost);
      LOG.error("Writes were lost: {}", message);
      untold = RefusedException.ofChange(409, "writes_lost", message, 0);
    }
    confirmed = new Confirmed(confirmed.history + 1, 0, 0);
  }

  /** A loss that the program has not been told of yet, if there is one. */
  @Nullable RefusedException take() {
    if (untold == null) {
      return null;
    }
    synchronized (this) {
      RefusedException loss = untold;
      untold = null;
      return loss;
    }
  }
}
