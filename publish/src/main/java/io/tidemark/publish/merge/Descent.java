package io.tidemark.publish.merge;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.Catalog.Transfer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a build's rows come from.
 *
 * @param kept the later builds whose changes are to be kept
 * @param copied whether a cluster has served them, so that no job has dropped anything early
 * @param expiredBy the Unix second by which the job judged what had expired; null if unknown
 * @param keepsLiveCounters whether a counter with an {@link Ambiguity} takes the live value
 * @param reverts the versions whose void changes the rows are to go without. A table server of
 *     release 0.5.0 cannot do that, and refuses an order that has any
 */
public record Descent(
    List<Kept> kept,
    boolean copied,
    @Nullable Long expiredBy,
    boolean keepsLiveCounters,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> reverts) {
  public Descent {
    reverts = Objects.requireNonNullElse(reverts, List.of());
  }

  /** Of rows that no job has made. */
  public static final Descent NO_JOB = new Descent(List.of(), true, null, false, List.of());

  /**
   * A later build of changed rows.
   *
   * @param edits its {@link BuildEdits}
   * @param cut the position at which its job read the table
   * @param intactIn the last version before a whole build was merged into its rows, or {@link
   *     #NEWEST}
   * @param passed whether the job replaces it, but for what it did to direct writes that the job
   *     lacks
   */
  public record Kept(long version, Transfer edits, long cut, long intactIn, boolean passed) {
    public static final long NEWEST = Long.MAX_VALUE;
  }
}
