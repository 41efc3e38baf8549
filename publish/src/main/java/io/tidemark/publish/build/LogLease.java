package io.tidemark.publish.build;

import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.VersionChain;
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

/** Holds the log for as long as some work lasts, and a minute past a crash. */
public final class LogLease implements AutoCloseable {
  private static final Duration LIFETIME = Duration.ofMinutes(1);
  private static final Duration RENEWAL = Duration.ofSeconds(5);
  public static final int ATTEMPTS = 3;

  private interface Holding {
    CompletableFuture<Hold> from(String name, long position);
  }

  private final Versions versions;
  private final String name;
  private final Holding holding;
  private final long after;
  private final CountDownLatch closed = new CountDownLatch(1);

  /** Holds all of the retained log, for a build or a chore. */
  public LogLease(BuildSite site, Job job) {
    this(site, "work-", 0, forWork(site, List.of()), job);
  }

  /**
   * Holds the log after a position, as far as it is retained, and these manifests. A table may move
   * meanwhile.
   */
  public static LogLease forExport(BuildSite site, long after, List<ChunkId> read, Job job) {
    return new LogLease(site, Hold.EXPORT, after, forWork(site, read), job);
  }

  /** Holds these chains, and the log from their snapshots on. Refuses if any has been let go. */
  public static LogLease forChains(BuildSite site, List<VersionChain> chains, Job job) {
    List<ChunkId> read =
        chains.stream().flatMap(chain -> chain.manifests().stream()).distinct().toList();
    long after =
        chains.stream().mapToLong(chain -> chain.snapshot().position()).min().orElseThrow();
    Holding holding = (name, from) -> site.versions().holdChains(name, from, read, LIFETIME);
    var lease = new LogLease(site, Hold.EXPORT, after, holding, job);
    if (lease.after > after || !site.versions().keeps(read)) {
      lease.close();
      throw new NotAllowedException(
          "version_moved", "a stored version was let go just now: try again");
    }
    return lease;
  }

  private static Holding forWork(BuildSite site, List<ChunkId> read) {
    return (name, from) -> site.versions().holdForWork(name, from, read, LIFETIME);
  }

  private LogLease(BuildSite site, String prefix, long wanted, Holding holding, Job job) {
    name = prefix + UUID.randomUUID();
    this.holding = holding;
    versions = site.versions();
    after = take(site, wanted, job);
    Thread.startVirtualThread(() -> keep(job));
  }

  private long take(BuildSite site, long wanted, Job job) {
    for (int attempt = 1; ; attempt++) {
      try {
        long position = Math.max(wanted, site.catalog().logAfter());
        return job.await(hold(position), _ -> versions.release(name)).position();
      } catch (NotAllowedException e) {
        // The log was trimmed just now, and the refusal has brought the catalog up to date.
        if (attempt == ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  private CompletableFuture<Hold> hold(long position) {
    return holding.from(name, position);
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
