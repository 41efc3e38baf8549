package io.tidemark.origin.member;

import io.tidemark.core.Failures;
import io.tidemark.core.io.Clock;
import io.tidemark.origin.control.RefusedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Watches the chores in which a leader writes a table. Nobody else does them, so one whose disk
 * cannot take it makes way for an origin with more room. Safe on any thread.
 */
final class TableChores {
  private static final long REST_NANOS = Duration.ofMinutes(1).toNanos();

  /** Disks that differ by less count as equal. */
  private static final long MARGIN_BYTES = 4 << 20;

  private final Clock clock;
  private final String self;
  private final ToLongFunction<String> spareBytes;
  private final Consumer<Predicate<String>> handOver;
  private long restUntilNanos;
  private volatile @Nullable String problem;

  /** {@code spareBytes} is {@link Long#MIN_VALUE} for an origin that is silent or not ready. */
  TableChores(
      Clock clock,
      String self,
      ToLongFunction<String> spareBytes,
      Consumer<Predicate<String>> handOver) {
    this.clock = clock;
    this.self = self;
    this.spareBytes = spareBytes;
    this.handOver = handOver;
    restUntilNanos = clock.nanos();
  }

  Supplier<CompletableFuture<?>> snapshot(Supplier<CompletableFuture<?>> chore) {
    return () -> chore.get().whenComplete((_, failure) -> makeWayAfter(failure));
  }

  /** Hosts serve a bad build until this one succeeds, so its failure is also a problem. */
  Supplier<CompletableFuture<?>> rollback(Supplier<CompletableFuture<?>> chore) {
    return () ->
        chore
            .get()
            .whenComplete((_, failure) -> {
              problem =
                  failure == null || isOvertaken(Failures.cause(failure))
                      ? null
                      : "it cannot roll back the halted version: " + Failures.describe(failure);
              makeWayAfter(failure);
            });
  }

  @Nullable String problem() {
    return problem;
  }

  private static boolean isOvertaken(Throwable failure) {
    return failure instanceof RefusedException refused
        && (refused.code().equals("version_moved") || refused.code().equals("not_needed"));
  }

  private synchronized void makeWayAfter(@Nullable Throwable failure) {
    Throwable cause = failure == null ? null : Failures.cause(failure);
    if ((cause instanceof IOException || cause instanceof UncheckedIOException)
        && clock.nanos() >= restUntilNanos) {
      restUntilNanos = clock.nanos() + REST_NANOS;
      long own = spareBytes.applyAsLong(self);
      handOver.accept(name -> {
        long other = spareBytes.applyAsLong(name);
        return other > own && other - MARGIN_BYTES > own;
      });
    }
  }
}
