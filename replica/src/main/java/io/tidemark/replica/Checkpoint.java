package io.tidemark.replica;

import io.tidemark.core.Groups;
import io.tidemark.core.Health;
import io.tidemark.core.version.ChunkId;
import java.util.List;

/**
 * What the checkpoint on the disk is to the table. {@link Checkpoints} makes every transition:
 *
 * <pre>
 * None     -> Unplaced  a start found one
 * Unplaced -> Placed    it was loaded, or a table that descends from it was taken over
 *             Foreign   a table of another history was taken over
 * any      -> Placed    another has become durable
 *             Unplaced  the table adopted another history, and the file is being deleted
 *             None      no log leads on from it any more, or the next needs its room
 * </pre>
 */
sealed interface Checkpoint {
  record None() implements Checkpoint {}

  /** One whose chunks are kept. */
  sealed interface OnDisk extends Checkpoint {
    /** That which loads it. */
    Step step();

    @Override
    default List<ChunkId> manifests() {
      return step().manifests();
    }

    @Override
    default Groups groups() {
      return Groups.of(step().shards());
    }
  }

  /** No log is known to lead from it to the table. */
  record Unplaced(Step step) implements OnDisk {}

  /** It may be the last copy of its history. */
  record Foreign(Step step) implements OnDisk {}

  /**
   * It is an earlier state of the table's history.
   *
   * @param appliedBytes what {@link Served#appliedBytes} was at its position, or would have been
   */
  record Placed(Step step, long version, long position, long appliedBytes) implements OnDisk {}

  default List<ChunkId> manifests() {
    return List.of();
  }

  /** Those that it has. An earlier process may have held another slice. */
  default Groups groups() {
    return Groups.ALL;
  }

  default long version() {
    return 0;
  }

  default long position() {
    return Health.NONE;
  }
}
