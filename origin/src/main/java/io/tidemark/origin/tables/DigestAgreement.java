package io.tidemark.origin.tables;

import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Env;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a state of a moving table whose digest the other origins share. A peer that applied several
 * batches at once has no digest between them, and one that lags has none yet. So new states are put
 * to them while the earlier questions stay open, and the first to be confirmed wins. Thread-safe.
 */
final class DigestAgreement<T> {
  private static final Duration BETWEEN_QUESTIONS = Duration.ofMillis(50);
  static final Duration OPEN_FOR = Duration.ofSeconds(3);

  private final Function<StateDigest, CompletableFuture<Boolean>> question;
  private final Env env;
  private final Consumer<T> discard;
  private long nextNanos;
  private @Nullable T confirmed;
  private boolean closed;

  /** {@code discard} gets each state that is not handed out. */
  DigestAgreement(
      Function<StateDigest, CompletableFuture<Boolean>> question, Env env, Consumer<T> discard) {
    this.question = question;
    this.env = env;
    this.discard = discard;
    nextNanos = env.clock().nanos();
  }

  /**
   * Hands out a state that has been confirmed, or else asks about the current one if that is due.
   *
   * @param digest empty for a state that will not do
   */
  synchronized CompletableFuture<Optional<T>> attempt(
      Supplier<CompletableFuture<Optional<T>>> current, Function<T, Optional<StateDigest>> digest) {
    if (confirmed != null || env.clock().nanos() < nextNanos) {
      Optional<T> result = Optional.ofNullable(confirmed);
      confirmed = null;
      return CompletableFuture.completedFuture(result);
    }
    return current
        .get()
        .thenApply(found -> {
          found.ifPresent(state ->
              digest
                  .apply(state)
                  .ifPresentOrElse(own -> ask(state, own), () -> discard.accept(state)));
          return Optional.empty();
        });
  }

  private synchronized void ask(T state, StateDigest digest) {
    nextNanos = env.clock().nanos() + BETWEEN_QUESTIONS.toNanos();
    question.apply(digest).thenAccept(shared -> answered(state, shared));
  }

  private synchronized void answered(T state, boolean shared) {
    if (shared && confirmed == null && !closed) {
      confirmed = state;
    } else {
      discard.accept(state);
    }
  }

  synchronized void close() {
    closed = true;
    Optional.ofNullable(confirmed).ifPresent(discard);
    confirmed = null;
  }
}
