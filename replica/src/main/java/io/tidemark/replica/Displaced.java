package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.fleet.HeldState;
import io.tidemark.store.ResumePoint;
import io.tidemark.store.Table;
import io.tidemark.store.file.LeftState;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The state that attached readers still have, in a shared file that this agent could not take over.
 * It may be the last copy, so another history takes its place only by an adoption.
 */
record Displaced(
    UUID logId, long version, EpochHistory commit, EpochHistory history, long position) {
  static @Nullable Displaced by(Table table) {
    ResumePoint bookmark = table.bookmark();
    LeftState left = bookmark == null ? null : bookmark.displaced();
    Resumption note = Resumption.of(left);
    return left == null || note == null
        ? null
        : new Displaced(
            note.logId(),
            left.version(),
            note.commit(),
            note.history().reaching(0, left.position()),
            left.position());
  }

  boolean awaitsAdoption(Catalog catalog, Target target) {
    return isForeignTo(catalog)
        && !target.adopts(catalog, new HeldState(logId, history, version, position));
  }

  boolean isForeignTo(Catalog catalog) {
    return !catalog.logId().equals(logId)
        || catalog.history().forksFrom(history)
        || catalog.hasLost(version, commit);
  }
}
