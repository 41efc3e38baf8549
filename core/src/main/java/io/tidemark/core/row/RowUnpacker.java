package io.tidemark.core.row;

import static io.tidemark.core.codec.Decoder.require;
import static io.tidemark.core.row.RowLayout.putWord;
import static io.tidemark.core.row.RowLayout.word;

import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/** Turns {@linkplain RowLayout compact rows} into canonical ones. Belongs to one thread. */
public final class RowUnpacker {
  /** Spells names that are in no {@link NameTable}. */
  public interface Speller {
    /** Copies an id's name behind its length, and returns the end. */
    int spell(int id, byte[] to, int at);
  }

  private final PackedTags tags;

  /** The first two words of each tag's name, which starts with its length. */
  private long[] heads = {};

  private int escape;

  public RowUnpacker() {
    this(new PackedTags());
  }

  RowUnpacker(PackedTags tags) {
    this.tags = tags;
  }

  /**
   * Appends a row in its canonical encoding.
   *
   * @param row with {@link RowLayout#SLACK_BYTES} to spare after it
   * @param parts is told how the row came apart, and is valid while {@code out} is left alone
   * @throws MalformedException if the bytes are no row, or name an id that the table lacks
   */
  public void unpack(
      byte[] row, int offset, int length, NameTable names, Encoder out, @Nullable TagList parts) {
    int from = RowLayout.tagsOffset(row, offset, length);
    unpackTags(row, from, offset + length, names, out.raw(row, offset, from - offset), parts);
  }

  /** As {@link #unpack}, for what follows the key. */
  public void unpackTags(
      byte[] row, int from, int end, NameTable names, Encoder out, @Nullable TagList parts) {
    if (parts != null) {
      parts.clear();
    }
    if (from == end) {
      return;
    }
    if (row[from] == RowLayout.PLAIN) {
      out.raw(row, from + 1, end - from - 1);
      return;
    }
    try {
      int length = open(row, from, end);
      fetchNames(names);
      int at = spell(row, names, out.reserve(length + 2 * RowLayout.SLACK_BYTES), out.length());
      require(at == out.length() + length, "a row has the wrong length");
      if (parts != null) {
        parts.reserve(tags.count);
        var cursor = new TagCursor().reset(out.array(), out.length(), length);
        for (int tag = 0; cursor.next(); tag++) {
          parts.starts[tag] = cursor.start();
        }
      }
      finish(end, at, out, parts);
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedException("a row points outside itself", e);
    }
  }

  /** The same, for tags that are packed or empty. */
  public void unpackTags(byte[] row, int from, int end, Speller names, Encoder out) {
    if (from == end) {
      return;
    }
    try {
      int length = open(row, from, end);
      byte[] to = out.reserve(length + 2 * RowLayout.SLACK_BYTES);
      int at = out.length();
      for (int tag = 0; tag < tags.count; tag++) {
        at = tags.id(tag) == 0 ? putEscape(row, to, at) : names.spell(tags.id(tag), to, at);
        at = putValue(row, tags.values[tag], to, at);
      }
      require(at == out.length() + length, "a row has the wrong length");
      finish(end, at, out, null);
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedException("a row points outside itself", e);
    }
  }

  /**
   * Takes packed tags apart, leaving out of their text the names that have ids, and the whole of
   * such tags if their values are numbers.
   */
  void outline(byte[] row, int from, int end, NameTable names, Encoder out, TagList parts) {
    try {
      int length = open(row, from, end);
      byte[] to = out.reserve(length + 2 * RowLayout.SLACK_BYTES);
      int at = out.length();
      parts.reserve(tags.count);
      for (int tag = 0; tag < tags.count; tag++) {
        parts.starts[tag] = at;
        if (tags.id(tag) == 0) {
          at = putValue(row, tags.values[tag], to, putEscape(row, to, at));
        } else if (PackedTags.isText(tags.values[tag])) {
          to[at] = 0;
          at = putText(row, tags.values[tag], to, at + 1);
        }
      }
      require(at <= out.length() + length, "a row has the wrong length");
      finish(end, at, out, parts);
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedException("a row points outside itself", e);
    }
  }

  /** Returns the canonical size of the tags. */
  int open(byte[] row, int from, int end) {
    tags.read(row, from, end);
    escape = tags.escapes;
    return RowLayout.canonicalBytes(word(row, from));
  }

  /**
   * Appends one tag of the row that it last opened, where there is room, and checks the name
   * against its hash. Tags come in order, and none without an id may be left out.
   */
  void spellTag(byte[] row, int tag, NameTable names, Encoder out) {
    int id = tags.id(tag);
    require(id == 0 || names.spellsItsHash(id), "a name has rotted");
    int at = putOtherName(row, names, id, out.array(), out.length());
    out.length(putValue(row, tags.values[tag], out.array(), at));
  }

  /** Whether every number of the packed row that it last unpacked is nearer to 0 than this. */
  boolean numbersAreBelow(long limit) {
    boolean below = true;
    for (int tag = 0; tag < tags.count; tag++) {
      below &= PackedTags.isText(tags.values[tag]) || Math.abs(tags.values[tag] >> 4) < limit;
    }
    return below;
  }

  /** Checks the names of the packed row that it last unpacked against their hashes. */
  public void requireSoundNames(NameTable names) {
    for (int tag = 0; tag < tags.count; tag++) {
      int id = tags.fields[tag] >>> tags.columnBits;
      require(id == 0 || names.spellsItsHash(id), "a name has rotted");
    }
  }

  /** In a loop of their own, the names' cache misses overlap. */
  private void fetchNames(NameTable names) {
    if (heads.length < 2 * tags.count) {
      heads = new long[2 * tags.fields.length];
    }
    int[] fields = tags.fields;
    int columnBits = tags.columnBits;
    long[] to = heads;
    for (int tag = 0, count = tags.count; tag < count; tag++) {
      int offset = names.offsets[fields[tag] >>> columnBits];
      to[2 * tag] = word(names.text, offset);
      to[2 * tag + 1] = word(names.text, offset + 8);
    }
  }

  private int spell(byte[] row, NameTable names, byte[] to, int start) {
    long[] values = tags.values;
    long[] fetched = heads;
    int at = start;
    for (int tag = 0, count = tags.count; tag < count; tag++) {
      // Where the dictionary has no name, it has a length of 0.
      int length = (byte) fetched[2 * tag];
      if (length > 0 && length < 16) {
        putWord(to, at, fetched[2 * tag]);
        putWord(to, at + 8, fetched[2 * tag + 1]);
        at += 1 + length;
      } else {
        at = putOtherName(row, names, tags.id(tag), to, at);
      }
      at = putValue(row, values[tag], to, at);
    }
    return at;
  }

  private int putOtherName(byte[] row, NameTable names, int id, byte[] to, int at) {
    if (id == 0) {
      return putEscape(row, to, at);
    }
    require(names.offsets[id] != 0, "a row has a name that the dictionary lacks");
    return putName(names.text, names.offsets[id], to, at);
  }

  private void finish(int end, int at, Encoder out, @Nullable TagList parts) {
    require(escape == end, "a row has names left over");
    out.length(at);
    if (parts != null) {
      int count = tags.count;
      for (int tag = 0; tag < count; tag++) {
        parts.ids[tag] = tags.id(tag);
        parts.numbers[tag] = PackedTags.isText(tags.values[tag]) ? Numerals.NONE : tags.values[tag];
      }
      parts.row = out.array();
      parts.starts[count] = at;
      parts.count = count;
    }
  }

  private int putEscape(byte[] row, byte[] to, int at) {
    int end = putName(row, escape, to, at);
    escape += end - at;
    return end;
  }

  /** Copies a name with its length. */
  private static int putName(byte[] from, int offset, byte[] to, int at) {
    int bytes = PackedTags.nameBytes(from, offset);
    copy(from, offset, to, at, bytes);
    return at + bytes;
  }

  /** A few words are quicker than a call. Both arrays have room for more than is wanted. */
  private static void copy(byte[] from, int offset, byte[] to, int at, int bytes) {
    if (bytes > 16) {
      System.arraycopy(from, offset, to, at, bytes);
    } else {
      putWord(to, at, word(from, offset));
      putWord(to, at + 8, word(from, offset + 8));
    }
  }

  private int putValue(byte[] row, long value, byte[] to, int at) {
    return PackedTags.isText(value)
        ? putText(row, value, to, at)
        : TimedNumbers.print(value, to, at);
  }

  private int putText(byte[] row, long text, byte[] to, int offset) {
    int start = tags.start(text);
    if (tags.hasDeadline(text)) {
      int value = start + Integer.BYTES;
      int bytes = tags.timedEnd(row, start) - value;
      copy(row, value, to, Deadlines.put(to, offset, Deadlines.read(row, start)), bytes);
      return offset + Deadlines.BYTES + bytes;
    }
    int length = tags.length(text);
    int at = offset;
    if (length >= 0x80) {
      to[at++] = (byte) (length | 0x80);
    }
    to[at++] = (byte) (length >= 0x80 ? length >>> 7 : length);
    if (PackedTags.inNibbles(text)) {
      Numerals.fromNibbles(row, start, length, to, at);
    } else {
      copy(row, start, to, at, length);
    }
    return at + length;
  }
}
