package io.tidemark.replica;

import io.tidemark.bulk.Download;
import io.tidemark.core.Manifest;
import io.tidemark.core.VersionId;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a replica remembers, across restarts, of the versions that its host was shown. A version
 * before the last is served only if a source names it, or the last is lost and nothing undid it.
 */
interface LastServed {
  /** An origin's, which is told what to hold and remembers nothing. */
  LastServed NONE = new LastServed() {};

  /** Notes a switch that is about to be made. Completes on the loop, soon, and never fails. */
  default CompletableFuture<Void> switching(Step step, Manifest.Table to, Download download) {
    return CompletableFuture.completedFuture(null);
  }

  /** The table is being served, and no switch is under way. */
  default void serving() {}

  /** Whether the loaded table may be served without a source's word. */
  default boolean allows(long wanted) {
    return true;
  }

  /** Whether the loaded table is of an earlier version, which is known not to have been undone. */
  default boolean allowsEarlier() {
    return false;
  }

  /** The next step from the table towards the last version, if the disk should have one. */
  default @Nullable Step nextStep() {
    return null;
  }

  /** Whether this step has been verified, accepted and taken before. */
  default boolean took(Step step) {
    return false;
  }

  /** Notes that the host has refused a version of this log, if it has served another of it. */
  default void veto(UUID logId, VersionId version) {}

  /** The versions of this log that it has refused since the last that it served. */
  default List<VersionId> vetoes(UUID logId) {
    return List.of();
  }

  /** Has a disk that missed a switch try again. Never fails, and waits only for a moment. */
  default CompletableFuture<Void> saveIfMissed() {
    return CompletableFuture.completedFuture(null);
  }
}
