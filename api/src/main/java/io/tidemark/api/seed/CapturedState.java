package io.tidemark.api.seed;

import io.tidemark.api.publish.FormerReverts;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.source.Cursors;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One state of the table, which is a version at the cursors' position, with the cursors that go
 * with its rows. A version's commit moves cursors and no position, so a node reads all this in one
 * step, and nobody puts it together from several answers.
 *
 * @param chain the log's at that position; null from a subscriber
 * @param ageMs how long ago the version's table was built; null if that is unknown
 * @param history leads to both its version and its last change; null before release 0.5.0
 * @param reverts null if none stands in the version, and from a subscriber
 */
public record CapturedState(
    UUID logId,
    long version,
    Cursors cursors,
    @Nullable String chain,
    @Nullable Long ageMs,
    @Nullable EpochHistory history,
    @Nullable FormerReverts reverts) {
  /** As {@link #version}: none is live yet. */
  public static final long NO_VERSION = 0;

  public CapturedState(
      UUID logId,
      long version,
      Cursors cursors,
      @Nullable String chain,
      @Nullable Long ageMs,
      @Nullable EpochHistory history) {
    this(logId, version, cursors, chain, ageMs, history, null);
  }

  public long position() {
    return cursors.position();
  }

  public CapturedState with(Cursors others) {
    return new CapturedState(logId, version, others, chain, ageMs, history, reverts);
  }

  public CapturedState after(@Nullable FormerReverts standing) {
    return new CapturedState(logId, version, cursors, chain, ageMs, history, standing);
  }
}
