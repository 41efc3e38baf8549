package io.tidemark.store;

import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Judges the partial rows that end with no tags. Such a row is empty if its last tag was removed,
 * and absent if that expired. If some were removed and some expired, the last may be one that the
 * partial row never had, and of which the served row keeps no trace.
 */
final class EmptiedRows {
  /** For keys that changes have left absent: whether the partial row lacked no tag by then. */
  private final Map<ByteBuffer, Boolean> whole = new HashMap<>();

  /** Notes changes after which a partial row is absent. */
  void leftAbsent(RowChanges row) {
    for (Change change : row.changes) {
      boolean removes = change.op() == Change.Op.REMOVE_TAGS && !change.tags().equals(Tags.EMPTY);
      if (removes || change.op().replaces()) {
        whole.merge(ByteBuffer.wrap(row.key), !removes, Boolean::logicalOr);
      }
    }
  }

  /** Whether the whole row surely exists just if the partial one does. Neither has a tag. */
  boolean isCertain(RowChanges row, boolean partialExists, long time) {
    Boolean known = whole.get(ByteBuffer.wrap(row.key));
    return Boolean.TRUE.equals(known) || (partialExists ? row.firstDeadline > time : known == null);
  }

  void clear() {
    whole.clear();
  }
}
