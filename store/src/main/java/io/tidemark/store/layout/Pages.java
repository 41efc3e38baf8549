package io.tidemark.store.layout;

import static io.tidemark.store.memory.Space.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.RowLayout;
import io.tidemark.store.TagFinder;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.MappedFile;
import io.tidemark.store.memory.Slot;
import io.tidemark.store.memory.Space;
import java.lang.invoke.VarHandle;

/**
 * The layout of a row whose tags are too many to pack as one: a list of pages, in name order.
 *
 * <p>After the key and the form, from the next whole word, its image holds the canonical size of
 * the tags and then each page's distance from that first word, plus one if it may hold a deadline.
 * Each of these words carries a check. A page is a block of its own: the key's hash, the page's
 * first name behind its length, then its tags as in any row.
 *
 * <p>A page belongs to one newest image, and to the older ones that passed it on. Methods throw
 * {@link io.tidemark.core.codec.MalformedException} on damage.
 */
public final class Pages {
  private static final int VALUE_BITS = 42;
  private static final VarHandle WORDS = JAVA_LONG.varHandle();

  private Pages() {}

  /** Whether an image's tags, which lie in this range, are in pages. */
  public static boolean paged(long tags, long end) {
    return tags < end && Block.u8(tags) == RowLayout.PAGED;
  }

  public static boolean paged(long image) {
    return paged(Block.tags(image), Block.end(image));
  }

  /** Where the list starts, given where the form is. */
  public static long list(long tags) {
    return (tags + Long.BYTES) & -Long.BYTES;
  }

  public static int count(long list, long end) {
    return (int) ((end - list) / Long.BYTES) - 1;
  }

  public static int canonicalBytes(long list) {
    return (int) read(list);
  }

  public static long entry(long list, int number) {
    return list + Long.BYTES * (1L + number);
  }

  /** A page that may be read. */
  public static long page(long list, int number) {
    long page = address(list, number);
    if (!sound(page) || !BlockChecksum.holds(page, Slot.ROW)) {
      // It may have moved to a part of a shared file that this process has yet to map.
      MappedFile.catchUpAround(list);
      Decoder.require(sound(page) && BlockChecksum.holds(page, Slot.ROW), "a page has rotted");
    }
    return page;
  }

  /** A page whose body has not been checked. */
  public static long block(long list, int number) {
    long page = address(list, number);
    Decoder.require(sound(page), "a page is damaged");
    return page;
  }

  /** A page of which nothing has been checked. */
  public static long address(long list, int number) {
    return (list + read(entry(list, number))) & (Space.BYTES - Long.BYTES);
  }

  private static boolean sound(long page) {
    return Block.sound(page, Block.shard(page)) && Block.kind(page) == Block.PAGE;
  }

  /** Whether a page may hold a deadline. */
  public static boolean timed(long list, int number) {
    return (read(entry(list, number)) & 1) != 0;
  }

  /** Points an entry at a copy of its page. */
  public static void repoint(long entry, long page, long copy) {
    WORDS.setRelease(MEMORY, entry, shifted(Block.word(entry), copy - page));
  }

  /** Adds to the distances in a list that no reader has yet. */
  public static void shift(long list, long end, long bytes) {
    for (long at = entry(list, 0); at < end; at += Long.BYTES) {
      MEMORY.set(JAVA_LONG, at, shifted(Block.word(at), bytes));
    }
  }

  /** Appends some of a list's entries, as {@link #addEntry} would. */
  public static void carry(long list, int from, int to, Encoder entries) {
    byte[] out = entries.reserve(Long.BYTES * (to - from));
    int at = entries.length();
    for (int number = from; number < to; number++, at += Long.BYTES) {
      RowLayout.putWord(out, at, shifted(Block.word(entry(list, number)), list));
    }
    entries.length(at);
  }

  /** An entry that fails its check still does. */
  private static long shifted(long word, long bytes) {
    long value = word & RowLayout.mask(VALUE_BITS);
    return checked((value + bytes) & RowLayout.mask(VALUE_BITS)) ^ checked(value) ^ word;
  }

  /** The address of the image's entry for this page, or 0. */
  public static long entryOf(long image, long page) {
    if (paged(image)) {
      long list = list(Block.tags(image));
      for (long at = entry(list, 0); at < Block.end(image); at += Long.BYTES) {
        if (shifted(Block.word(at), list) == checked(page | (Block.word(at) & 1))) {
          return at;
        }
      }
    }
    return 0;
  }

  /** Appends an entry with the page's own address, which its list must then {@link #shift}. */
  public static void addEntry(Encoder entries, long page) {
    boolean timed = TagFinder.timed(tags(page), Block.end(page));
    entries.i64(Long.reverseBytes(checked(timed ? page | 1 : page)));
  }

  private static long checked(long value) {
    return ((value + 1) * 0x9E3779B97F4A7C15L & -(1L << VALUE_BITS)) | value;
  }

  private static long read(long address) {
    long word = (long) WORDS.getAcquire(MEMORY, address);
    long value = word & RowLayout.mask(VALUE_BITS);
    Decoder.require(checked(value) == word, "a list of pages is damaged");
    return value;
  }

  public static void write(long address, long value) {
    WORDS.setRelease(MEMORY, address, checked(value));
  }

  public static long keyHash(long page) {
    return Block.word(Block.body(page));
  }

  /** Where the length of the page's first name is. */
  public static long firstName(long page) {
    return Block.body(page) + Long.BYTES;
  }

  public static long tags(long page) {
    return Block.skipShort(firstName(page));
  }

  /** Compares the page's first name with another, as unsigned bytes. */
  public static int compareFirst(long page, byte[] name, int offset, int length) {
    int own = Block.shortLength(firstName(page));
    long at = firstName(page) + RowLayout.prefixBytes(own);
    for (int i = 0; i < Math.min(own, length); i++) {
      int order = Block.u8(at + i) - (name[offset + i] & 0xFF);
      if (order != 0) {
        return order;
      }
    }
    return own - length;
  }

  /** The number of the last page that starts at or before the name, or else 0. */
  public static int find(long list, long end, byte[] name, int offset, int length) {
    int low = 0;
    for (int high = count(list, end) - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (compareFirst(page(list, middle), name, offset, length) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
