package io.tidemark.publish.build;

import io.tidemark.core.Features;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.RolledSnapshot;
import io.tidemark.origin.control.Versions;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Workers;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link RolledSnapshot} of the version that a rollback would restore close behind the
 * head, so that a rollback never pays for the hours since that version was replaced.
 */
public final class RollbackReadiness implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackReadiness.class);

  /**
   * A roll is due after a change for each row, which a host replays in about the time that it loads
   * the rows, and at least after this many.
   */
  static final long FEW_CHANGES = 500_000;

  /** One roll takes at most this many times what is due, which bounds its spill and its loss. */
  private static final int MOST_STEPS = 32;

  private static final Duration LIFETIME = Duration.ofHours(2);
  private static final Duration RENEWAL = Duration.ofMinutes(5);
  private static final Duration AFTER_FAILURE = Duration.ofMinutes(1);

  private final BuildSite site;
  private final long fewChanges;
  private final AtomicInteger rollbacks = new AtomicInteger();
  private volatile Job job = new Job();
  private long renewAtNanos = System.nanoTime();
  private long restUntilNanos = System.nanoTime();

  /** It has threads of its own, so that it takes little from a build. */
  public RollbackReadiness(BuildSite site) {
    this(site, FEW_CHANGES);
  }

  public RollbackReadiness(BuildSite site, long fewChanges) {
    this.site = site.with(new Workers(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4)));
    this.fewChanges = fewChanges;
  }

  /**
   * Does what is due, and blocks meanwhile. For one origin to call often, from one thread.
   *
   * @param target what a rollback would restore; null if nothing
   */
  public void keep(@Nullable Published target, long head) throws IOException {
    Versions versions = site.versions();
    job = new Job();
    try {
      if (target == null || target.status() != Published.Status.RETIRED) {
        holdOnly(null);
        return;
      }
      long version = target.number();
      VersionChain from =
          RolledSnapshot.latest(versions, version, Objects.requireNonNull(target.chain()));
      holdOnly(new RolledSnapshot(version, from.snapshot()));
      long due = Math.max(fewChanges, target.rows());
      long start = from.last().position();
      if (head - from.snapshot().position() > due
          && head > start
          && rollbacks.get() == 0
          && site.catalog().features().contains(Features.RELEASE_5)
          && System.nanoTime() - restUntilNanos >= 0
          && !versions.isInMemory(version)
          && from.manifests().stream().noneMatch(versions::isLost)) {
        roll(version, from, Math.min(head, start + MOST_STEPS * due));
      }
    } catch (CancellationException | NotAllowedException e) {
      // Such as for lack of room. A rollback then only takes longer.
      LOG.info("the version before is not rolled forward: {}", e.getMessage());
    }
  }

  private void roll(long version, VersionChain from, long atLeast) throws IOException {
    try (var lease = new LogLease(site, job)) {
      if (from.snapshot().position() >= lease.after()) {
        long through = site.log().range(atLeast - 1, atLeast).next().through();
        RolledSnapshot rolled = RollTask.make(site, version, from, through, job);
        LOG.info("version {}: rolled to position {}", version, rolled.snapshot().position());
        renewAtNanos = System.nanoTime();
        holdOnly(rolled);
      }
    } catch (IOException | RuntimeException e) {
      restUntilNanos = System.nanoTime() + AFTER_FAILURE.toNanos();
      throw e;
    }
  }

  private void holdOnly(@Nullable RolledSnapshot wanted) {
    Versions versions = site.versions();
    for (RolledSnapshot held : RolledSnapshot.in(versions.holds()).toList()) {
      String name = held.shipment().name();
      if (!held.equals(wanted)) {
        job.await(versions.release(name));
      } else if (System.nanoTime() - renewAtNanos >= 0) {
        job.await(versions.hold(name, Hold.Kind.REPLICATION, Hold.HEAD, Hold.NO_VERSION, LIFETIME));
        renewAtNanos = System.nanoTime() + RENEWAL.toNanos();
      }
    }
  }

  /** Stops rolling until the result is run, since a rollback here would do the same work. */
  public Runnable makeWay() {
    rollbacks.incrementAndGet();
    job.cancel("a rollback has begun");
    return rollbacks::decrementAndGet;
  }

  @Override
  public void close() {
    var _ = makeWay();
    site.workers().close();
  }
}
