package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Transfer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has a host with no table load the rewrite that is rolling out, and not first the live version,
 * which it would drop. The host serves nothing until its wave comes.
 *
 * <p>Nobody knows when that will be. So it waits for about as long as the live version would take
 * to load, and then loads that after all. So it does at once if the rollout is held or paused, or
 * the rewrite stops coming.
 */
final class HeadStart {
  private final ReplicaParts parts;
  private final Admission admission;

  /** The version that it is for; 0 before the first. */
  private long version;

  private long begunNanos;
  private long workedUntilNanos;

  /** No version up to this one gets a head start. */
  private long abandoned;

  HeadStart(ReplicaParts parts, Admission admission) {
    this.parts = parts;
    this.admission = admission;
  }

  /**
   * What to do in place of loading this snapshot of the host's present version; null if nothing.
   *
   * @param staging what is under way, which is not given up for a head start
   */
  Needs.@Nullable Need insteadOf(
      Step present,
      Catalog catalog,
      Target target,
      RoutePlanner routes,
      @Nullable Staging staging) {
    Catalog.Rollout rollout = catalog.rollout();
    if (rollout == null
        || rollout.paused()
        || target.coming(catalog) != rollout.version()
        || !(target instanceof Target.ByRollout)
        || rollout.version() <= Math.max(present.version(), abandoned)
        || (staging != null && staging.released())
        || !isRewrite(catalog, rollout.version())
        || bytesOf(present) < parts.settings().reloadSavesBytes()
        || target.inherited(catalog) != 0
        || !target.startsAt(catalog, rollout.version())
        || !admission.mayPrepare(catalog, rollout.version())) {
      return null;
    }
    Step step = routes.snapshot(rollout.version());
    if (step == null || hasWaitedOut(present, rollout.version(), staging)) {
      return null;
    }
    // A build that does harm as it is staged must meet the canaries first.
    boolean tried = rollout.share() > 0 || rollout.stagingPercent() > 0;
    return new Needs.Need(step, tried ? Needs.Reach.STAGE : Needs.Reach.DOWNLOAD);
  }

  /** This version gets no further head start. */
  void abandon(long stalled) {
    abandoned = Math.max(abandoned, stalled);
  }

  /** Whether no earlier version is of any use on the way to this one. */
  static boolean isRewrite(Catalog catalog, long version) {
    return catalog
        .version(version)
        .filter(listed -> listed.deltas().isEmpty() && listed.restores() == 0)
        .isPresent();
  }

  private long bytesOf(Step step) {
    List<Transfer> links = step.links();
    return parts.table().groups().shareOf(links.stream().mapToLong(Transfer::bytes).sum());
  }

  private boolean hasWaitedOut(Step present, long coming, @Nullable Staging staging) {
    long now = parts.env().clock().nanos();
    if (version != coming) {
      version = coming;
      begunNanos = now;
    }
    if (staging == null || !staging.awaitsItsTurn()) {
      workedUntilNanos = now;
    }
    double loadNanos =
        Math.max((double) (workedUntilNanos - begunNanos), Costs.downloadNanos(bytesOf(present)));
    abandoned = now - workedUntilNanos > loadNanos ? coming : abandoned;
    return abandoned == coming;
  }
}
