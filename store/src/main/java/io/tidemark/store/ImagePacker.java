package io.tidemark.store;

import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.RowPacker;
import io.tidemark.core.row.TagList;
import org.jspecify.annotations.Nullable;

/**
 * Packs canonical rows under a table's dictionary, for {@link ShardWriter#newImage}. A large row
 * comes out as its key, its form, the size of its tags, and its pages behind their lengths. Belongs
 * to one thread.
 */
final class ImagePacker implements RowPacker.Ids {
  /** A change to a page costs its size, and to the row's list 8 bytes for each page. */
  static final int PAGE_BYTES = 3 << 10;

  private final Dictionary dictionary;
  private final RowPacker packer = new RowPacker();
  private final TagCursor tag = new TagCursor();
  private final Encoder page = new Encoder(0);
  private long keyHash;

  ImagePacker(Dictionary dictionary) {
    this.dictionary = dictionary;
  }

  @Override
  public int of(byte[] name, int offset, int length) {
    return dictionary.idFor(name, offset, length, keyHash);
  }

  /** The ids for the row of this key. */
  RowPacker.Ids idsFor(long rowKeyHash) {
    keyHash = rowKeyHash;
    return this;
  }

  void pack(
      long rowKeyHash, byte[] row, int offset, int length, @Nullable TagList earlier, Encoder out) {
    keyHash = rowKeyHash;
    int from = RowLayout.tagsOffset(row, offset, length);
    int end = offset + length;
    out.raw(row, offset, from - offset);
    if (end - from <= RowLayout.MAX_BYTES) {
      packer.packTags(row, from, end, this, earlier, out);
    } else {
      packPages(keyHash, row, from, end, null, out.u8(RowLayout.PAGED).varint(end - from));
    }
  }

  /** Appends canonical tags as pages behind their lengths. A large tag gets a page to itself. */
  void packPages(
      long rowKeyHash, byte[] tags, int from, int end, @Nullable TagList earlier, Encoder out) {
    keyHash = rowKeyHash;
    for (int start = from, cut; start < end; start = cut) {
      tag.reset(tags, start, end - start).next();
      page.length(0).bytes(tags, tag.nameOffset(), tag.nameLength());
      cut = end;
      if (end - from > 2 * PAGE_BYTES) {
        int limit = start + PAGE_BYTES + 8 * tag.nameLength();
        while (tag.next() && tag.valueOffset() + tag.valueLength() <= limit) {}
        cut = tag.start();
      }
      packer.packTags(tags, start, cut, this, earlier, page);
      out.bytes(page.array(), 0, page.length());
    }
  }
}
