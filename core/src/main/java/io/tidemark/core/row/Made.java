package io.tidemark.core.row;

import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The Unix second at which an increment was made. It is the value of the increment's tag, which is
 * otherwise empty: four bytes, and one that says whether the leader saw it open a window. The log
 * keeps it only while its own time is held back: see journal/resent-increments.md.
 */
public final class Made {
  private static final int BYTES = Integer.BYTES + 1;
  private static final byte PLAIN = 1;
  private static final byte OPENER = 2;

  private Made() {}

  /** 0 if the change is no increment, or does not say. */
  public static long of(Change change) {
    byte[] tag = change.tags().encoded();
    return kind(change) == 0
        ? 0
        : Integer.toUnsignedLong(ByteBuffer.wrap(tag).getInt(tag.length - BYTES));
  }

  /** The time by which a saved increment finds its counter expired. */
  public static long windowTime(Change increment) {
    return increment.exact() ? Math.max(increment.time(), of(increment)) : increment.time();
  }

  public static boolean isOpener(Change change) {
    return kind(change) == OPENER;
  }

  /** The same increment, made at this time, or with 0 at none. Other changes stay as they are. */
  public static Change at(Change change, long seconds) {
    return with(change, seconds, PLAIN);
  }

  /** The same for an increment that found no counter. */
  public static Change opening(Change increment, long seconds) {
    return with(increment, seconds, OPENER);
  }

  private static Change with(Change change, long seconds, byte kind) {
    if (change.op() != Change.Op.INCREMENT || (seconds == 0 && kind(change) == 0)) {
      return change;
    }
    TagCursor old = change.tags().cursor();
    old.next();
    int length = old.nameOffset() + old.nameLength();
    length += old.deadline() == Deadlines.NEVER ? 0 : Deadlines.BYTES;
    byte[] tag = Arrays.copyOf(old.array(), length + 1 + (seconds == 0 ? 0 : BYTES));
    ByteBuffer value = ByteBuffer.wrap(tag).position(length).put((byte) (tag.length - length - 1));
    if (seconds != 0) {
      value.putInt((int) seconds).put(kind);
    }
    return new Change(
        change.op(),
        change.key(),
        Tags.fromEncoded(tag),
        change.by(),
        change.time(),
        change.ttl(),
        change.exact());
  }

  /** An empty value ends in its length, which is 0. */
  private static byte kind(Change change) {
    byte[] tag = change.tags().encoded();
    return change.op() == Change.Op.INCREMENT
            && tag.length > BYTES
            && tag[tag.length - BYTES - 1] == BYTES
        ? tag[tag.length - 1]
        : 0;
  }
}
