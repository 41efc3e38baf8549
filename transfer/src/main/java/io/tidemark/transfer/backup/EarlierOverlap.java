package io.tidemark.transfer.backup;

import io.tidemark.api.erasure.ErasureEvent;
import io.tidemark.api.erasure.ErasureHistory;
import io.tidemark.api.erasure.ErasureList;
import io.tidemark.core.source.Erasing;
import java.util.HashSet;
import org.jspecify.annotations.Nullable;

/**
 * Compares a list and a backup that have no epoch in common, as when an earlier release took one.
 */
final class EarlierOverlap {
  private EarlierOverlap() {}

  static long sharedPosition(ErasureList list, Backup backup, @Nullable ErasureList own) {
    long uncontested = own == null ? Long.MAX_VALUE : firstLacked(list, own) - 1;
    return Math.max(
        lastSharedBatch(list, backup, own), Math.min(unnoted(list, backup), uncontested));
  }

  /** The position of the list's first erasure whose key the other has not erased then or since. */
  private static long firstLacked(ErasureList list, ErasureList other) {
    return list.entries()
        .filter(key -> {
          ErasureList.Entry same = other.find(key.hash());
          return same == null || same.position() < key.position();
        })
        .mapToLong(ErasureList.Entry::position)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** The end of the latest erasing batch that both have, which its hash chain proves. */
  static long lastSharedBatch(ErasureList list, Backup backup, @Nullable ErasureList own) {
    var known = new HashSet<>(backup.cursors().erasings());
    if (own != null) {
      own.erasureHistory().events().forEach(event -> known.add(batchOf(event)));
    }
    return list.erasureHistory().events().stream()
        .filter(event -> event.batchEnd() <= backup.lastErasure() && known.contains(batchOf(event)))
        .mapToLong(ErasureEvent::batchEnd)
        .reduce(0, Math::max);
  }

  private static Erasing batchOf(ErasureEvent event) {
    return new Erasing(event.batchEnd(), event.batch());
  }

  /**
   * Release 0.2.0 noted no batches, so its positions count unless the other side contradicts them.
   */
  private static long unnoted(ErasureList list, Backup backup) {
    ErasureHistory noted = list.erasureHistory();
    long last = backup.lastErasure();
    // Position 1 also stands for an erasure that a restore has carried out.
    long newest = last == 0 ? Math.min(1, backup.position()) : last;
    boolean lacksLast =
        last > noted.since()
            && last <= list.position()
            && noted.events().stream().noneMatch(event -> event.batchEnd() == last);
    if (last < 0 || lacksLast || ErasureOverlap.erasesBetween(list, newest, backup.position())) {
      return 0;
    }
    return Math.min(
        newest, backup.cursors().erasings().isEmpty() ? list.position() : noted.since());
  }
}
