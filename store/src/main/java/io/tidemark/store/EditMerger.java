package io.tidemark.store;

import io.tidemark.core.RowChunk;
import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.RowLayout;

/** Makes a whole row from a partial one and the served one: see {@link Edits}. For one thread. */
final class EditMerger {
  final Encoder partialRow = new Encoder(0);
  final Encoder servedRow = new Encoder(0);
  private final Encoder merged = new Encoder(0);
  private final TagCursor name = new TagCursor();
  private final TagCursor partial = new TagCursor();
  private final TagCursor served = new TagCursor();

  long bufferBytes() {
    return Encoder.capacity(partialRow, servedRow, merged);
  }

  /** The names that an edit sets or removes, as tags with no values. */
  static byte[] names(byte[] entries, RowChunk.Cursor edit) {
    return union(
        new TagCursor().reset(entries, edit.tagsOffset(), edit.tagsLength()),
        new TagCursor().reset(entries, edit.removedOffset(), edit.removedLength()));
  }

  static byte[] union(byte[] names, byte[] others) {
    return union(
        new TagCursor().reset(names, 0, names.length),
        new TagCursor().reset(others, 0, others.length));
  }

  private static byte[] union(TagCursor one, TagCursor other) {
    var names = new Encoder();
    boolean moreOne = one.next();
    boolean moreOther = other.next();
    while (moreOne || moreOther) {
      int order = !moreOther ? -1 : !moreOne ? 1 : one.compareName(other);
      TagCursor first = order <= 0 ? one : other;
      names.bytes(first.array(), first.nameOffset(), first.nameLength()).varint(0);
      moreOne = order <= 0 ? one.next() : moreOne;
      moreOther = order >= 0 ? other.next() : moreOther;
    }
    return names.toBytes();
  }

  /**
   * The row with these names as in {@link #partialRow}, and all others as in {@link #servedRow}.
   */
  Encoder merge(int keyLength, byte[] names) {
    int keyBytes = RowLayout.prefixBytes(keyLength) + keyLength;
    boolean morePartial =
        partial.reset(partialRow.array(), keyBytes, partialRow.length() - keyBytes).next();
    boolean moreServed =
        served.reset(servedRow.array(), keyBytes, servedRow.length() - keyBytes).next();
    merged.length(0);
    int copied = 0;
    for (name.reset(names, 0, names.length); name.next(); ) {
      while (moreServed && served.compareName(name) < 0) {
        moreServed = served.next();
      }
      merged.raw(servedRow.array(), copied, served.start() - copied);
      if (moreServed && served.compareName(name) == 0) {
        moreServed = served.next();
      }
      copied = served.start();
      while (morePartial && partial.compareName(name) < 0) {
        morePartial = partial.next();
      }
      if (morePartial && partial.compareName(name) == 0) {
        partial.copyTo(merged);
      }
    }
    return merged.raw(servedRow.array(), copied, servedRow.length() - copied);
  }
}
