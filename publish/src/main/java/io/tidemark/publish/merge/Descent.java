package io.tidemark.publish.merge;

import io.tidemark.api.publish.Reverted;
import io.tidemark.core.Catalog.Transfer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a build's rows come from.
 *
 * @param kept the later builds whose changes are to be kept
 * @param copied whether a cluster has served them, so that no job has dropped anything early
 * @param expiredBy the Unix second by which the job judged what had expired; null if unknown
 * @param keepsLiveCounters whether a counter with an {@link Ambiguity} takes the live value
 */
public record Descent(
    List<Kept> kept, boolean copied, @Nullable Long expiredBy, boolean keepsLiveCounters) {
  /** Of rows that no job has made. */
  public static final Descent NO_JOB = new Descent(List.of(), true, null, false);

  /**
   * A later build of changed rows.
   *
   * @param edits its {@link BuildEdits}
   * @param cut the position at which its job read the table
   * @param intactIn the last version before a whole build was merged into its rows, or {@link
   *     #NEWEST}
   * @param passed whether the job replaces it, but for what it did to direct writes that the job
   *     lacks
   * @param reverted null unless it is a revert
   */
  public record Kept(
      long version,
      Transfer edits,
      long cut,
      long intactIn,
      boolean passed,
      @Nullable Reverted reverted) {
    public static final long NEWEST = Long.MAX_VALUE;
  }
}
