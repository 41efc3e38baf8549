package io.tidemark.origin.member;

import io.tidemark.core.Failures;
import io.tidemark.core.io.Clock;
import io.tidemark.origin.control.NotAllowedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Watches the rollback after a halt, which a leader writes. Nobody else does it, so one whose disk
 * cannot take it makes way for the origin with most room. Safe on any thread.
 */
final class TableChores {
  private static final long REST_NANOS = Duration.ofMinutes(1).toNanos();

  /** Disks that differ by less count as equal. */
  private static final long MARGIN_BYTES = 4 << 20;

  private final Clock clock;
  private final String self;
  private final Supplier<Map<String, Long>> spareBytes;
  private final Consumer<Predicate<String>> handOver;
  private long restUntilNanos;
  private volatile @Nullable String problem;

  /** {@code spareBytes} has the origins that are ready. */
  TableChores(
      Clock clock,
      String self,
      Supplier<Map<String, Long>> spareBytes,
      Consumer<Predicate<String>> handOver) {
    this.clock = clock;
    this.self = self;
    this.spareBytes = spareBytes;
    this.handOver = handOver;
    restUntilNanos = clock.nanos();
  }

  /** Hosts serve a bad build until this one succeeds, so its failure is also a problem. */
  Supplier<CompletableFuture<?>> rollback(Supplier<CompletableFuture<?>> chore) {
    return () ->
        run(chore)
            .whenComplete((_, failure) ->
                problem =
                    failure == null || isOvertaken(Failures.cause(failure))
                        ? null
                        : "it cannot roll back the halted version: " + Failures.describe(failure));
  }

  /** The disks are compared as they were before, since the attempt itself takes room. */
  private CompletableFuture<?> run(Supplier<CompletableFuture<?>> chore) {
    Map<String, Long> before = spareBytes.get();
    return chore.get().whenComplete((_, failure) -> makeWayAfter(failure, before));
  }

  @Nullable String problem() {
    return problem;
  }

  private static boolean isOvertaken(Throwable failure) {
    return failure instanceof NotAllowedException refused
        && (refused.code().equals("version_moved") || refused.code().equals("not_needed"));
  }

  private synchronized void makeWayAfter(@Nullable Throwable failure, Map<String, Long> spare) {
    Throwable cause = failure == null ? null : Failures.cause(failure);
    if ((cause instanceof IOException || cause instanceof UncheckedIOException)
        && clock.nanos() >= restUntilNanos) {
      restUntilNanos = clock.nanos() + REST_NANOS;
      spare.entrySet().stream()
          .max(Map.Entry.comparingByValue())
          .filter(most -> most.getValue() - MARGIN_BYTES > spare.getOrDefault(self, 0L))
          .ifPresent(most -> handOver.accept(most.getKey()::equals));
    }
  }
}
