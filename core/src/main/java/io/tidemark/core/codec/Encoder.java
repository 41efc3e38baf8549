package io.tidemark.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A growing buffer that writes the primitives of every wire and disk format. */
public final class Encoder {
  private byte[] array;
  private int length;

  public Encoder() {
    this(128);
  }

  public Encoder(int capacity) {
    array = new byte[capacity];
  }

  public Encoder u8(int value) {
    reserve(1);
    array[length++] = (byte) value;
    return this;
  }

  public Encoder bool(boolean value) {
    return u8(value ? 1 : 0);
  }

  /** One to ten bytes, seven bits each: short for small non-negative numbers. */
  public Encoder varint(long value) {
    reserve(10);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      array[length++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    array[length++] = (byte) rest;
    return this;
  }

  /** A varint that is short for a small number of either sign. */
  public Encoder signed(long value) {
    return varint(value << 1 ^ value >> 63);
  }

  /** Four bytes, most significant first. */
  public Encoder i32(int value) {
    return u8(value >>> 24).u8(value >>> 16).u8(value >>> 8).u8(value);
  }

  /** Eight bytes, most significant first. */
  public Encoder i64(long value) {
    reserve(8);
    for (int shift = 56; shift >= 0; shift -= 8) {
      array[length++] = (byte) (value >>> shift);
    }
    return this;
  }

  public Encoder raw(byte[] bytes) {
    return raw(bytes, 0, bytes.length);
  }

  public Encoder raw(byte[] bytes, int offset, int count) {
    System.arraycopy(bytes, offset, reserve(count), length, count);
    length += count;
    return this;
  }

  /** The bytes behind their length. */
  public Encoder bytes(byte[] bytes) {
    return bytes(bytes, 0, bytes.length);
  }

  public Encoder bytes(byte[] bytes, int offset, int count) {
    return varint(count).raw(bytes, offset, count);
  }

  public Encoder string(String text) {
    return bytes(text.getBytes(UTF_8));
  }

  public Encoder uuid(UUID id) {
    return i64(id.getMostSignificantBits()).i64(id.getLeastSignificantBits());
  }

  /** The constant's ordinal, so constants of an encoded enum are only ever appended. */
  public Encoder constant(Enum<?> value) {
    return u8(value.ordinal());
  }

  public <T> Encoder list(Collection<T> items, BiConsumer<T, Encoder> writer) {
    varint(items.size());
    items.forEach(item -> writer.accept(item, this));
    return this;
  }

  public <T> Encoder optional(@Nullable T item, BiConsumer<T, Encoder> writer) {
    bool(item != null);
    if (item != null) {
      writer.accept(item, this);
    }
    return this;
  }

  /** Makes room for {@code count} more bytes and returns the array that now backs the buffer. */
  public byte[] reserve(int count) {
    if (count > array.length - length) {
      array = Arrays.copyOf(array, Math.max(Math.addExact(length, count), array.length * 2));
    }
    return array;
  }

  /** Cuts the content short, or extends it over bytes put straight into the reserved array. */
  public Encoder length(int newLength) {
    length = Objects.checkIndex(newLength, array.length + 1);
    return this;
  }

  public int length() {
    return length;
  }

  /** The heap that these buffers take between them. */
  public static long capacity(Encoder... buffers) {
    long bytes = 0;
    for (Encoder buffer : buffers) {
      bytes += buffer.array.length;
    }
    return bytes;
  }

  /** The backing array, valid up to {@link #length()} until the next write. */
  public byte[] array() {
    return array;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(array, length);
  }
}
