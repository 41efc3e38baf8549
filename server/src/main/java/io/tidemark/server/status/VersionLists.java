package io.tidemark.server.status;

import io.tidemark.api.status.VersionList.Entry;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionHistory;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/** Describes the history of versions. */
public final class VersionLists {
  private VersionLists() {}

  public static List<Entry> of(VersionHistory history) {
    return history.all().stream().map(VersionLists::entry).toList();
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
        snapshot == null ? null : Objects.requireNonNull(version.chain()).bytes(),
        version.deltas().stream().map(Transfer::bytes).min(Long::compare).orElse(null),
        version.terms().rollbackOf() == 0 ? null : version.terms().rollbackOf(),
        version.terms().id(),
        version.note(),
        version.commit().hasEpoch() ? version.commit().toString() : null);
  }
}
