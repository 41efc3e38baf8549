package io.tidemark.origin.consensus;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a leader makes way: when it is not caught up, and so steers nothing, or is low on
 * disk, or holds up writes for want of a table. Being caught up counts for most, and a table for
 * more than room, and the lead only ever goes to a member that is better off, so it cannot go back
 * and forth.
 */
final class LeaderTransfer {
  /** How long the trouble must last, and the pause between tries. */
  private static final int TICKS = 10;

  private final String self;
  private final Predicate<String> isReady;
  private final Predicate<String> hasTable;
  private final Predicate<String> hasRoom;
  private int troubledTicks;

  LeaderTransfer(
      String self,
      Predicate<String> isReady,
      Predicate<String> hasTable,
      Predicate<String> hasRoom) {
    this.self = self;
    this.isReady = isReady;
    this.hasTable = hasTable;
    this.hasRoom = hasRoom;
  }

  /** Called at each tick. Says who may take over now, or null if it is not time. */
  @Nullable Predicate<String> heirs(
      boolean leads, boolean caughtUp, boolean lacksTable, boolean diskLow) {
    troubledTicks = leads && (!caughtUp || lacksTable || diskLow) ? troubledTicks + 1 : 0;
    if (troubledTicks < TICKS) {
      return null;
    }
    troubledTicks = 0;
    if (!caughtUp) {
      return isReady;
    }
    if (hasTable.test(self)) {
      return isReady.and(hasTable).and(hasRoom);
    }
    return isReady.and(lacksTable ? hasTable : hasRoom);
  }
}
