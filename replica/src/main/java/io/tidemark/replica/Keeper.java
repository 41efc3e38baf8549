package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Problem;
import io.tidemark.core.version.VersionChain;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Hears what a replica loads, so as to keep what a restart or a peer will need. */
interface Keeper {
  /** An origin's: the origin itself retains each version's snapshot and the log since. */
  Keeper NONE =
      new Keeper() {
        @Override
        public boolean keepsDownloads() {
          return false;
        }
      };

  /** The step that loads the checkpoint on disk, if there is one that can be read. */
  default CompletableFuture<Optional<Step>> find() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  default LastServed lastServed() {
    return LastServed.NONE;
  }

  /** The checkpoint, if it is of this version of the served history. */
  default @Nullable VersionChain checkpointOf(long version) {
    return null;
  }

  /** The checkpoint, if it and the log beside it lead to the table's state, and will stay. */
  default @Nullable VersionChain checkpointOfTable() {
    return null;
  }

  /** Whether a restart could rebuild a version that was served before this one. */
  default boolean reaches(long version) {
    return true;
  }

  /** Whether a restart would lack groups that were just loaded, and soon will not. */
  default boolean isSavingNewGroups() {
    return false;
  }

  /** Has a checkpoint written without the usual wait. False if none is to be expected. */
  default boolean checkpointSoon() {
    return false;
  }

  default void fetching(ChainDownload download) {}

  /** The disk has failed to take a step that can be loaded only from there. */
  default void makeRoomFor(Step step) {}

  /** Whether it still keeps the disk free for such a step. */
  default boolean isMakingRoom() {
    return false;
  }

  /** Keeps the log after this position too; {@link Long#MAX_VALUE} ends that. */
  default void alsoKeepLogAfter(long position) {}

  /** Whether a step's chunks must still be on the disk at its switch. */
  default boolean keepsDownloads() {
    return true;
  }

  default void switched(Step step, Staging.Switched end) {}

  /** The table was taken over, and owes nothing to this disk. */
  default void resumed() {}

  /** Called a few times a second. */
  default void housekeep() {}

  /** Called as often while the table has no room for the log that keeps coming. */
  default void stuck() {}

  /**
   * Called as often while neither the log nor a snapshot fits. Tells whether the disk has given up
   * the table, as no log leads on from it.
   */
  default boolean stranded(Catalog catalog) {
    return false;
  }

  /** What is wrong with the disk; empty if nothing is. */
  default List<Problem> problems() {
    return List.of();
  }
}
