package io.tidemark.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link Encoder} wrote, never trusting a length further than the bytes at hand. */
public final class Decoder {
  private final byte[] array;
  private final int end;
  private int offset;

  /** One number, which the decoders of its parts share; null if there is no limit. */
  private long @Nullable [] itemsLeft;

  public Decoder(byte[] array) {
    this(array, 0, array.length);
  }

  public Decoder(byte[] array, int offset, int length) {
    this.array = array;
    this.offset = offset;
    this.end = offset + length;
  }

  /** Decodes a value that must fill {@code bytes} exactly. */
  public static <T> T whole(byte[] bytes, Function<Decoder, T> reader) {
    var in = new Decoder(bytes);
    T value = reader.apply(in);
    require(!in.hasMore(), "bytes left over");
    return value;
  }

  /** From here on, refuses more fields and items of lists than this, before it makes any. */
  public Decoder allowing(int items) {
    itemsLeft = new long[] {items};
    return this;
  }

  /** Throws {@link MalformedException} unless the condition holds. */
  public static void require(boolean condition, String problem) {
    if (!condition) {
      throw new MalformedException(problem);
    }
  }

  /** Reads a format's version byte, and refuses any but the known one by name. */
  public Decoder format(String name, int known) {
    int found = u8();
    if (found != known) {
      throw new MalformedException(
          "%s format version %d is unknown: this release reads version %d"
              .formatted(name, found, known));
    }
    return this;
  }

  /** Reads the version byte of a stored format whose older versions are still read. */
  public int format(String name, int oldest, int newest) {
    int found = u8();
    if (found < oldest || found > newest) {
      throw new MalformedException(
          "%s format version %d is unknown: this release reads versions %d to %d"
              .formatted(name, found, oldest, newest));
    }
    return found;
  }

  public int u8() {
    return array[skip(1)] & 0xFF;
  }

  public boolean bool() {
    return u8() != 0;
  }

  public long varint() {
    return offset < end && array[offset] >= 0 ? array[offset++] : longVarint();
  }

  private long longVarint() {
    long value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      int next = u8();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        require(next != 0 || shift == 0, "padded number");
        require(next <= 1 || shift < 63, "overlong number");
        return value;
      }
    }
    throw new MalformedException("overlong number");
  }

  /** A varint from 0 to {@code max}. */
  public int upTo(int max) {
    long value = varint();
    require(value >= 0 && value <= max, "number out of range");
    return (int) value;
  }

  /** A count of things that follow, each at least one byte long. */
  public int count() {
    int count = upTo(Integer.MAX_VALUE);
    require(count <= end - offset, "cut off");
    return count;
  }

  public long signed() {
    long value = varint();
    return value >>> 1 ^ -(value & 1);
  }

  public int i32() {
    return u8() << 24 | u8() << 16 | u8() << 8 | u8();
  }

  public long i64() {
    int start = skip(8);
    long value = 0;
    for (int i = 0; i < 8; i++) {
      value = value << 8 | (array[start + i] & 0xFF);
    }
    return value;
  }

  public byte[] raw(int count) {
    int start = skip(count);
    return Arrays.copyOfRange(array, start, start + count);
  }

  public byte[] bytes() {
    return raw(count());
  }

  public String string() {
    return new String(bytes(), UTF_8);
  }

  public UUID uuid() {
    return new UUID(i64(), i64());
  }

  public <E extends Enum<E>> E constant(E[] values) {
    int ordinal = u8();
    require(ordinal < values.length, "unknown constant");
    return values[ordinal];
  }

  public <T> List<T> list(Function<Decoder, T> reader) {
    var items = new ArrayList<T>();
    int count = count();
    countItems(count);
    for (int left = count; left > 0; left--) {
      items.add(reader.apply(this));
    }
    return Collections.unmodifiableList(items);
  }

  public <T> @Nullable T optional(Function<Decoder, T> reader) {
    return bool() ? reader.apply(this) : null;
  }

  /** Passes over {@code count} bytes and returns the offset of the first. */
  public int skip(int count) {
    require(count >= 0 && count <= end - offset, "cut off");
    offset += count;
    return offset - count;
  }

  /** All that is left. */
  public byte[] rest() {
    return raw(end - offset);
  }

  /** Takes all that is left as a message of numbered fields. */
  public FieldReader fields() {
    return new FieldReader(this);
  }

  /** Passes over bytes behind their length, and gives a decoder of those alone. */
  public Decoder nested() {
    int count = count();
    return part(skip(count), count);
  }

  /** Another decoder of what is left. */
  public Decoder fork() {
    return part(offset, end - offset);
  }

  private Decoder part(int from, int count) {
    var part = new Decoder(array, from, count);
    part.itemsLeft = itemsLeft;
    return part;
  }

  Decoder at(int newOffset) {
    offset = newOffset;
    return this;
  }

  void countItems(int count) {
    if (itemsLeft != null) {
      itemsLeft[0] -= count;
      require(itemsLeft[0] >= 0, "too many items");
    }
  }

  public int remaining() {
    return end - offset;
  }

  /** The array that offsets point into. */
  public byte[] array() {
    return array;
  }

  public int offset() {
    return offset;
  }

  public boolean hasMore() {
    return offset < end;
  }
}
