package io.tidemark.server.status;

import io.tidemark.api.status.VersionList.Entry;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.tables.TableFigures;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Describes the history of versions. */
public final class VersionLists {
  private VersionLists() {}

  public static List<Entry> of(VersionHistory history) {
    return of(history, null);
  }

  /** The version of {@code now} is given with its present rows, and the others as published. */
  public static List<Entry> of(VersionHistory history, @Nullable TableFigures now) {
    return history.all().stream()
        .map(version ->
            entry(version, now != null && now.version() == version.number() ? now : null))
        .toList();
  }

  private static Entry entry(Published version, @Nullable TableFigures now) {
    Transfer snapshot = version.snapshot();
    return new Entry(
        version.number(),
        version.status().word(),
        Instant.ofEpochMilli(version.publishedMillis()),
        now == null ? version.rows() : now.rows(),
        now == null ? version.rowBytes() : now.rowBytes(),
        snapshot == null ? null : snapshot.position(),
        snapshot == null ? null : Objects.requireNonNull(version.chain()).bytes(),
        version.deltas().stream().map(Transfer::bytes).min(Long::compare).orElse(null),
        version.terms().rollbackOf() == 0 ? null : version.terms().rollbackOf(),
        version.terms().id(),
        version.note(),
        version.commit().hasEpoch() ? version.commit().toString() : null,
        version.terms().publisher().isEmpty() ? null : version.terms().publisher(),
        version.terms().reverted());
  }
}
