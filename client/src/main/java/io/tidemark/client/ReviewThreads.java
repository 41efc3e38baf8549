package io.tidemark.client;

import io.tidemark.core.io.Clock;
import io.tidemark.replica.NoVerdictException;
import io.tidemark.store.TableView;
import io.tidemark.store.ViewExpiredException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a host's {@link Review}, and makes a verdict of whatever it does. Safe on any thread. */
final class ReviewThreads implements AutoCloseable {
  private static final Duration LIMIT = Duration.ofMinutes(1);

  /** A reason travels in every status report, and those have a bound. */
  private static final int REASON_CHARS = 500;

  private static final int MAX_CAUSES = 20;

  private final Review review;
  private final Clock clock;
  private final Duration limit;
  private final HeapShortage shortage;
  private final Set<Thread> running = ConcurrentHashMap.newKeySet();

  ReviewThreads(Review review, Clock clock) {
    this(review, clock, LIMIT);
  }

  ReviewThreads(Review review, Clock clock, Duration limit) {
    this.limit = limit;
    this.review = review;
    this.clock = clock;
    this.shortage = new HeapShortage(clock);
  }

  /**
   * Completes within the limit, and a review that overruns is interrupted. Fails only if it
   * overran, the heap has lately run out, or the view was taken from a review that then objected.
   * None of those says anything about the version.
   */
  CompletableFuture<Optional<String>> verdict(TableView staged) {
    var verdict = new CompletableFuture<Optional<String>>();
    Thread thread =
        Thread.ofPlatform()
            .name("tidemark-review")
            .daemon()
            .unstarted(() -> judge(staged, verdict));
    running.add(thread);
    thread.start();
    return verdict
        .orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionallyCompose(error ->
            CompletableFuture.failedFuture(
                error instanceof TimeoutException
                    ? new NoVerdictException("the review took over a minute")
                    : error))
        .whenComplete((_, _) -> {
          running.remove(thread);
          thread.interrupt();
        });
  }

  private void judge(TableView staged, CompletableFuture<Optional<String>> verdict) {
    try (var view = new View(staged.open(), clock)) {
      Optional<String> veto = ask(view, view.version());
      shortage.end();
      if (veto.isPresent() && staged.expired()) {
        throw new ViewExpiredException("memory ran short during the host's review");
      }
      verdict.complete(veto.map(ReviewThreads::shorten));
    } catch (RuntimeException | Error e) {
      verdict.completeExceptionally(e);
    }
  }

  private Optional<String> ask(View view, long version) {
    try {
      return checked(review.veto(view));
    } catch (Throwable e) {
      if (!lackedMemory(e)) {
        return Optional.of("the review failed: " + describe(e));
      }
      if (shortage.lastsAfterFailing(version)) {
        throw new NoVerdictException(
            shorten("the review kept running out of memory: " + describe(e)));
      }
      throw new IllegalStateException("the host ran out of memory during its review");
    }
  }

  /** Also when wrapped. The causes are the host's code too: they may throw, or form a ring. */
  private static boolean lackedMemory(Throwable thrown) {
    try {
      return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
          .limit(MAX_CAUSES)
          .anyMatch(OutOfMemoryError.class::isInstance);
    } catch (Throwable e) {
      return e instanceof OutOfMemoryError;
    }
  }

  @SuppressWarnings({"NullableOptional", "OptionalNotPresent"}) // The host need not be checked.
  private static Optional<String> checked(@Nullable Optional<String> answer) {
    return answer == null ? Optional.of("the review returned null") : answer;
  }

  /** What a host threw, in words. Its {@code toString} is the host's code too. */
  private static String describe(Throwable thrown) {
    try {
      return shorten(thrown.toString());
    } catch (Throwable _) {
      return thrown.getClass().getName();
    }
  }

  private static String shorten(String reason) {
    return reason.length() > REASON_CHARS ? reason.substring(0, REASON_CHARS) + "..." : reason;
  }

  @Override
  public void close() {
    running.forEach(Thread::interrupt);
  }
}
