package io.tidemark.store;

import io.tidemark.core.Limits;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.HeldRow;
import io.tidemark.core.row.NameTable;
import io.tidemark.core.row.RowHasher;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.RowUnpacker;
import io.tidemark.core.row.TagList;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Block;
import org.jspecify.annotations.Nullable;

/**
 * Reads images out of memory as canonical rows. Belongs to one thread. Methods throw {@link
 * io.tidemark.core.codec.MalformedException} on damage, or on memory that was reused.
 */
final class ImageReader {
  private final Names dictionary;
  private final RowUnpacker unpacker = new RowUnpacker();
  private final RowHasher hasher = new RowHasher();
  private final Encoder copy = new Encoder(0);
  private final Encoder spelled = new Encoder(0);

  ImageReader(Names dictionary) {
    this.dictionary = dictionary;
  }

  /** The canonical size of the tags in this range of an image or a page. */
  static int canonicalBytes(long tags, long end) {
    if (tags >= end) {
      return 0;
    }
    long header = Block.word(tags);
    return switch (RowLayout.form(header)) {
      case RowLayout.PLAIN -> (int) (end - tags - 1);
      case RowLayout.PAGED -> Pages.canonicalBytes(Pages.list(tags));
      default -> RowLayout.canonicalBytes(header);
    };
  }

  /** The size of an image's canonical row. */
  static int canonicalBytes(long image) {
    long tags = Block.tags(image);
    return (int) (tags - Block.body(image)) + canonicalBytes(tags, Block.end(image));
  }

  /** What an image's row amounts to, by what memory holds now. A packed one is not spelled out. */
  Totals totals(long image, NameTable names) {
    if (!isPacked(image)) {
      Encoder whole = readRow(image, Pages.paged(image) ? new Encoder(0) : spelled.length(0), null);
      return Totals.ofRow(whole.array(), 0, whole.length());
    }
    byte[] row = copyPacked(image, copy.length(0)).array();
    int length = copy.length();
    int from = RowLayout.tagsOffset(row, 0, length);
    int keyLength = Block.shortLength(Block.body(image));
    Decoder.require(from == RowLayout.prefixBytes(keyLength) + keyLength, "a key is damaged");
    return new Totals(
        hasher.ofTags(row, from, length, names).asRow(row, from - keyLength, keyLength),
        1,
        from + RowLayout.canonicalBytes(RowLayout.word(row, from)));
  }

  /** A copy of an image's row. A packed one is not spelled out. */
  HeldRow hold(long image, NameTable names) {
    if (!isPacked(image)) {
      Encoder row = readRow(image, new Encoder(0), null);
      return HeldRow.of(row.array(), 0, row.length(), null);
    }
    Encoder row = copyPacked(image, new Encoder(0));
    return HeldRow.of(row.array(), 0, row.length(), names);
  }

  private static boolean isPacked(long image) {
    long tags = Block.tags(image);
    return tags < Block.end(image) && RowLayout.form(Block.u8(tags)) >= RowLayout.NUMBERS_ONLY;
  }

  private static Encoder copyPacked(long image, Encoder empty) {
    long body = Block.body(image);
    long end = Block.end(image);
    Decoder.require(end - Block.tags(image) <= RowLayout.MAX_BYTES, "a packed row is too long");
    int length = (int) (end - body);
    Block.read(body, empty.reserve(length + RowLayout.SLACK_BYTES), 0, length);
    return empty.length(length);
  }

  /** Appends an image's row. */
  Encoder readRow(long image, Encoder out, @Nullable TagList parts) {
    long tags = Block.tags(image);
    Decoder.require(tags <= Block.end(image), "a key is damaged");
    Block.appendTo(out, Block.body(image), tags);
    return readTags(tags, Block.end(image), out, parts);
  }

  /** Appends the tags in this range of an image. */
  Encoder readTags(long tags, long end, Encoder out, @Nullable TagList parts) {
    if (!Pages.paged(tags, end)) {
      return unpack(tags, end, out, parts);
    }
    if (parts != null) {
      parts.clear();
    }
    long list = Pages.list(tags);
    int limit = out.length() + Pages.canonicalBytes(list);
    out.reserve(limit - out.length() + 2 * RowLayout.SLACK_BYTES);
    for (int number = 0; number < Pages.count(list, end); number++) {
      long page = Pages.page(list, number);
      Decoder.require(
          Block.length(page) <= limit - out.length() + 2 * Limits.TAG_NAME_BYTES,
          "a page is too long");
      readPage(page, out, null);
    }
    Decoder.require(out.length() == limit, "the pages of a row do not add up");
    return out;
  }

  /** Appends a page's tags, having checked the name by which searches find it. */
  Encoder readPage(long page, Encoder out, @Nullable TagList parts) {
    int start = out.length();
    long tags = Pages.tags(page);
    unpack(tags, Block.end(page), out, parts);
    int nameBytes = (int) (tags - Pages.firstName(page));
    Decoder.require(
        nameBytes < out.length() - start
            && Block.equal(Pages.firstName(page), out.array(), start, nameBytes),
        "a page is damaged");
    return out;
  }

  private Encoder unpack(long tags, long end, Encoder out, @Nullable TagList parts) {
    Decoder.require(tags <= end, "a row is cut off");
    if (tags < end && Block.u8(tags) == RowLayout.PLAIN) {
      if (parts != null) {
        parts.clear();
      }
      return Block.appendTo(out, tags + 1, end);
    }
    Decoder.require(end - tags <= RowLayout.MAX_BYTES, "a packed row is too long");
    int length = (int) (end - tags);
    byte[] bytes = copy.reserve(length + RowLayout.SLACK_BYTES);
    Block.read(tags, bytes, 0, length);
    dictionary.unpack(unpacker, bytes, length, out, parts);
    return out;
  }
}
