package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.store.Table;
import java.time.Duration;

/** Says when the next checkpoint is to be written, and how fast. */
final class CheckpointSchedule {
  /** The disk keeps about this share of the table's size as log, at most. */
  private static final double LOG_SHARE = 0.1;

  /**
   * The folder's allowance has room for this multiple of that log. A rollout uses it all, as a
   * checkpoint would take its time from staging and soon be of no use.
   */
  private static final double MAX_STAGGER = 1.5;

  private static final double CORES = 0.1;
  private static final double WRITE_NANOS_A_BYTE = 4;

  /** Lets a refresh finish, and spreads the fleet's writing out, before a checkpoint starts. */
  private static final Duration SETTLE = Duration.ofSeconds(10);

  /**
   * A large table waits once more for each of these. Meanwhile a restart takes the old checkpoint,
   * and the delta that is on the disk too.
   */
  private static final long SETTLE_BYTES = 32 << 20;

  /** The checkpoint before a download stays about this long, for a rollback. */
  private static final Duration DOWNLOAD_STAYS = Duration.ofHours(1);

  /** What calls for another checkpoint, the least pressing first. */
  private enum Need {
    /** Only the log since the last one. */
    LOG,
    /** The last one is a download, which takes several times as long to load as an image. */
    IMAGE,
    /** The log alone does not lead from the last one to the table. */
    OUTDATED,
    /** A restart could not rebuild the table from this disk. */
    URGENT
  }

  /** How much more log than usual it keeps while a stage must gain on a very busy stream. */
  private static final int RACING_FACTOR = 6;

  private final ReplicaParts parts;
  private final Table table;
  private Need need = Need.LOG;
  private long lastNanos;
  private long settledAtNanos;
  private long notBeforeNanos;

  /** Every subscriber sees the same log, so without this factor all would write at once. */
  private double stagger = 1;

  CheckpointSchedule(ReplicaParts parts) {
    this.parts = parts;
    this.table = parts.table();
  }

  private long now() {
    return parts.env().clock().nanos();
  }

  /** The table has a checkpoint of its version, or one has been begun. */
  void kept(boolean download) {
    need = download ? Need.IMAGE : Need.LOG;
    lastNanos = now();
  }

  /** Starts no checkpoint for a moment. */
  void settle() {
    postpone(1);
  }

  /** The same, and then one is due. */
  void outdated() {
    raise(Need.OUTDATED);
    postpone(1);
  }

  /**
   * One is due after a wait that suits the table's size. Only the first call starts that wait, or
   * frequent refreshes would keep it from ever ending.
   */
  void outdatedAtLeisure() {
    if (need.compareTo(Need.OUTDATED) < 0) {
      need = Need.OUTDATED;
      postpone(1 + table.rowBytes() / SETTLE_BYTES);
    }
  }

  /** One is due at once. */
  void outdatedNow() {
    raise(Need.OUTDATED);
    notBeforeNanos = now();
  }

  /** The same, and it gets a whole core. */
  void urgent() {
    need = Need.URGENT;
    notBeforeNanos = now();
  }

  boolean isUrgent() {
    return need == Need.URGENT;
  }

  private void raise(Need least) {
    need = need.compareTo(least) < 0 ? least : need;
  }

  private void postpone(long times) {
    long settleNanos = parts.env().jitter(SETTLE).toNanos();
    settledAtNanos = now() + settleNanos;
    notBeforeNanos = now() + settleNanos * times;
    stagger = MAX_STAGGER - 1 + parts.env().random().nextDouble();
  }

  /** Once another history is on offer, neither the log since the last nor a delta can be had. */
  boolean mayStart() {
    return now() >= (parts.served().foreign() ? settledAtNanos : notBeforeNanos);
  }

  /** Whether a checkpoint is worth replacing. */
  boolean hasOutgrown(Checkpoint last) {
    if (need.compareTo(Need.OUTDATED) >= 0 || !(last instanceof Checkpoint.Placed placed)) {
      return true;
    }
    Served served = parts.served();
    // It would take a third of the stage's time, and let go of log that the stage has yet to read.
    if (parts.budget().isRacing()) {
      return served.appliedBytes() - placed.appliedBytes() > worthwhileBytes() * RACING_FACTOR;
    }
    double factor = isBeingReplaced() ? MAX_STAGGER : stagger;
    long changes =
        (long) (served.ownChanges(placed.position(), table.position()) / (0.8 + 0.2 * factor));
    return served.appliedBytes() - placed.appliedBytes()
            > (served.foreign() ? 0 : worthwhileBytes() * factor)
        || served.costs().isWorthACheckpoint(changes, table.rowBytes(), table.memoryBytes())
        || (need == Need.IMAGE
            && now() - lastNanos > DOWNLOAD_STAYS.toNanos() * (MAX_STAGGER - 1 + factor)
            && served.costs().isWorthAnImage(table.rowBytes()));
  }

  /** Whether one that starts now could as well wait, should a stage come to need its time. */
  boolean couldWait() {
    return need.compareTo(Need.OUTDATED) < 0 && !parts.budget().isRacing();
  }

  private boolean isBeingReplaced() {
    Catalog catalog = parts.feed().catalog();
    return catalog != null
        && catalog.rollout() != null
        && catalog.rollout().version() > table.version();
  }

  private long worthwhileBytes() {
    return Math.max(parts.settings().checkpointAfterBytes(), (long) (table.rowBytes() * LOG_SHARE));
  }

  /** The most log that the folder's allowance has room for. */
  long mostLogBytes() {
    return (long) (worthwhileBytes() * MAX_STAGGER);
  }

  /** Enough to be done in a fifth of the time that it took for this one to become due. */
  double cores() {
    return switch (need) {
      case URGENT -> 1;
      case OUTDATED -> CORES;
      case LOG, IMAGE ->
          Math.clamp(writeNanos() / Math.max(1.0, (double) (now() - lastNanos)), CORES, 1);
    };
  }

  /** By when an urgent one is done, unless the disk is slow. */
  long deadlineNanos() {
    return now() + SETTLE.toNanos() + (long) writeNanos();
  }

  /** Five times what writing takes of one core. */
  private double writeNanos() {
    return 5 * WRITE_NANOS_A_BYTE * (double) table.rowBytes();
  }
}
