package io.tidemark.client.write;

import io.tidemark.api.write.LineMessage;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;

/** A way to the origins for calls that are harmless to send twice. Safe on any thread. */
public interface Carrier {
  /** An answer that has not come this long after its deadline was lost to an error. */
  long GRACE_NANOS = 1_000_000_000;

  /** The failure of such a call. */
  static UnavailableException noAnswer() {
    return new UnavailableException(
        "no answer within the timeout, as this process stood still or ran out of memory or threads;"
            + " the write may or may not be saved",
        null);
  }

  /** The failure of a call that was refused, after an attempt that may have been saved. */
  static UnavailableException refusedInDoubt(RefusedException refusal) {
    return new UnavailableException(
        "the write may or may not be saved, as an earlier try got no answer (%s)"
            .formatted(refusal.getMessage()),
        refusal);
  }

  /**
   * Starts a call, which as a rule reaches the leader after those started before it.
   *
   * @param deadlineNanos by {@link #nanos}
   * @param onDoubt run if an attempt that failed, or has no answer yet, may have been saved
   * @return the body of a definite answer, on a thread that must not be blocked. It fails with a
   *     {@link RefusedException} if the last attempt saved nothing and another would not either,
   *     and with an {@link UnavailableException} at the deadline, or once every origin has failed
   *     on trust
   */
  CompletableFuture<byte[]> send(Call call, long deadlineNanos, Runnable onDoubt);

  /** The clock of its deadlines. */
  default long nanos() {
    return System.nanoTime();
  }

  /** Names who is told, before anything is sent there, that calls have left a log for its heir. */
  default void onNewLog(BiConsumer<UUID, LineMessage.Former> listener) {}

  /** As {@link #send}, but waits for the answer, and throws the failure. */
  default byte[] deliver(Call call, long deadlineNanos, Runnable onDoubt) {
    return await(send(call, deadlineNanos, onDoubt), deadlineNanos);
  }

  /** Waits for the answer to calls with this deadline, and throws the failure. */
  default <T> T await(CompletableFuture<T> answer, long deadlineNanos) {
    try {
      while (true) {
        long leftNanos = Math.clamp(deadlineNanos - nanos(), 0, Long.MAX_VALUE / 2);
        try {
          return answer.get(leftNanos + GRACE_NANOS, TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
          // Unless the clock has stood still meanwhile.
          if (nanos() - deadlineNanos >= GRACE_NANOS) {
            answer.cancel(false);
            throw noAnswer();
          }
        }
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : new IllegalStateException(e);
    } catch (InterruptedException e) {
      answer.cancel(false);
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted; the write may or may not be saved", e);
    }
  }
}
