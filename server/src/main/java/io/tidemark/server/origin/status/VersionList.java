package io.tidemark.server.origin.status;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.server.origin.control.History;
import io.tidemark.server.origin.control.Published;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer of {@code GET /v1/versions}, oldest first. */
public record VersionList(List<Entry> versions) {
  /**
   * One version.
   *
   * @param snapshotPosition null, like {@code snapshotBytes}, once it can no longer be restored
   * @param deltaBytes of its smallest delta that is still kept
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
      String note) {}

  static VersionList of(History history) {
    return new VersionList(history.all().stream().map(VersionList::entry).toList());
  }

  private static Entry entry(Published version) {
    Transfer snapshot = version.snapshot();
    return new Entry(
        version.number(),
        version.status().word(),
        Instant.ofEpochMilli(version.publishedMillis()),
        version.rows(),
        version.rowBytes(),
        snapshot == null ? null : snapshot.position(),
        snapshot == null ? null : snapshot.bytes(),
        version.deltas().stream().map(Transfer::bytes).min(Long::compare).orElse(null),
        version.terms().rollbackOf() == 0 ? null : version.terms().rollbackOf(),
        version.terms().id(),
        version.note());
  }
}
