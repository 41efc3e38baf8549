package io.tidemark.api.status;

import io.tidemark.api.publish.Reverted;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code GET /v1/versions}, oldest first.
 *
 * @param now on the clock that dates the versions, which stands still while a lone origin is down
 * @param committing whether a {@code publish} that had begun to commit may yet add one
 */
public record VersionList(List<Entry> versions, Instant now, Boolean committing) {
  public VersionList {
    // An origin of release 0.5.0 does not say.
    committing = Objects.requireNonNullElse(committing, false);
  }

  /**
   * One version.
   *
   * @param snapshotPosition null, like {@code snapshotBytes}, once at most the past holds it
   * @param snapshotBytes those of its whole chain
   * @param deltaBytes of its smallest delta that is still kept
   * @param commit its point, which tells it from a lost version with its number; null before 0.4.0
   * @param publisher null if it gave no name
   */
  public record Entry(
      long version,
      String state,
      Instant published,
      long rows,
      long rowBytes,
      @Nullable Long snapshotPosition,
      @Nullable Long snapshotBytes,
      @Nullable Long deltaBytes,
      @Nullable Long rollbackOf,
      String id,
      String note,
      @Nullable String commit,
      @Nullable String publisher,
      @Nullable Reverted reverted) {}
}
