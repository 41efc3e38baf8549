package io.tidemark.publish.work;

import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.VersionView;
import io.tidemark.origin.control.Versions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One piece of long work: its progress, and the flag that stops it. Threads are never interrupted,
 * as that would close the file channels that they share with the log.
 */
public final class Job {
  public static final String STARTING = "starting";

  /** From this step on, a failure may leave the version committed. */
  public static final String COMMITTING = "committing";

  /** The longest wait for other origins or the disk, such as for a peer to copy a table. */
  private static final Duration PATIENCE = Duration.ofMinutes(30);

  /** A wait for a whole table is longer by what the table takes at this speed. */
  private static final long SLOWEST_BYTES_PER_SECOND = 10 << 20;

  /** What the job is doing, and how much of that is done, from 0 to 1. */
  public record Progress(String step, double share) {}

  private volatile Progress progress = new Progress(STARTING, 0);
  private volatile @Nullable String cancelledFor;
  private volatile @Nullable IOException failure;
  private final @Nullable Job whole;
  private final Map<String, Long> stepNanos = new LinkedHashMap<>();
  private long reportedNanos = System.nanoTime();
  private final Consent consent;
  private final String sender;
  private final @Nullable Reader reader;

  /** Someone who waits for the job's answer, and the disk that it may use. */
  private record Reader(BooleanSupplier connected, ScratchRoom.Claim scratch) {}

  public Job() {
    this(Consent.ASSUMED);
  }

  public Job(Consent consent) {
    this(consent, "");
  }

  /** {@code sender} is the name that a version of this job records; or empty. */
  public Job(Consent consent, String sender) {
    this(consent, sender, null, null);
  }

  private Job(Consent consent, String sender, @Nullable Job whole, @Nullable Reader reader) {
    this.reader = reader;
    this.sender = sender;
    this.consent = consent;
    this.whole = whole;
  }

  /** Work that ends when its caller hangs up, and spills only what its claim grants. */
  public static Job forReader(BooleanSupplier connected, ScratchRoom.Claim scratch) {
    return new Job(Consent.ASSUMED, "", null, new Reader(connected, scratch));
  }

  /** Runs a write of so many bytes to scratch files. A reader's is refused if there is no room. */
  public void spill(long bytes, Runnable write) {
    if (reader == null) {
      write.run();
    } else {
      reader.scratch.write(bytes, write);
    }
  }

  /** Work that another thread leads, and that stops when this does. */
  public Job branch() {
    return new Job(Consent.ASSUMED, sender, this, reader);
  }

  public String sender() {
    return sender;
  }

  public Consent consent() {
    return consent;
  }

  /** Asks the caller whether to commit, and returns the ticket to do it under, if it names one. */
  public @Nullable String awaitConsent() {
    Optional<String> ticket =
        await(
            consent
                .ask()
                .orTimeout(consent.patience().toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> {
                  cancel("its caller did not confirm the commit");
                  return Optional.empty();
                }));
    check();
    return ticket.orElse(null);
  }

  public Progress progress() {
    return progress;
  }

  /** How long each finished step took. */
  public String times() {
    return stepNanos.entrySet().stream()
        .map(step -> step.getKey() + " " + step.getValue() / 1_000_000 + " ms")
        .collect(Collectors.joining(", "));
  }

  /** Records progress, or throws if the job has been cancelled. For the leading thread. */
  public void report(String step, double share) {
    long now = System.nanoTime();
    stepNanos.merge(progress.step(), now - reportedNanos, Long::sum);
    reportedNanos = now;
    progress = new Progress(step, share);
    check();
  }

  public void cancel() {
    cancel("the work was cancelled");
  }

  public void cancel(String reason) {
    cancelledFor = reason;
  }

  /** Stops it, for a reason that another attempt may not meet. */
  public void fail(IOException cause) {
    failure = cause;
  }

  public void check() {
    if (whole != null) {
      whole.check();
    }
    if (failure != null) {
      throw new UncheckedIOException(failure.getMessage(), failure);
    } else if (cancelledFor != null) {
      throw new CancellationException(cancelledFor);
    } else if (reader != null && !reader.connected.getAsBoolean()) {
      throw new CancellationException("its caller has gone");
    }
  }

  /** As {@link #await(Future)}, and disposes of a result that comes after the wait has ended. */
  public <T> T await(CompletableFuture<T> future, Consumer<T> dispose) {
    try {
      return await(future);
    } catch (RuntimeException e) {
      future.thenAccept(dispose);
      throw e;
    }
  }

  /** Waits for a result, and throws the failure's own exception where that is unchecked. */
  public <T> T await(Future<T> future) {
    return awaitChecking(future, PATIENCE, () -> {});
  }

  /** The same for something that takes the longer, the more bytes of rows a table has. */
  public <T> T awaitTable(Future<T> future, long bytes) {
    return awaitChecking(future, PATIENCE.plusSeconds(bytes / SLOWEST_BYTES_PER_SECOND), () -> {});
  }

  /** The same for work in this process, which may take any time, as each of its own waits ends. */
  public <T> T awaitWork(Future<T> future) {
    return awaitChecking(future, ChronoUnit.FOREVER.getDuration(), () -> {});
  }

  /** The same for part of a manifest. It is refused once no origin has that whole. */
  public <T> T awaitPartOf(ChunkId manifest, VersionView versions, Future<T> future) {
    return awaitChecking(
        future,
        PATIENCE,
        () -> {
          if (versions.isLost(manifest)) {
            throw new NotAllowedException(
                Versions.TABLE_LOST,
                "a stored table that this needs is damaged on every origin that answers: see 'tidemark check'");
          }
        });
  }

  private <T> T awaitChecking(Future<T> future, Duration patience, Runnable checkHope) {
    long start = System.nanoTime();
    while (true) {
      try {
        return future.get(100, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        check();
        checkHope.run();
        if (Duration.ofNanos(System.nanoTime() - start).compareTo(patience) > 0) {
          throw new CompletionException("no progress while " + progress.step(), e);
        }
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException own
            ? own
            : new CompletionException(e.getCause());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new CompletionException(e);
      }
    }
  }
}
