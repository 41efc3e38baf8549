package io.tidemark.publish.rows;

import io.tidemark.core.RowChunk;
import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.row.UnlikeTags;

/** Encodes how one row of a new version differs from the old version's. One thread. */
public final class RowDelta {
  private final TagCursor before = new TagCursor();
  private final TagCursor after = new TagCursor();
  private final Encoder set = new Encoder();
  private final Encoder removed = new Encoder();
  private final UnlikeTags unlike = new UnlikeTags();
  private final Encoder oldTags = new Encoder();
  private final Encoder newTags = new Encoder();

  /** Appends an edit if that saves a quarter, and otherwise the new row. Both are encoded rows. */
  public void add(Encoder entries, byte[] oldRow, byte[] newRow) {
    add(entries, EncodedRow.of(oldRow, 0, oldRow.length), EncodedRow.of(newRow, 0, newRow.length));
  }

  /**
   * Where the row's first tag to expire starts, or -1. An edit always sets that one, so that a
   * subscriber knows until when the others can only have been removed.
   */
  private int firstToExpire(EncodedRow row) {
    long earliest = Deadlines.NEVER;
    int start = -1;
    for (after.reset(row.array(), row.tagsOffset(), row.tagsLength()); after.next(); ) {
      if (after.deadline() < earliest) {
        earliest = after.deadline();
        start = after.start();
      }
    }
    return start;
  }

  public void add(Encoder entries, EncodedRow old, EncodedRow row) {
    set.length(0).bytes(row.key());
    removed.length(0);
    int firstToExpire = -1;
    if (unlike.spell(old.held(), oldTags.length(0), row.held(), newTags.length(0))) {
      before.reset(oldTags.array(), 0, oldTags.length());
      after.reset(newTags.array(), 0, newTags.length());
    } else {
      firstToExpire = firstToExpire(row);
      before.reset(old.array(), old.tagsOffset(), old.tagsLength());
      after.reset(row.array(), row.tagsOffset(), row.tagsLength());
    }
    boolean moreOld = before.next();
    boolean moreNew = after.next();
    while (moreOld || moreNew) {
      int order = moreOld && moreNew ? before.compareName(after) : moreOld ? -1 : 1;
      if (order < 0) {
        removed.bytes(before.array(), before.nameOffset(), before.nameLength()).varint(0);
      } else if (order > 0 || !before.sameValue(after) || after.start() == firstToExpire) {
        after.copyTo(set);
      }
      moreOld = order <= 0 ? before.next() : moreOld;
      moreNew = order >= 0 ? after.next() : moreNew;
    }
    // An edit costs a subscriber up to three times as much to stage, so it must be clearly smaller.
    if (set.length() + removed.length() + 1 < row.length() * 3 / 4) {
      RowChunk.addEdit(entries, set.toBytes(), removed.toBytes());
    } else {
      RowChunk.addRow(entries, row.array(), row.offset(), row.length());
    }
  }
}
