package io.tidemark.publish.build;

import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Versions;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.work.Job;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Holds all of the retained log for as long as some work lasts, and a minute past a crash. */
public final class LogLease implements AutoCloseable {
  private static final Duration LIFETIME = Duration.ofMinutes(1);
  private static final Duration RENEWAL = Duration.ofSeconds(5);
  private static final int ATTEMPTS = 3;

  private final Versions versions;
  private final String name;
  private final List<ChunkId> read;
  private final long after;
  private final CountDownLatch closed = new CountDownLatch(1);

  public LogLease(BuildSite site, Job job) {
    this(site, "work-", List.of(), job);
  }

  /** The same for an export, which also reads these manifests. A table may move meanwhile. */
  public static LogLease forExport(BuildSite site, List<ChunkId> read, Job job) {
    return new LogLease(site, Hold.EXPORT, read, job);
  }

  private LogLease(BuildSite site, String prefix, List<ChunkId> read, Job job) {
    name = prefix + UUID.randomUUID();
    this.read = read;
    versions = site.versions();
    after = take(site, job);
    Thread.startVirtualThread(() -> keep(job));
  }

  private long take(BuildSite site, Job job) {
    for (int attempt = 1; ; attempt++) {
      try {
        return job.await(hold(site.catalog().logAfter())).position();
      } catch (NotAllowedException e) {
        // The log was trimmed just now, and the refusal has brought the catalog up to date.
        if (attempt == ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  private CompletableFuture<Hold> hold(long position) {
    return versions.holdForWork(name, position, read, LIFETIME);
  }

  /**
   * A renewal also shows that a majority is in reach; without one the work should move to another
   * origin. Should the hold lapse unseen, {@link Log#range} notices what is missing.
   */
  private void keep(Job job) {
    try {
      int failures = 0;
      while (!closed.await(RENEWAL.toMillis(), TimeUnit.MILLISECONDS)) {
        failures = hold(after).handle((_, failure) -> failure == null).join() ? 0 : failures + 1;
        if (failures == ATTEMPTS) {
          job.cancel("this origin has lost touch with the others");
        }
      }
      versions.release(name);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The log is held after this position. */
  public long after() {
    return after;
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
