package io.tidemark.client.write;

import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Delivers writes to the leader, by way of any origin. A frozen origin gives no sign, so one that
 * takes a few times longer than usual is left for the next: sending a write twice is harmless. Safe
 * on any thread.
 */
public final class Courier {
  private static final long LEAST_PATIENCE_NANOS = Duration.ofMillis(300).toNanos();
  private static final long MOST_PATIENCE_NANOS = Duration.ofSeconds(8).toNanos();
  private static final long SHUN_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long LONGEST_PAUSE_MILLIS = 100;

  /** Allows for the size of a body, at 10 MB/s. */
  private static final long NANOS_PER_BYTE = 100;

  private final Origins origins;
  private final AtomicInteger current = new AtomicInteger();
  private final AtomicLong usualNanos = new AtomicLong();

  private final Map<URI, Long> failedAtNanos = new ConcurrentHashMap<>();

  public Courier(Origins origins) {
    this.origins = origins;
  }

  /**
   * Blocks until an origin gives a definite answer, and returns its body.
   *
   * @param deadlineNanos by {@link System#nanoTime}
   * @param onDoubt run after each attempt that may have been saved although it failed
   * @throws RefusedException if the last attempt saved nothing and another would not either
   * @throws UnavailableException at the deadline
   */
  public byte[] deliver(Call call, long deadlineNanos, Runnable onDoubt) {
    long patience =
        LEAST_PATIENCE_NANOS + 4 * usualNanos.get() + NANOS_PER_BYTE * call.bytes().length;
    var problems = new TreeMap<URI, String>();
    for (int attempt = 0; ; attempt++) {
      int index = current.get();
      URI origin = origins.urls().get(index);
      long start = System.nanoTime();
      Throwable problem;
      try {
        return attempt(origin, call.patience(Duration.ofNanos(patience)).retryFor(Duration.ZERO));
      } catch (UnavailableException e) {
        problem = Objects.requireNonNullElse(e.getCause(), e);
      } catch (IOException e) {
        problem = e;
      }
      if (!(problem instanceof RefusedException refusal && refusal.status() == 429)) {
        onDoubt.run();
        failedAtNanos.put(origin, System.nanoTime());
        current.compareAndSet(index, (index + 1) % origins.urls().size());
      }
      long now = System.nanoTime();
      problems.put(origin, origin + ": " + problem.getMessage());
      if (now - deadlineNanos >= 0) {
        throw new UnavailableException(
            "no origin confirmed the write, which may or may not be saved ("
                + String.join("; ", problems.values())
                + ")",
            problem);
      }
      if (now - start >= patience) {
        patience = Math.min(2 * patience, MOST_PATIENCE_NANOS);
      } else {
        pause(attempt);
      }
    }
  }

  private byte[] attempt(URI origin, Call call) throws IOException {
    long start = System.nanoTime();
    try (Reply reply = origins.openAt(origin, call)) {
      byte[] body = reply.body().readAllBytes();
      long took = System.nanoTime() - start;
      usualNanos.updateAndGet(usual -> usual + (took - usual) / 8);
      follow(reply.header(Submission.LEADER_HEADER));
      return body;
    }
  }

  /** A leader that has just failed us, or whose URL we were not given, may be out of our reach. */
  private void follow(@Nullable String leader) {
    for (int i = 0; i < origins.urls().size(); i++) {
      URI url = origins.urls().get(i);
      Long failed = failedAtNanos.get(url);
      if (url.toString().equals(leader)
          && (failed == null || System.nanoTime() - failed > SHUN_NANOS)) {
        current.set(i);
      }
    }
  }

  private static void pause(int attempt) {
    long millis = Math.min(LONGEST_PAUSE_MILLIS, 2L << Math.min(attempt, 8));
    LockSupport.parkNanos(
        ThreadLocalRandom.current().nextLong(millis * 500_000, millis * 1_500_000));
  }
}
