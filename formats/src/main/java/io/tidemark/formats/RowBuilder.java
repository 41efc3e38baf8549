package io.tidemark.formats;

import io.tidemark.core.Limits;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.row.RowLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Collects one row's tags in any order and encodes them canonically. Unlike {@link Tags.Builder} it
 * refuses a name given twice, and reuses its buffers from row to row, so it belongs to one thread.
 */
public final class RowBuilder {
  /** The deadline that marks a tag as one to remove. It has passed for every table. */
  public static final long REMOVAL = 1;

  /** Text up to this size is copied as whole words, which is quicker than a call. */
  private static final int SHORT_BYTES = 2 * Long.BYTES;

  /** What the words of a copy may reach past its start. */
  private static final int SLACK_BYTES = 2 * SHORT_BYTES;

  /** Takes the place in {@link #order} of a tag that is left out. */
  private static final long REPEAT = -1;

  private final Encoder piece = new Encoder(64);

  /** The tags, each encoded, in the order in which they came. */
  private byte[] text = new byte[256];

  /** Tag i's name runs from bounds[2i] to bounds[2i + 1], and its value on to bounds[2i + 2]. */
  private int[] bounds = new int[17];

  /** The number of a tag in the low bits, and above it some bytes of its name. */
  private long[] order = new long[8];

  private final int mostBytes;

  /** By name. They are put into the tags once those are sorted. */
  private final Map<ByteBuffer, Long> deadlines = new HashMap<>();

  private long commonDeadline = Deadlines.NEVER;
  private int marks;
  private boolean inOrder;
  private boolean idsMayRepeat;
  private boolean hasRepeats;

  /** For rows within the limit. */
  public RowBuilder() {
    this(Limits.ROW_BYTES);
  }

  public RowBuilder(int mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Another, with room for this row's names and their deadlines as text. */
  RowBuilder forSpelledDeadlines() {
    return new RowBuilder(Math.clamp(2L * mostBytes, 0, Integer.MAX_VALUE));
  }

  public RowBuilder clear() {
    piece.length(0);
    marks = 0;
    inOrder = false;
    idsMayRepeat = false;
    deadlines.clear();
    commonDeadline = Deadlines.NEVER;
    return this;
  }

  /** The buffer to append the next name or value to, before calling {@link #mark}. */
  public Encoder text() {
    return piece;
  }

  /** Ends a name or a value; they alternate. */
  public void mark() {
    add(piece.array(), 0, piece.length());
    piece.length(0);
  }

  /** Adds the next name or value. */
  public void add(byte[] bytes, int offset, int length) {
    int at = bounds[marks];
    if (length > SHORT_BYTES
        || offset > bytes.length - SHORT_BYTES
        || at > text.length - 2 * SLACK_BYTES
        || marks + 1 == bounds.length) {
      addAny(bytes, offset, length);
      return;
    }
    text[at] = (byte) length;
    copyShort(bytes, offset, text, at + 1);
    bounds[++marks] = at + 1 + length;
  }

  private void addAny(byte[] bytes, int offset, int length) {
    if (marks % 2 == 0) {
      Limits.check("a tag name", length, Limits.TAG_NAME_BYTES);
    }
    int at = bounds[marks];
    int start = at + RowLayout.prefixBytes(length);
    Limits.check("a row", (long) start + length, mostBytes);
    if (marks + 1 == bounds.length) {
      bounds = Arrays.copyOf(bounds, 2 * marks + 1);
      order = new long[marks];
    }
    if (start + length + 2 * SLACK_BYTES > text.length) {
      text = Arrays.copyOf(text, Math.max(2 * text.length, start + length + 2 * SLACK_BYTES));
    }
    int rest = length;
    for (; rest >= 0x80; rest >>>= 7) {
      text[at++] = (byte) (rest | 0x80);
    }
    text[at] = (byte) rest;
    System.arraycopy(bytes, offset, text, start, length);
    bounds[++marks] = start + length;
  }

  private static void copyShort(byte[] from, int offset, byte[] to, int at) {
    ByteWords.put(to, at, ByteWords.at(from, offset));
    ByteWords.put(to, at + Long.BYTES, ByteWords.at(from, offset + Long.BYTES));
  }

  public void put(byte[] name, byte[] value) {
    add(name, 0, name.length);
    add(value, 0, value.length);
  }

  /** Copies a tag, with its deadline. */
  public void put(TagCursor tag) {
    add(tag.array(), tag.nameOffset(), tag.nameLength());
    add(tag.array(), tag.valueOffset(), tag.valueLength());
    if (tag.deadline() != Deadlines.NEVER) {
      expire(tag.name(), tag.deadline());
    }
  }

  /** Adds a tag that stands for a null, in a row that will be laid over another. */
  public void remove(byte[] name) {
    put(name, new byte[0]);
    expire(name, REMOVAL);
  }

  /** Gives a deadline to a tag, which the row must have by the time that it is written. */
  public void expire(byte[] name, long deadline) {
    if (deadlines.put(ByteBuffer.wrap(name), deadline) != null) {
      throw new FormatException("the tag " + BytesJson.quote(name) + " is given two deadlines");
    }
    Limits.check("a tag name", name.length, Limits.TAG_NAME_BYTES);
    Limits.check("a row", (long) deadlines.size() * Deadlines.BYTES, mostBytes);
  }

  /** Gives a deadline to every tag that has none of its own. */
  public void expireAll(long deadline) {
    commonDeadline = deadline;
  }

  boolean hasDeadlines() {
    return !deadlines.isEmpty() || commonDeadline != Deadlines.NEVER;
  }

  /** Spares the sort, on the caller's word that each name was greater than the one before. */
  public void cameInOrder() {
    inOrder = true;
  }

  /**
   * Lets this row repeat a tag that has no value and no deadline of its own, as a list of ids may.
   */
  public void allowRepeatedIds() {
    idsMayRepeat = true;
  }

  /** Appends the encoded row. */
  public void writeRow(byte[] key, Encoder out) {
    Limits.check("a key", key.length, Limits.KEY_BYTES);

    writeTags(out.bytes(key));
  }

  public Tags tags() {
    var out = new Encoder(bounds[marks] + SLACK_BYTES);
    writeTags(out);
    return Tags.fromEncoded(out.toBytes());
  }

  private void writeTags(Encoder out) {
    if (marks == 0 && commonDeadline != Deadlines.NEVER) {
      throw new FormatException(
          "the row has a deadline but no tag, and only tags expire: give it a tag");
    }
    int start = out.length();
    writeSorted(out);
    if (!hasDeadlines()) {
      return;
    }
    byte[] plain = Arrays.copyOfRange(out.array(), start, out.length());
    var unused = new HashMap<>(deadlines);
    out.length(start);
    for (var tag = new TagCursor().reset(plain, 0, plain.length); tag.next(); ) {
      Long own = unused.remove(ByteBuffer.wrap(plain, tag.nameOffset(), tag.nameLength()));
      out.bytes(plain, tag.nameOffset(), tag.nameLength());
      Deadlines.append(out, own == null ? commonDeadline : own)
          .bytes(plain, tag.valueOffset(), tag.valueLength());
    }
    if (!unused.isEmpty()) {
      throw new FormatException(
          "there is a deadline for the tag %s, which is not set here"
              .formatted(BytesJson.quote(Collections.min(unused.keySet()).array())));
    }
    Limits.check("a row", out.length() - start, mostBytes);
  }

  private void writeSorted(Encoder out) {
    int count = marks / 2;
    Limits.check("a row", bounds[2 * count], mostBytes);
    if (inOrder) {
      out.raw(text, 0, bounds[2 * count]);
      return;
    }
    int numberBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
    for (int i = 0; i < count; i++) {
      order[i] = i;
    }
    hasRepeats = false;
    sort(0, count, 0, numberBits);
    int kept = hasRepeats ? dropRepeats(count) : count;
    byte[] to = out.reserve(bounds[2 * count] + SLACK_BYTES);
    int at = out.length();
    for (int i = 0; i < kept; i++) {
      int tag = (int) (order[i] & RowLayout.mask(numberBits));
      int start = bounds[2 * tag];
      int length = bounds[2 * tag + 2] - start;
      if (length <= 2 * SHORT_BYTES) {
        copyShort(text, start, to, at);
        copyShort(text, start + SHORT_BYTES, to, at + SHORT_BYTES);
      } else {
        System.arraycopy(text, start, to, at, length);
      }
      at += length;
    }
    out.length(at);
  }

  /**
   * Sorts tags whose names agree in their first {@code depth} bytes, by as many more as fit in a
   * number beside the tag's own. The JDK sorts numbers with vector instructions.
   */
  private void sort(int from, int to, int depth, int numberBits) {
    int step = (Long.SIZE - 1 - numberBits) / Byte.SIZE;
    long numbers = RowLayout.mask(numberBits);
    int longest = 0;
    for (int i = from; i < to; i++) {
      int tag = (int) (order[i] & numbers);
      int start = Math.min(nameStart(tag) + depth, bounds[2 * tag + 1]);
      int left = Math.min(bounds[2 * tag + 1] - start, step);
      long bytes = ByteWords.at(text, start) & RowLayout.mask(Byte.SIZE * left);
      order[i] = Long.reverseBytes(bytes) >>> 1 | tag;
      longest = Math.max(longest, left);
    }
    if (longest == 0) {
      sortByLength(from, to, numberBits);
      return;
    }
    Arrays.sort(order, from, to);
    for (int first = from, end; first < to; first = end) {
      end = runEnd(first, to, numberBits);
      if (end - first > 1) {
        sort(first, end, depth + step, numberBits);
      }
    }
  }

  /** For names that differ at most in how many zeros they end with. */
  private void sortByLength(int from, int to, int numberBits) {
    for (int i = from; i < to; i++) {
      int tag = (int) order[i];
      order[i] |= (long) (bounds[2 * tag + 1] - nameStart(tag)) << numberBits;
    }
    Arrays.sort(order, from, to);
    for (int i = from; i < to; i++) {
      if (runEnd(i, to, numberBits) > i + 1) {
        int tag = (int) (order[i] & RowLayout.mask(numberBits));
        byte[] name = Arrays.copyOfRange(text, nameStart(tag), bounds[2 * tag + 1]);
        int next = (int) (order[i + 1] & RowLayout.mask(numberBits));
        if (!idsMayRepeat
            || hasValue(tag)
            || hasValue(next)
            || deadlines.containsKey(ByteBuffer.wrap(name))) {
          throw new FormatException("the tag " + BytesJson.quote(name) + " is given twice");
        }
        order[i] = REPEAT;
        hasRepeats = true;
      }
    }
  }

  /** An empty value is only its length, of one byte. */
  private boolean hasValue(int tag) {
    return bounds[2 * tag + 2] - bounds[2 * tag + 1] > 1;
  }

  /** Returns how many tags are left. */
  private int dropRepeats(int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (order[i] != REPEAT) {
        order[kept++] = order[i];
      }
    }
    return kept;
  }

  private int runEnd(int first, int to, int numberBits) {
    int end = first + 1;
    while (end < to && (order[end] ^ order[first]) >>> numberBits == 0) {
      end++;
    }
    return end;
  }

  /** The length of a name takes one byte or two. */
  private int nameStart(int tag) {
    int prefix = bounds[2 * tag];
    return prefix + 1 + (text[prefix] >>> 31);
  }
}
