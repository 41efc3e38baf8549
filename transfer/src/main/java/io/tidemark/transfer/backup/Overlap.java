package io.tidemark.transfer.backup;

import io.tidemark.api.erasure.ErasureEvent;
import io.tidemark.api.erasure.ErasureHistory;
import io.tidemark.api.erasure.ErasureList;
import io.tidemark.core.Epoch;
import io.tidemark.core.EpochHistory;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a list of erased keys and a backup have in common. Equal log ids do not make their positions
 * comparable: origins that go back to old copies of their disks use positions again. The backup
 * reflects just those erasures that lie before the two histories part.
 *
 * @param holds whether the backup's rows reflect the erasure at a position of the list
 * @param forked whether either has an erasure at a position where the other has another change
 * @param whole whether the list has every erasure that the backup holds
 */
record Overlap(LongPredicate holds, boolean forked, boolean whole) {
  static final Overlap NONE = new Overlap(_ -> false, false, false);

  /**
   * For a list of the backup's log.
   *
   * @param own the backup's, which may be the very same list
   */
  static Overlap of(ErasureList list, Backup backup, @Nullable ErasureList own) {
    ErasureHistory noted = list.erasureHistory();
    OptionalLong byPoints =
        backup.history().sharedPosition(EpochHistory.ofChange(noted.epochs(), list.position()));
    long shared = byPoints.orElseGet(() -> EarlierOverlap.sharedPosition(list, backup, own));
    long last = backup.lastErasure();
    boolean forked =
        (shared < last && (last <= list.position() || byPoints.orElse(last) < list.position()))
            || erasesBetween(list, shared, backup.position());
    return new Overlap(at -> at <= shared || isInherited(at, noted), forked, last <= shared);
  }

  /** Whether the list has an erase or unerase after one position and up to another. */
  static boolean erasesBetween(ErasureList list, long after, long through) {
    ErasureHistory noted = list.erasureHistory();
    return LongStream.concat(
            noted.events().stream().mapToLong(ErasureEvent::through),
            list.entries()
                .mapToLong(ErasureList.Entry::position)
                .filter(at -> !isInherited(at, noted)))
        .anyMatch(at -> after < at && at <= through);
  }

  /**
   * Whether a restore carried the erasure out before the log began. It then has position 0 or 1.
   */
  private static boolean isInherited(long position, ErasureHistory noted) {
    return position == 0 || (position > noted.since() && noted.at(position) == null);
  }

  /** For the list of a standby that had copied the backup's log so far. */
  static Overlap ofStandby(ErasureList list, long copied, Backup backup) {
    ErasureHistory noted = list.erasureHistory();
    List<Epoch> epochs = noted.followedEpochs();
    // One that has no epoch in common with a history that is known from its start shares nothing.
    // Otherwise an earlier release noted none, and positions are all there is to go by.
    boolean bothWhole = isWhole(epochs) && isWhole(backup.cursors().epochs());
    long shared =
        backup
            .history()
            .sharedPosition(EpochHistory.ofChange(epochs, copied))
            .orElse(bothWhole ? 0 : Math.min(copied, backup.position()));
    LongPredicate holds =
        position -> {
          ErasureEvent event = position == 0 ? noted.seeded() : noted.at(position);
          return event != null
              && backup.lastErasure() >= 0
              && event.followed() != ErasureEvent.NOT_COPIED
              && event.followed() <= shared;
        };
    return new Overlap(holds, false, backup.lastErasure() <= shared);
  }

  private static boolean isWhole(List<Epoch> epochs) {
    return !epochs.isEmpty() && epochs.getFirst().after() == 0;
  }
}
