package io.tidemark.transfer.backup;

import io.tidemark.api.erasure.ErasureEvent;
import io.tidemark.api.erasure.ErasureHistory;
import io.tidemark.api.erasure.ErasureList;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.fleet.HeldState;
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
 * @param forked whether either has an erasure at a position where the other has another change. For
 *     a standby's list, whether the two may have different changes at any position
 * @param whole whether the list has every erasure that the backup holds
 * @param shared the position of the backup's log through which both have the same changes
 */
record ErasureOverlap(LongPredicate holds, boolean forked, boolean whole, long shared) {
  static final ErasureOverlap NONE = new ErasureOverlap(_ -> false, false, false, 0);

  /**
   * For a list of the backup's log.
   *
   * @param own the backup's, which may be the very same list
   */
  static ErasureOverlap of(ErasureList list, Backup backup, @Nullable ErasureList own) {
    ErasureHistory noted = list.erasureHistory();
    OptionalLong byPoints =
        backup.history().sharedPosition(EpochHistory.ofChange(noted.epochs(), list.position()));
    long shared = byPoints.orElseGet(() -> EarlierOverlap.sharedPosition(list, backup, own));
    long last = backup.lastErasure();
    boolean forked =
        (shared < last && (last <= list.position() || byPoints.orElse(last) < list.position()))
            || erasesBetween(list, shared, backup.position());
    // Only the backup's own list can vouch for an erasure of which no batch was noted.
    long held =
        byPoints.isPresent() || own != null
            ? shared
            : EarlierOverlap.lastSharedBatch(list, backup, null);
    return new ErasureOverlap(
        at -> at <= held || isInherited(at, noted), forked, last <= shared, shared);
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

  /**
   * For the list of another log, where either log may have been restored from the other. Null if
   * that leaves open which of the erasures that came with the list's restore the backup reflects.
   */
  static @Nullable ErasureOverlap ofRestored(ErasureList list, Backup backup, ErasureList own) {
    HeldState start = list.erasureHistory().restored();
    if (start != null && start.logId().equals(backup.logId())) {
      long shared = start.history().sharedPosition(backup.history()).orElse(0);
      return start.position() <= shared
          ? new ErasureOverlap(at -> at == 0, false, false, shared)
          : null;
    }
    start = own.erasureHistory().restored();
    if (start != null && start.logId().equals(list.logId())) {
      EpochHistory listed = EpochHistory.ofChange(list.erasureHistory().epochs(), list.position());
      long shared = start.history().sharedPosition(listed).orElse(0);
      return new ErasureOverlap(at -> at <= shared, false, false, 0);
    }
    return null;
  }

  /** For the list of a standby that had copied the backup's log so far. */
  static ErasureOverlap ofStandby(ErasureList list, long copied, Backup backup) {
    ErasureHistory noted = list.erasureHistory();
    // Positions alone prove nothing, so without an epoch in common no erasure counts as held.
    long shared =
        backup
            .history()
            .sharedPosition(EpochHistory.ofChange(noted.followedEpochs(), copied))
            .orElse(0);
    LongPredicate holds =
        position -> {
          ErasureEvent event = position == 0 ? noted.seeded() : noted.at(position);
          return event != null
              && backup.lastErasure() >= 0
              && event.followed() != ErasureEvent.NOT_COPIED
              && event.followed() <= shared;
        };
    return new ErasureOverlap(
        holds,
        shared < Math.min(copied, backup.position()),
        backup.lastErasure() <= shared,
        shared);
  }
}
