package io.tidemark.store;

import static io.tidemark.core.codec.Decoder.require;
import static io.tidemark.core.row.RowLayout.mask;
import static io.tidemark.core.row.RowLayout.ofColumn;
import static io.tidemark.core.row.RowLayout.prefixBytes;

import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.row.NameTable;
import io.tidemark.core.row.Numerals;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.TimedNumbers;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Block;
import java.util.BitSet;

/**
 * Searches {@linkplain RowLayout compact tags} where they lie in memory. Belongs to one thread.
 *
 * <p>Whatever the bytes, it ends, and throws nothing but {@link MalformedException}.
 */
public final class TagFinder {

  /**
   * By the bits of a column: the lowest bit of each in a word of them, and how many to put there.
   */
  private static final long[] LANES = {0, -1, 0x5555555555555555L, 0x1249249249249249L};

  private static final int[] SIFTED_TAGS = {60, 60, 28, 20};

  /** The value that the last search found. */
  final FoundValue value = new FoundValue();

  private long start;
  private long header;
  private long widths;
  private long formats;
  private long fields;
  private long codes;
  private long escapes;

  /** Those of the tags that were last sifted, end to end. */
  private long siftedColumns;

  /** Whether the tags in this range of an image hold any name without an id, outside pages. */
  static boolean spellsNames(long tags, long end) {
    int form = RowLayout.form(Block.word(tags));
    return tags < end
        && form != RowLayout.PAGED
        && (form == RowLayout.PLAIN || RowLayout.escapeBytes(Block.word(tags)) > 0);
  }

  /** Reads the header of packed tags, and says whether they are packed. */
  private boolean open(long tags, long end) {
    header = Block.word(tags);
    if (tags >= end || RowLayout.form(header) < RowLayout.NUMBERS_ONLY) {
      return false;
    }
    int columns = RowLayout.columns(header);
    start = tags;
    widths = RowLayout.byField(Block.word(tags + RowLayout.HEADER_BYTES), header);
    formats = Block.word(tags + RowLayout.HEADER_BYTES + columns);
    fields = tags + RowLayout.baseOffset(header, formats, columns);
    codes = fields + RowLayout.fieldBytes(header);
    escapes = end - RowLayout.escapeBytes(header);
    require(codes <= escapes, "a row is cut off");
    return true;
  }

  /** The 57 or more bits from this one on. */
  private static long bitsAt(long address, int bit) {
    return Block.near(address, bit >>> 3) >>> (bit & 7);
  }

  /** Looks in an image's tags for a name, whose id is 0 if it has none. */
  boolean find(long tags, long end, int id, byte[] name) {
    if (Pages.paged(tags, end)) {
      long list = Pages.list(tags);
      long page = Pages.page(list, Pages.find(list, end, name, 0, name.length));
      return findInPage(Pages.tags(page), Block.end(page), id, name);
    }
    return findInPage(tags, end, id, name);
  }

  private boolean findInPage(long tags, long end, int id, byte[] name) {
    if (!open(tags, end)) {
      return findPlain(tags + 1, end, name);
    }
    if (id != 0 && findField(id, 0)) {
      return true;
    }
    int passed = 0;
    for (long at = escapes; at < end; passed++) {
      int length = lengthAt(at, end);
      at += prefixBytes(length);
      if (length == name.length && Block.equal(at, name, 0, length)) {
        return findField(0, passed);
      }
      at += length;
    }
    return false;
  }

  private boolean findField(int id, int toPass) {
    int fieldBits = RowLayout.fieldBits(header);
    int columnBits = RowLayout.columnBits(header);
    int fieldMask = (int) mask(fieldBits);
    int left = toPass;
    int codeBit = 0;
    for (int tag = RowLayout.tags(header), bit = 0; tag > 0; tag--, bit += fieldBits) {
      int field = (int) bitsAt(fields, bit) & fieldMask;
      if (field >>> columnBits == id && left-- == 0) {
        take(field & (int) mask(columnBits), codeBit);
        return true;
      }
      codeBit += ofColumn(widths, field);
    }
    return false;
  }

  private void take(int column, int codeBit) {
    int format = ofColumn(formats, column);
    int scale = format & 15;
    long code = bitsAt(codes, codeBit) & mask(ofColumn(widths, column));
    value.deadline = Deadlines.NEVER;
    if (column == 0 && RowLayout.form(header) == RowLayout.WITH_TEXT) {
      takeText(escapes - (code >>> scale), (int) (code & mask(scale)));
      return;
    }
    long base = Block.near(start, RowLayout.baseOffset(header, formats, column));
    value.number(RowLayout.base(base, format) + code, scale);
    if (scale > Numerals.MAX_SCALE) {
      takeTimed(value.digits << 4 | scale);
    }
  }

  private void takeText(long text, int shape) {
    require(text >= codes && text <= escapes, "text is out of place");
    if (shape == RowLayout.TIMED_TEXT && (header & RowLayout.TIMED) != 0) {
      value.deadline = Block.word(text) & Deadlines.LATEST;
      takeValue(text + Integer.BYTES, escapes);
    } else {
      value.text(text, shape >>> 1, (shape & 1) != 0);
    }
  }

  private void takeTimed(long number) {
    value.deadline = TimedNumbers.deadline(number);
    if (value.scale == TimedNumbers.EMPTY) {
      value.text(start, 0, false);
    } else {
      long numeral = TimedNumbers.numeral(number);
      value.number(numeral >> 4, (int) numeral & 15);
    }
  }

  /** Whether any of an image's or a page's tags may have a deadline. */
  public static boolean timed(long tags, long end) {
    if (tags >= end) {
      return false;
    }
    long header = Block.word(tags);
    if (RowLayout.form(header) == RowLayout.PAGED) {
      long list = Pages.list(tags);
      for (int number = 0; number < Pages.count(list, end); number++) {
        if (Pages.timed(list, number)) {
          return true;
        }
      }
      return false;
    }
    return RowLayout.form(header) == RowLayout.PLAIN
        ? anyPlain(tags + 1, end, 0, Deadlines.LATEST)
        : (header & RowLayout.TIMED) != 0;
  }

  /** False if a glance shows that an image's row cannot expire. */
  static boolean mayExpire(long tags, long end) {
    long header = Block.word(tags);
    return tags < end
        && switch (RowLayout.form(header)) {
          case RowLayout.PLAIN ->
              Deadlines.inWord(Block.word(Block.skipShort(tags + 1))) != Deadlines.NEVER;
          case RowLayout.PAGED -> Pages.timed(Pages.list(tags), 0);
          default -> (header & RowLayout.TIMED) != 0;
        };
  }

  boolean anyExpired(long tags, long end, long time) {
    return any(tags, end, 0, time);
  }

  boolean anyLive(long tags, long end, long time) {
    return any(tags, end, time, Deadlines.NEVER);
  }

  /** Whether some tag's deadline is after one time, and no later than another. */
  boolean any(long tags, long end, long after, long through) {
    if (!Pages.paged(tags, end)) {
      return anyInPage(tags, end, after, through);
    }
    long list = Pages.list(tags);
    for (int number = 0; number < Pages.count(list, end); number++) {
      long page = Pages.timed(list, number) ? Pages.page(list, number) : 0;
      if (page == 0
          ? through == Deadlines.NEVER
          : anyInPage(Pages.tags(page), Block.end(page), after, through)) {
        return true;
      }
    }
    return false;
  }

  private boolean anyInPage(long tags, long end, long after, long through) {
    if (!open(tags, end)) {
      return anyPlain(tags + 1, end, after, through);
    }
    if ((header & RowLayout.TIMED) == 0) {
      return through == Deadlines.NEVER;
    }
    int fieldBits = RowLayout.fieldBits(header);
    int columnMask = (int) mask(RowLayout.columnBits(header));
    for (int tag = 0, codeBit = 0; tag < RowLayout.tags(header); tag++) {
      int column = (int) bitsAt(fields, tag * fieldBits) & columnMask;
      take(column, codeBit);
      if (after < value.deadline && value.deadline <= through) {
        return true;
      }
      codeBit += ofColumn(widths, column);
    }
    return false;
  }

  private static boolean anyPlain(long from, long end, long after, long through) {
    for (long at = from; at < end; ) {
      at = skipPlain(at, end);
      long deadline = Deadlines.inWord(Block.word(at));
      if (after < deadline && deadline <= through) {
        return true;
      }
      at = skipPlain(deadline == Deadlines.NEVER ? at : at + Deadlines.BYTES, end);
    }
    return false;
  }

  private static long skipPlain(long at, long end) {
    int length = lengthAt(at, end);
    return at + prefixBytes(length) + length;
  }

  private boolean findPlain(long from, long end, byte[] name) {
    for (long at = from; at < end; ) {
      int length = lengthAt(at, end);
      long text = at + prefixBytes(length);
      at = takePlain(text + length, end);
      if (length == name.length && Block.equal(text, name, 0, length)) {
        return true;
      }
    }
    return false;
  }

  /** Takes what follows a canonical tag's name, and returns its end. */
  private long takePlain(long at, long end) {
    value.deadline = Deadlines.inWord(Block.word(at));
    return takeValue(value.deadline == Deadlines.NEVER ? at : at + Deadlines.BYTES, end);
  }

  /** Takes the value whose length is at this address, and returns its end. */
  private long takeValue(long at, long end) {
    int length = lengthAt(at, end);
    long text = at + prefixBytes(length);
    value.text(text, length, false);
    return text + length;
  }

  /** Tells the matcher of each of its names that an image's tags have. */
  void match(long tags, long end, TagMatcher matcher, Names dictionary) {
    if (!Pages.paged(tags, end)) {
      matchPage(tags, end, matcher);
      return;
    }
    long list = Pages.list(tags);
    int pages = Pages.count(list, end);
    if (pages <= matcher.names.length) {
      for (int number = 0; number < pages; number++) {
        long page = Pages.page(list, number);
        matchPage(Pages.tags(page), Block.end(page), matcher);
      }
      return;
    }
    for (int index = 0; index < matcher.names.length; index++) {
      TagName name = matcher.names[index];
      if (find(tags, end, name.id(dictionary), name.bytes)) {
        matcher.add(index, value);
      }
    }
  }

  private void matchPage(long tags, long end, TagMatcher matcher) {
    if (!open(tags, end)) {
      matchPlain(tags + 1, end, matcher);
      return;
    }
    int fieldBits = RowLayout.fieldBits(header);
    int columnBits = RowLayout.columnBits(header);
    long escape = escapes;
    int codeBit = 0;
    for (int first = 0; first < RowLayout.tags(header); ) {
      int count = Math.min(RowLayout.tags(header) - first, SIFTED_TAGS[columnBits & 3]);
      for (long passed = sift(first, count, matcher.sieve); passed != 0; passed &= passed - 1) {
        int before = Long.numberOfTrailingZeros(passed);
        int field = (int) (bitsAt(fields, (first + before) * fieldBits) & mask(fieldBits));
        int index;
        if (field >>> columnBits != 0) {
          index = matcher.indexOf(field >>> columnBits);
        } else {
          int length = lengthAt(escape, end);
          escape += prefixBytes(length) + length;
          index = matcher.indexOf(escape - length, length);
        }
        if (index >= 0) {
          take(field & (int) mask(columnBits), codeBit + codeBits(before));
          matcher.add(index, value);
        }
      }
      first += count;
      codeBit += first < RowLayout.tags(header) ? codeBits(count) : 0;
    }
  }

  /**
   * Gives a bit for each of these tags whose id gets through a sieve of ones and zeros. No branch
   * depends on a tag, as one wrong guess costs as much as ten tags.
   */
  private long sift(int first, int count, byte[] sieve) {
    int fieldBits = RowLayout.fieldBits(header);
    int columnBits = RowLayout.columnBits(header);
    int idMask = (int) mask(fieldBits - columnBits);
    long twoColumns = mask(columnBits) << fieldBits | mask(columnBits);
    long passed = 0;
    long columns = 0;
    long firstBit = 8 * fields + (long) first * fieldBits;
    // From the last pair back, and not as a counted loop, which is prepared for thousands of turns.
    long bit = firstBit + (long) ((count - 1) & -2) * fieldBits;
    for (long left = mask(count); left != 0; left >>>= 2, bit -= 2L * fieldBits) {
      long two = Block.near(bit >>> 3, 0) >>> (bit & 7);
      columns = columns << (2 * columnBits) | Long.compress(two, twoColumns);
      long ids = two >>> columnBits;
      passed = 2 * passed + sieve[(int) (ids >>> fieldBits) & idMask & (sieve.length - 1)];
      passed = 2 * passed + sieve[(int) ids & idMask & (sieve.length - 1)];
    }
    siftedColumns = columns;
    return passed & mask(count);
  }

  /** The size of the codes of the first so many tags that were sifted. */
  private int codeBits(int count) {
    int columnBits = RowLayout.columnBits(header);
    long lanes = LANES[columnBits & 3] & mask(count * columnBits);
    if (columnBits <= 1) {
      int ones = Long.bitCount(siftedColumns & lanes);
      return ones * ofColumn(widths, 1) + (count - ones) * ofColumn(widths, 0);
    }
    int bits = 0;
    for (int column = 0; column < RowLayout.columns(header); column++) {
      long others = siftedColumns ^ lanes * column;
      others |= others >>> 1 | others >>> (columnBits - 1);
      bits += Long.bitCount(~others & lanes) * ofColumn(widths, column);
    }
    return bits;
  }

  private void matchPlain(long from, long end, TagMatcher matcher) {
    for (long at = from; at < end; ) {
      int length = lengthAt(at, end);
      long text = at + prefixBytes(length);
      at = takePlain(text + length, end);
      int index = matcher.indexOf(text, length);
      if (index >= 0) {
        matcher.add(index, value);
      }
    }
  }

  /** Sets the ids that the tags of one image or page hold, and returns how many tags it read. */
  int markIds(long tags, long end, BitSet used) {
    if (!open(tags, end)) {
      return 0;
    }
    int fieldBits = RowLayout.fieldBits(header);
    for (int tag = 0; tag < RowLayout.tags(header); tag++) {
      long field = bitsAt(fields, tag * fieldBits) & mask(fieldBits);
      used.set((int) (field >>> RowLayout.columnBits(header)) & NameTable.MAX_ID);
    }
    return RowLayout.tags(header);
  }

  /** The length at this address, of bytes that end within the range. */
  private static int lengthAt(long at, long end) {
    int first = Block.u8(at);
    return first < 0x80 && first < end - at ? first : longLengthAt(at, end);
  }

  private static int longLengthAt(long at, long end) {
    int count = 0;
    for (int i = 0; i < 5 && at + i < end; i++) {
      int next = Block.u8(at + i);
      count |= (next & 0x7F) << (7 * i);
      if (next < 0x80 && count >= 0 && count < end - at - i) {
        return count;
      }
    }
    throw new MalformedException("bad length in tags");
  }
}
