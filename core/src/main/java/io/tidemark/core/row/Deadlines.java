package io.tidemark.core.row;

import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Tags' deadlines, in Unix seconds. A tag has expired at every time from its deadline on.
 *
 * <p>In canonical {@link Tags}, a deadline stands between the name and the value's length: the
 * bytes 0x80 and 0, which are no valid length, and then four bytes, the lowest first.
 */
public final class Deadlines {
  /** The deadline of a tag that has none. It is later than any time. */
  public static final long NEVER = Long.MAX_VALUE;

  /** The latest deadline, in February 2106. The earliest is 1. */
  public static final long LATEST = 0xFFFF_FFFFL;

  /** In seconds. */
  public static final long LONGEST_TTL = 50 * 366 * 86_400L;

  public static final int MARK_BYTES = 2;

  /** What a deadline adds to a canonical tag. */
  public static final int BYTES = MARK_BYTES + Integer.BYTES;

  private static final int MARK = 0x80;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private Deadlines() {}

  /** Returns a deadline, or throws {@link IllegalArgumentException} if no tag can have it. */
  public static long check(long deadline) {
    if (deadline < 1) {
      throw new IllegalArgumentException(
          "a deadline of %d is not a positive number of Unix seconds".formatted(deadline));
    }
    if (deadline > LATEST && deadline != NEVER) {
      throw new IllegalArgumentException(
          "a deadline of %d is past the year 2106: give Unix seconds, not milliseconds"
              .formatted(deadline));
    }
    return deadline;
  }

  /** The deadline of a canonical tag, given the word that follows its name. */
  public static long inWord(long word) {
    return (word & 0xFFFF) == MARK ? word >>> 16 & LATEST : NEVER;
  }

  /** Whether a deadline follows the name that ends here. */
  public static boolean markedAt(byte[] tags, int at) {
    return tags[at] == (byte) MARK && tags[at + 1] == 0;
  }

  /** Reads the four bytes. */
  public static long read(byte[] tags, int at) {
    return Integer.toUnsignedLong((int) INTS.get(tags, at));
  }

  /** Writes the mark and the four bytes, and returns their end. */
  static int put(byte[] to, int at, long deadline) {
    to[at] = (byte) MARK;
    to[at + 1] = 0;
    INTS.set(to, at + MARK_BYTES, (int) deadline);
    return at + BYTES;
  }

  /** Appends what stands between a canonical tag's name and its value: nothing, for NEVER. */
  public static Encoder append(Encoder out, long deadline) {
    return deadline == NEVER ? out : out.length(put(out.reserve(BYTES), out.length(), deadline));
  }

  /** The earliest deadline among the canonical tags in this range. */
  public static long earliest(byte[] tags, int from, int end) {
    long earliest = NEVER;
    for (var tag = new TagCursor().reset(tags, from, end - from); tag.next(); ) {
      earliest = Math.min(earliest, tag.deadline());
    }
    return earliest;
  }

  /**
   * Drops, in place, the canonical tags that have expired by a time, and returns the end of the
   * rest. A row that had tags and is left with none is absent.
   */
  public static int sweep(byte[] tags, int from, int end, long time) {
    int kept = from;
    for (var tag = new TagCursor().reset(tags, from, end - from); tag.next(); ) {
      if (tag.deadline() > time) {
        int bytes = tag.valueOffset() + tag.valueLength() - tag.start();
        if (kept != tag.start()) {
          System.arraycopy(tags, tag.start(), tags, kept, bytes);
        }
        kept += bytes;
      }
    }
    return kept;
  }
}
