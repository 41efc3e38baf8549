package io.tidemark.transfer.backup;

import io.tidemark.api.erasure.ErasureEvent;
import io.tidemark.api.erasure.ErasureHistory;
import io.tidemark.api.erasure.ErasureList;
import io.tidemark.core.BatchId;
import io.tidemark.core.Erasing;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a list of erased keys and a backup have in common. Equal log ids do not make their positions
 * comparable: origins that go back to old copies of their disks use positions again. In doubt the
 * backup does not hold an erasure, so that its row goes.
 *
 * @param holds whether the backup's rows reflect the erasure at a position of the list
 * @param forked whether the two are of different histories of one log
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
    ErasureHistory erasureHistory = list.erasureHistory();
    long last = lastErasure(backup);
    boolean reachesLast = list.position() >= last;
    ErasureEvent atLast =
        erasureHistory.events().stream()
            .filter(one -> one.batchEnd() == last)
            .findAny()
            .orElse(null);
    boolean lacksLast =
        reachesLast
            && last > erasureHistory.since()
            && (atLast == null || !isIn(atLast, backup, own));
    // Position 1 also stands for an erasure that a restore has carried out.
    boolean strays =
        list.entries()
                .mapToLong(ErasureList.Entry::position)
                .anyMatch(at -> at > Math.max(last, last < 0 ? 0 : 1) && at <= backup.position())
            || erasureHistory.events().stream()
                .anyMatch(one -> one.through() <= backup.position() && !isIn(one, backup, own));
    boolean forked = lacksLast || strays;
    long shared = own == null ? sharedThrough(erasureHistory, backup) : Long.MAX_VALUE;
    LongPredicate holds =
        position -> {
          ErasureEvent event = erasureHistory.at(position);
          if (event == null) {
            return position == 0
                || position > erasureHistory.since()
                || (!forked && position <= backup.position());
          }
          // Only the backup's own list says where two histories part.
          return event.batchEnd() <= shared
              && isIn(event, backup, own)
              && (!forked || isKnownTo(own, event));
        };
    boolean whole = reachesLast && !lacksLast && (!forked || last <= 0 || atLast != null);
    return new Overlap(holds, forked, whole);
  }

  /**
   * How far chains show a subscriber's backup to be of the list's history. Release 0.2.0 has none.
   */
  private static long sharedThrough(ErasureHistory erasureHistory, Backup backup) {
    var erasings = Set.copyOf(backup.cursors().erasings());
    return erasings.isEmpty()
        ? Long.MAX_VALUE
        : erasureHistory.events().stream()
            .filter(one -> erasings.contains(new Erasing(one.batchEnd(), one.batch())))
            .mapToLong(ErasureEvent::batchEnd)
            .max()
            .orElse(0);
  }

  private static long lastErasure(Backup backup) {
    return Objects.requireNonNullElse(backup.cursors().lastErasure(), -1L);
  }

  private static boolean isKnownTo(@Nullable ErasureList list, ErasureEvent event) {
    return list != null && event.after() >= list.erasureHistory().since();
  }

  /** False if the write cannot be in the backup's history. */
  private static boolean isIn(ErasureEvent event, Backup backup, @Nullable ErasureList own) {
    List<Erasing> erasings = backup.cursors().erasings();
    BatchId last = erasings.isEmpty() ? null : erasings.getLast().batch();
    if (event.batchEnd() > lastErasure(backup)) {
      return false;
    } else if (own != null && isKnownTo(own, event)) {
      ErasureEvent its = own.erasureHistory().at(event.through());
      return its != null && its.batch().equals(event.batch());
    }
    return last == null
        || (event.batchEnd() == lastErasure(backup)
            ? event.batch().equals(last)
            : event.batch().savedAtMillis() <= last.savedAtMillis());
  }

  /**
   * For the list of a standby that had copied the backup's log so far. It must have copied an
   * erasure before the backup was taken, or that could be of a later history.
   */
  static Overlap ofStandby(ErasureList list, long copied, Backup backup) {
    long takenMillis = Instant.parse(backup.taken()).toEpochMilli();
    LongPredicate holds =
        position -> {
          ErasureEvent event =
              position == 0 ? list.erasureHistory().seeded() : list.erasureHistory().at(position);
          return event != null
              && lastErasure(backup) >= 0
              && event.followed() != ErasureEvent.NOT_COPIED
              && event.followed() <= backup.position()
              && event.batch().savedAtMillis() <= takenMillis;
        };
    return new Overlap(holds, false, copied >= lastErasure(backup));
  }
}
