package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.core.VersionId;
import io.tidemark.core.version.Manifest;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a replica remembers, across restarts, of the versions that its host was shown. */
interface LastServed {
  /** An origin's, which is told what to hold and remembers nothing. */
  LastServed NONE = new LastServed() {};

  /** Notes a switch that is about to be made. Completes on the loop, soon, and never fails. */
  default CompletableFuture<Void> switching(Step step, Manifest.Table to, ChainDownload download) {
    return CompletableFuture.completedFuture(null);
  }

  /** The table is being served, and no switch is under way. */
  default void serving() {}

  /** Notes which versions have been undone, from a recent catalog of the table's history. */
  default void heard(Catalog catalog) {}

  /** What it knows of this log's versions. */
  default Verdict.Note note(@Nullable UUID logId) {
    return Verdict.Note.MISSING;
  }

  /** The steps since the checkpoint, whose chunks and log the disk must keep. */
  default List<Step> steps() {
    return List.of();
  }

  /** The snapshot of the last version, as it was offered at the switch; null if none was. */
  default @Nullable Step offered() {
    return null;
  }

  /** The next step from the table towards the last version, if the disk should have one. */
  default @Nullable Step nextStep() {
    return null;
  }

  /** Whether this step has been verified, accepted and taken before. */
  default boolean took(Step step) {
    return false;
  }

  /** The groups that the host's review saw of every step that was taken. */
  default Groups reviewed() {
    return Groups.ALL;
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
