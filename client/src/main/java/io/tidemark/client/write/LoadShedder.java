package io.tidemark.client.write;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives up writes that are too near their deadline to be saved. After a long outage the oldest
 * always are, if the origins are far away. Each would hold the next up until that was too.
 *
 * <p>Those writes get no answers, so it times requests of its own. For the {@link Pipeline}'s
 * thread.
 */
final class LoadShedder {
  /** One for a new session, one for the write, and one to spare. */
  private static final int ANSWERS_NEEDED = 3;

  private final Carrier carrier;
  private final long timeoutNanos;
  private @Nullable CompletableFuture<Long> probe;
  private long lastTookNanos;
  private long neededNanos;

  LoadShedder(Carrier carrier, Duration timeout) {
    this.carrier = carrier;
    this.timeoutNanos = timeout.toNanos();
  }

  /** Whether a request with this deadline is not worth opening a session for. */
  boolean sheds(long deadlineNanos) {
    long now = carrier.nanos();
    if (deadlineNanos - now > timeoutNanos / 2) {
      return false;
    }
    if (probe != null && probe.isDone()) {
      long took = probe.isCompletedExceptionally() ? 0 : probe.resultNow();
      // One of the two may have waited for the outage to end.
      neededNanos = ANSWERS_NEEDED * Math.min(took, lastTookNanos);
      lastTookNanos = took;
      probe = null;
    }
    if (probe == null) {
      probe =
          carrier
              .send(Session.opening(), now + timeoutNanos, () -> {})
              .thenApply(_ -> carrier.nanos() - now);
    }
    return deadlineNanos - now < neededNanos;
  }

  /** Writes are being saved again. */
  void reset() {
    probe = null;
    lastTookNanos = 0;
    neededNanos = 0;
  }
}
