package io.tidemark.core.row;

import static io.tidemark.core.row.RowLayout.word;

import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Tag names and their ids, in flat arrays of a fixed size. One thread at a time adds names, while
 * any number look them up. Ids start at 1.
 */
public final class NameTable {
  public static final int ID_BITS = 20;
  public static final int MAX_ID = (1 << ID_BITS) - 1;

  private static final int LINE_BYTES = 64;
  private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(int[].class);

  /** Each name behind its length, as in canonical tags. */
  final byte[] text;

  /** Where each id's name is in the text; 0 if the id is free. */
  final int[] offsets;

  /** Each id's {@link Digest#ofName}, which ends in its {@link #hash}; 0 if the id is free. */
  final long[] hashes;

  /** Ids under some bits of their names' hashes, probed linearly and at most half full. */
  private final int[] slots;

  private int textEnd = 1;
  private int size;

  /** A table with room for ids up to {@code ids}, and for names of this many bytes in all. */
  public NameTable(int ids, int textBytes) {
    this(ids, textBytes, true);
  }

  private NameTable(int ids, int textBytes, boolean finds) {
    int capacity = Integer.highestOneBit(Math.max(1, ids)) << 1;
    text = new byte[1 + textBytes + RowLayout.SLACK_BYTES];
    offsets = new int[capacity];
    hashes = new long[capacity];
    slots = new int[finds ? 2 * capacity : 1];
  }

  private NameTable(NameTable spelled) {
    text = spelled.text;
    offsets = spelled.offsets;
    hashes = spelled.hashes;
    slots = new int[2 * offsets.length];
    textEnd = spelled.textEnd;
    size = spelled.size;
  }

  /** Takes over a list that {@link #spellNext} made, and can hash and find its names. */
  NameTable hashed() {
    var table = new NameTable(this);
    for (int id = 1; id <= size; id++) {
      table.index(id, Digest.ofName(text, start(id), length(id)));
    }
    return table;
  }

  /** A table that finds nothing, and so may be given a name any number of times. */
  public static NameTable spellingOnly(int ids, int textBytes) {
    return new NameTable(ids, textBytes, false);
  }

  private boolean finds() {
    return slots.length > 1;
  }

  public static int hash(byte[] name, int offset, int length) {
    return (int) Shards.hash(name, offset, length);
  }

  /** The name's id, or 0. */
  public int find(byte[] name, int offset, int length, int hash) {
    int last = slots.length - 1;
    for (int at = hash & last; ; at = (at + 1) & last) {
      int slot = (int) SLOTS.getAcquire(slots, at);
      if (slot == 0) {
        return 0;
      }
      if ((slot ^ hash) >>> ID_BITS == 0 && spells(slot & MAX_ID, name, offset, length)) {
        return slot & MAX_ID;
      }
    }
  }

  /**
   * As {@link #find}, but checks each entry that it passes.
   *
   * @throws MalformedException if one has rotted, as it may be this name's
   */
  public int findChecked(byte[] name, int offset, int length, int hash) {
    int last = slots.length - 1;
    for (int at = hash & last; ; at = (at + 1) & last) {
      int slot = (int) SLOTS.getAcquire(slots, at);
      if (slot == 0) {
        return 0;
      }
      int id = slot & MAX_ID;
      Decoder.require(has(id) && (slot ^ (int) hashes[id]) >>> ID_BITS == 0, "a name has rotted");
      if ((int) hashes[id] == hash && spells(id, name, offset, length)) {
        return id;
      }
      Decoder.require(spellsItsHash(id), "a name has rotted");
    }
  }

  /**
   * Reads ahead for these searches. Each costs three cache misses in turn, which overlap if taken a
   * link at a time for all. Java has no prefetch instruction, so the caller must keep the result.
   */
  int prefetch(int[] hashesWanted, int count, int[] scratch) {
    for (int i = 0; i < count; i++) {
      scratch[i] = slots[hashesWanted[i] & (slots.length - 1)];
    }
    for (int i = 0; i < count; i++) {
      scratch[i] = offsets[scratch[i] & (offsets.length - 1)];
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += text[Math.min(scratch[i] & Integer.MAX_VALUE, text.length - 1)];
    }
    return sum;
  }

  /** Reads in order what searches need, which is far quicker. The caller must keep the result. */
  int prefetchForSearches() {
    int sum = 0;
    for (int at = 0; at < slots.length; at += LINE_BYTES / Integer.BYTES) {
      sum += slots[at];
    }
    for (int id = 0; id < Math.min(size, offsets.length); id += LINE_BYTES / Integer.BYTES) {
      sum += offsets[id];
    }
    for (int at = 0; at < Math.min(textEnd, text.length); at += LINE_BYTES) {
      sum += text[at];
    }
    return sum;
  }

  /** The same for what a {@link RowHasher} needs. */
  int prefetchForHashing() {
    int sum = 0;
    for (int id = 0; id < Math.min(size, hashes.length); id += LINE_BYTES / Long.BYTES) {
      sum += (int) hashes[id];
    }
    return sum;
  }

  /** The id in the first or second slot for this hash, with no branch on which. It may be wrong. */
  int guess(int hash) {
    int last = slots.length - 1;
    int first = (int) SLOTS.getAcquire(slots, hash & last);
    int second = (int) SLOTS.getAcquire(slots, (hash + 1) & last);
    int alike = (((first ^ hash) >>> ID_BITS) - 1) >> 31;
    return ((first & alike) | (second & ~alike)) & MAX_ID & (offsets.length - 1);
  }

  private boolean spells(int id, byte[] name, int offset, int length) {
    if (!has(id) || length(id) != length || start(id) + length > text.length) {
      return false;
    }
    int start = start(id);
    if (length < Long.BYTES || length > 2 * Long.BYTES) {
      return Arrays.equals(text, start, start + length, name, offset, offset + length);
    }
    int last = length - Long.BYTES;
    return word(text, start) == word(name, offset)
        && word(text, start + last) == word(name, offset + last);
  }

  public boolean has(int id) {
    return id < offsets.length && offsets[id] > 0 && offsets[id] < text.length - 1;
  }

  /** The {@link Digest#ofName} of an id that it {@link #has}. */
  public long hashOf(int id) {
    return hashes[id];
  }

  /** Compares the names of two ids, as unsigned bytes. */
  int compare(int one, int other) {
    int first = start(one);
    int second = start(other);
    return Arrays.compareUnsigned(
        text, first, first + length(one), text, second, second + length(other));
  }

  /** The array that {@link #start} points into. */
  public byte[] text() {
    return text;
  }

  public int start(int id) {
    return offsets[id] + (text[offsets[id]] >= 0 ? 1 : 2);
  }

  public int length(int id) {
    int first = text[offsets[id]];
    return first >= 0 ? first : (first & 0x7F) | (text[offsets[id] + 1] & 0x7F) << 7;
  }

  public int size() {
    return size;
  }

  /** Ids are below this. */
  public int capacity() {
    return offsets.length;
  }

  public int textBytes() {
    return textEnd;
  }

  public long memoryBytes() {
    return text.length + 20L * offsets.length;
  }

  /** This table if it has room for such a name under this id, and otherwise a larger copy. */
  public NameTable withRoomFor(int id, int length) {
    int room = text.length - RowLayout.SLACK_BYTES;
    int needed = textEnd + length + 2;
    if (id < offsets.length && needed <= room) {
      return this;
    }
    return copy(
        Math.max(id, offsets.length - 1),
        needed <= room ? room : needed / 2 * 3,
        finds(),
        this::has);
  }

  /** A copy that is {@linkplain #spellingOnly for spelling only}. */
  public NameTable findingNothing() {
    return copy(offsets.length - 1, text.length - RowLayout.SLACK_BYTES, false, this::has);
  }

  /** A copy with only some of the names, under the ids that they have. */
  public NameTable keeping(IntPredicate kept) {
    int lastId = 0;
    int bytes = 0;
    for (int id = 1; id < offsets.length; id++) {
      if (has(id) && kept.test(id)) {
        lastId = id;
        bytes += length(id) + 2;
      }
    }
    return copy(lastId, bytes + bytes / 8, finds(), id -> has(id) && kept.test(id));
  }

  /** Hashes are carried over, not computed, so that a rotted name still fails its check. */
  private NameTable copy(int ids, int textBytes, boolean finds, IntPredicate kept) {
    var copy = new NameTable(ids, textBytes, finds);
    for (int id = 1; id < offsets.length; id++) {
      if (kept.test(id)
          && start(id) + length(id) <= text.length
          && copy.textEnd + length(id) <= textBytes) {
        copy.enter(id, text, start(id), length(id), hashes[id]);
      }
    }
    return copy;
  }

  /** Gives a new name a free id. There must be {@linkplain #withRoomFor room}. */
  public void add(int id, byte[] name, int offset, int length) {
    enter(id, name, offset, length, Digest.ofName(name, offset, length));
  }

  private void enter(int id, byte[] name, int offset, int length, long wholeHash) {
    spell(id, name, offset, length);
    index(id, wholeHash);
  }

  private void index(int id, long wholeHash) {
    hashes[id] = wholeHash;
    if (!finds()) {
      return;
    }
    int hash = (int) wholeHash;
    int position = hash & (slots.length - 1);
    while (slots[position] != 0) {
      position = (position + 1) & (slots.length - 1);
    }
    SLOTS.setRelease(slots, position, (hash & ~MAX_ID) | id);
  }

  /**
   * Spells the next id as the start of the one before and some more bytes, a word at a time. The
   * source needs a word of room past them.
   */
  void spellNext(int same, byte[] rest, int offset, int added) {
    int length = same + added;
    int before = size == 0 ? 0 : start(size);
    int at = textEnd;
    if (length >= 0x80) {
      text[at++] = (byte) (length | 0x80);
    }
    text[at++] = (byte) (length >= 0x80 ? length >>> 7 : length);
    copyWords(text, before, at, same);
    copyWords(rest, offset, at + same, added);
    offsets[++size] = textEnd;
    textEnd = at + length;
  }

  private void copyWords(byte[] from, int offset, int at, int bytes) {
    RowLayout.putWord(text, at, word(from, offset));
    if (bytes > Long.BYTES) {
      System.arraycopy(from, offset, text, at, bytes);
    }
  }

  private void spell(int id, byte[] name, int offset, int length) {
    int at = textEnd;
    if (length >= 0x80) {
      text[at++] = (byte) (length | 0x80);
    }
    text[at++] = (byte) (length >= 0x80 ? length >>> 7 : length);
    System.arraycopy(name, offset, text, at, length);
    offsets[id] = textEnd;
    textEnd = at + length;
    size++;
  }

  /** Whether the id is free, or its name is as it was added and a search for it finds this id. */
  public boolean sound(int id) {
    if (offsets[id] == 0) {
      return hashes[id] == 0;
    }
    return spellsItsHash(id) && find(text, start(id), length(id), (int) hashes[id]) == id;
  }

  /** Whether the id has a name, whose text is as it was added. */
  boolean spellsItsHash(int id) {
    return has(id)
        && start(id) + length(id) <= text.length
        && Digest.ofName(text, start(id), length(id)) == hashes[id];
  }
}
