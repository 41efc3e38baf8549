package io.tidemark.client.write;

import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One call, from its first attempt to its outcome. For the {@link WriteSender}'s loop. */
final class PendingCall {
  /** How long a refusal waits for the other attempts, any of which may yet be saved. */
  private static final long SETTLE_NANOS = Duration.ofMillis(300).toNanos();

  private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(100).toNanos();

  final Call call;
  final long deadlineNanos;
  final CompletableFuture<byte[]> result = new CompletableFuture<>();

  /** The lines on which an attempt awaits its answer, one on each at most. */
  final List<OriginConnection> asked = new ArrayList<>(1);

  /** How many attempts have been started. */
  int tries;

  private final Runnable onDoubt;
  private @Nullable RefusedException refusal;
  private long waitUntilNanos = System.nanoTime();
  private int failures;

  PendingCall(Call call, long deadlineNanos, Runnable onDoubt) {
    this.call = call;
    this.deadlineNanos = deadlineNanos;
    this.onDoubt = onDoubt;
  }

  boolean isDueOn(OriginConnection line, long nowNanos) {
    return !result.isDone()
        && refusal == null
        && nowNanos - waitUntilNanos >= 0
        && !asked.contains(line);
  }

  void doubt() {
    if (!result.isDone()) {
      onDoubt.run();
    }
  }

  /** The first retry goes at once, so that it keeps its place before later calls. */
  void pause(long nowNanos) {
    if (refusal == null && failures++ > 0) {
      long nanos = Math.min(LONGEST_PAUSE_NANOS, 1_000_000L << Math.min(failures, 8));
      waitUntilNanos = nowNanos + ThreadLocalRandom.current().nextLong(nanos / 2, nanos * 3 / 2);
    }
  }

  void refuse(RefusedException why, long nowNanos) {
    if (refusal == null) {
      refusal = why;
      waitUntilNanos = nowNanos + SETTLE_NANOS;
    }
  }

  /** Ends a refused errand once no other attempt is worth waiting for. */
  void settle(long nowNanos) {
    if (refusal != null && (asked.isEmpty() || nowNanos - waitUntilNanos >= 0)) {
      fail(refusal);
    }
  }

  void fail(RuntimeException failure) {
    if (!asked.isEmpty()) {
      doubt();
    }
    result.completeExceptionally(failure);
  }
}
