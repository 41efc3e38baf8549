package io.tidemark.core;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.TimedNumbers;
import java.util.Arrays;

/** Walks encoded {@link Tags} in place. Reusable, so that a walk makes no garbage. */
public final class TagCursor {
  private byte[] array = Tags.EMPTY.encoded();
  private int limit;
  private int start;
  private int nameOffset;
  private int nameLength;
  private int valueOffset;
  private int end;
  private long deadline = Deadlines.NEVER;

  /** Moves to just before the first tag in the range. */
  public TagCursor reset(byte[] tags, int offset, int length) {
    array = tags;
    start = offset;
    end = offset;
    limit = offset + length;
    return this;
  }

  /** Moves to the next tag, or returns false past the last. */
  public boolean next() {
    start = end;
    if (end == limit) {
      return false;
    }
    nameLength = length();
    nameOffset = end;
    end += nameLength;
    deadline =
        limit - end > Deadlines.BYTES && Deadlines.markedAt(array, end)
            ? readDeadline()
            : Deadlines.NEVER;
    int valueLength = length();
    valueOffset = end;
    end += valueLength;
    return true;
  }

  private long readDeadline() {
    long read = Deadlines.read(array, end + Deadlines.MARK_BYTES);
    Decoder.require(read != 0, "a deadline of 0");
    end += Deadlines.BYTES;
    return read;
  }

  /** Nearly every length is one byte. */
  private int length() {
    int first = end < limit ? array[end] : -1;
    if (first < 0 || first >= limit - end) {
      return longLength();
    }
    end++;
    return first;
  }

  private int longLength() {
    int value = 0;
    for (int shift = 0; shift < 31 && end < limit; shift += 7) {
      byte next = array[end++];
      value |= (next & 0x7F) << shift;
      if (next >= 0) {
        if (value < 0 || value > limit - end || (next == 0 && shift > 0)) {
          break;
        }
        return value;
      }
    }
    throw new MalformedException("bad length in tags");
  }

  /** Compares this tag's name with the other's, as unsigned bytes. */
  public int compareName(TagCursor other) {
    return compareName(other.array, other.nameOffset, other.nameLength);
  }

  public int compareName(byte[] name, int offset, int length) {
    // Names differ within a few bytes, sooner than Arrays.compareUnsigned has checked its ranges.
    byte[] own = array;
    int from = nameOffset;
    int common = Math.min(nameLength, length);
    int i = 0;
    for (; i + Long.BYTES <= common; i += Long.BYTES) {
      long differences = RowLayout.word(own, from + i) ^ RowLayout.word(name, offset + i);
      if (differences != 0) {
        i += Long.numberOfTrailingZeros(differences) >>> 3;
        break;
      }
    }
    for (; i < common; i++) {
      int order = (own[from + i] & 0xFF) - (name[offset + i] & 0xFF);
      if (order != 0) {
        return order;
      }
    }
    return nameLength - length;
  }

  /** Whether both the values and the deadlines are equal. */
  public boolean sameValue(TagCursor other) {
    return deadline == other.deadline
        && Arrays.equals(array, valueOffset, end, other.array, other.valueOffset, other.end);
  }

  /** Appends this tag, encoded. */
  public void copyTo(Encoder out) {
    out.raw(array, start, end - start);
  }

  public byte[] array() {
    return array;
  }

  /** Where this tag's encoding starts; past the last tag, the end of the range. */
  public int start() {
    return start;
  }

  public int nameOffset() {
    return nameOffset;
  }

  public int nameLength() {
    return nameLength;
  }

  public int valueOffset() {
    return valueOffset;
  }

  public int valueLength() {
    return end - valueOffset;
  }

  /** The Unix second from which the tag is gone, or {@link Deadlines#NEVER}. */
  public long deadline() {
    return deadline;
  }

  /** The value and deadline as {@link TimedNumbers#parse} gives them. */
  public long number() {
    return TimedNumbers.parse(array, valueOffset, valueLength(), deadline);
  }

  public byte[] name() {
    return Arrays.copyOfRange(array, nameOffset, nameOffset + nameLength);
  }

  public byte[] value() {
    return Arrays.copyOfRange(array, valueOffset, end);
  }
}
