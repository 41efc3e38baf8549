package io.tidemark.client.write;

import io.tidemark.api.write.LineMessage;
import io.tidemark.client.RefusedException;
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

  /**
   * What was confirmed when a request was sent.
   *
   * @param history counts the times that the log was replaced or went back
   */
  record Confirmed(long history, long through) {}

  private Confirmed confirmed = new Confirmed(0, 0);
  private volatile @Nullable RefusedException untold;

  synchronized Confirmed confirmed() {
    return confirmed;
  }

  /** Takes the positions of a request that was sent when {@code before} was confirmed. */
  synchronized void saved(Confirmed before, long after, int count) {
    if (after < before.through) {
      wentBack(before);
    }
    if (count > 0) {
      confirmed = new Confirmed(confirmed.history, Math.max(confirmed.through, after + count));
    }
  }

  /** The origins no longer know a write that they had confirmed. */
  synchronized void wentBack(Confirmed before) {
    if (before.history == confirmed.history) {
      begin(confirmed.through > 0, "went back to older copies of their disks");
    }
  }

  synchronized void moved(UUID from, LineMessage.Former former) {
    boolean same = former.logId().equals(from);
    begin(
        confirmed.through > (same ? former.position() : 0),
        "now start from position %d of log %s".formatted(former.position(), former.logId()));
  }

  private void begin(boolean lost, String how) {
    if (lost) {
      String message =
          "the origins %s, and may lack this writer's saved changes up to position %d: send those again if you can"
              .formatted(how, confirmed.through);
      LOG.error("Writes were lost: {}", message);
      untold = RefusedException.ofChange(409, "writes_lost", message, 0);
    }
    confirmed = new Confirmed(confirmed.history + 1, 0);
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
