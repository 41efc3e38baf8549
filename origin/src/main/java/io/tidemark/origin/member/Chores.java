package io.tidemark.origin.member;

import io.tidemark.core.Failures;
import io.tidemark.core.io.Env;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An origin's repeating jobs. Each begins on a thread that may block. Safe on any thread. */
public final class Chores implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Chores.class);
  private static final Duration WHEN_IDLE = Duration.ofSeconds(4);
  private static final long BEAT_NANOS = Duration.ofMillis(100).toNanos();
  private static final Duration RETRY = Duration.ofMillis(1500);

  /** Longer than an election or a restart, in which any chore may fail. */
  private static final Duration LASTING = Duration.ofMinutes(1);

  /** One that is done when its call returns. */
  public interface Chore {
    void run() throws Exception;
  }

  private final Env env;
  private final Executor threads;
  private final CompletableFuture<Void> failed = new CompletableFuture<>();
  private final Map<String, String> problems = new ConcurrentSkipListMap<>();
  private volatile boolean closed;

  Chores(Env env, Executor threads) {
    this.env = env;
    this.threads = threads;
  }

  /** A chore that fails is tried again, and each new kind of failure is logged once. */
  public void every(Duration pause, String what, Chore chore) {
    repeat(
        pause,
        what,
        () -> {
          try {
            chore.run();
            return CompletableFuture.completedFuture(null);
          } catch (Exception e) {
            return CompletableFuture.failedFuture(e);
          }
        });
  }

  /** The same for a chore that goes on after its call. The pause begins once it has ended. */
  void repeat(Duration pause, String what, Supplier<CompletableFuture<?>> chore) {
    var job = new Job(pause, what, chore);
    env.loop().schedule(pause, job::run);
  }

  /** A chore that keeps failing, in words; null if none does. */
  @Nullable String problem() {
    return problems.values().stream().findFirst().orElse(null);
  }

  /** Fails once a chore has thrown an {@link Error}. */
  CompletableFuture<Void> failed() {
    return failed;
  }

  @Override
  public void close() {
    closed = true;
  }

  /**
   * Ends a pause at the nearest common beat, so that all chores cost one wake-up of each thread.
   */
  private Duration toBeat(Duration pause) {
    long past = Math.floorMod(env.clock().nanos() + pause.toNanos() + BEAT_NANOS / 2, BEAT_NANOS);
    return pause.toNanos() < BEAT_NANOS ? pause : pause.plusNanos(BEAT_NANOS / 2 - past);
  }

  private final class Job {
    private final Duration pause;
    private final String what;
    private final Supplier<CompletableFuture<?>> chore;
    private String lastFailure = "";
    private long failingSinceNanos;

    Job(Duration pause, String what, Supplier<CompletableFuture<?>> chore) {
      this.pause = pause;
      this.what = what;
      this.chore = chore;
    }

    void run() {
      if (!closed) {
        // Unlike supplyAsync, this does not throw once the threads are shut down.
        CompletableFuture.completedFuture(null)
            .thenComposeAsync(_ -> chore.get(), threads)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    lastFailure = "";
                    problems.remove(what);
                    env.loop().routinely(toBeat(pause), WHEN_IDLE, this::run);
                  } else {
                    onFailure(Failures.cause(failure));
                  }
                },
                env.loop());
      }
    }

    private void onFailure(Throwable failure) {
      if (failure instanceof Error) {
        failed.completeExceptionally(failure);
        return;
      }
      if (!lastFailure.equals(failure.toString()) && !closed) {
        LOG.warn("could not {}, and will try again: {}", what, Failures.describe(failure));
      }
      if (lastFailure.isEmpty()) {
        failingSinceNanos = env.clock().nanos();
      } else if (env.clock().nanos() - failingSinceNanos > LASTING.toNanos()) {
        problems.put(what, "it cannot %s: %s".formatted(what, Failures.describe(failure)));
      }
      lastFailure = failure.toString();
      env.loop().schedule(pause.plus(env.jitter(RETRY)), this::run);
    }
  }
}
