package io.tidemark.replica;

import io.tidemark.core.Catalog;
import java.util.List;

/**
 * The checkpoint that a rewrite has replaced. It stays on the disk while the {@link
 * PreviousVersion} does in memory, so that a restart can repeat a rollback by a switch.
 *
 * @param steps lead from its version to the kept one
 */
record FormerCheckpoint(Checkpoint.Placed checkpoint, List<Step> steps) {
  long leadsTo() {
    return steps.isEmpty() ? checkpoint.version() : steps.getLast().version();
  }

  /** Whether a restart could take its steps one after another. */
  boolean isUnbroken() {
    return steps.stream().allMatch(Step::derived)
        && (steps.isEmpty() || steps.getFirst().transfer().base() == checkpoint.version());
  }

  /** The position after which it needs the log. */
  long logAfter() {
    return steps.stream()
        .filter(Step::needsOriginsLog)
        .mapToLong(step -> step.transfer().position())
        .reduce(checkpoint.position(), Math::min);
  }

  /** The disk has room for two tables, and may hold nothing older than the origins' log. */
  boolean mayStay(Catalog catalog, long served) {
    Catalog.Coming coming = catalog.coming();
    return checkpoint.position() >= catalog.logAfter()
        && (coming == null || coming.version() <= served)
        && catalog.versions().stream()
            .allMatch(each -> each.number() <= served || each.restores() == leadsTo());
  }
}
