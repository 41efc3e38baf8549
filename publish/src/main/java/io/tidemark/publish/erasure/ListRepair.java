package io.tidemark.publish.erasure;

import io.tidemark.api.erasure.ErasureHistory;
import io.tidemark.api.erasure.ErasureList;
import io.tidemark.core.EpochHistory;
import io.tidemark.origin.control.Erasures;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.LogLease;
import io.tidemark.publish.work.Job;
import java.io.IOException;

/** Rebuilds a list of erased keys that every origin has lost, from a backup's and the log since. */
public record ListRepair(BuildSite site, ListKeeper keeper, Job job) {
  /** Does nothing, and says false, if the origins' own list is not lost. */
  public boolean from(ErasureList backedUp) throws IOException {
    try (var lease = new LogLease(site, job)) {
      long head = job.await(site.versions().sync());
      Erasures state = site.erasures().state();
      if (!isOfThisHistory(backedUp, head)) {
        throw new NotAllowedException(
            "state_gone", "that list of erased keys is not known to be of this table's history");
      } else if (state.list() == null || !site.versions().isLost(state.list().manifest())) {
        return false;
      } else if (backedUp.position() < Math.min(lease.after(), state.last())) {
        throw new NotAllowedException(
            "state_gone",
            "that list ends at position %d, and keys may have been erased between there and %d, where the log begins: use a later backup"
                .formatted(backedUp.position(), lease.after()));
      }
      var stored = new StoredErasures(site, job);
      keeper.store(
          seek -> stored.carriedOn(asStored(backedUp), state, head, seek),
          /* repairs= */ true,
          job);
      return true;
    }
  }

  private boolean isOfThisHistory(ErasureList list, long head) {
    var its = new EpochHistory(list.erasureHistory().epochs(), true, 0, list.position());
    EpochHistory own = site.catalog().history().reaching(0, head);
    return list.logId().equals(site.catalog().logId())
        && its.sharedPosition(own).orElse(0) >= list.position();
  }

  /** Without what only a backup notes. */
  private static ErasureList asStored(ErasureList list) {
    ErasureHistory noted = list.erasureHistory();
    return list.notFollowing()
        .with(
            ErasureHistory.from(noted.since(), noted.withheld())
                .plus(noted.events())
                .withWatches(noted.watches()));
  }
}
