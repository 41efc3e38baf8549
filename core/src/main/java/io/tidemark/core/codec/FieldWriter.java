package io.tidemark.core.codec;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a message of numbered fields, in the wire format of Protocol Buffers. A field that has its
 * default is left out: 0, false, empty or null. docs/internals/formats.md has the rules for
 * changing a message.
 */
public final class FieldWriter {
  static final int VARINT = 0;
  static final int FIXED64 = 1;
  static final int DELIMITED = 2;
  static final int FIXED32 = 5;

  private final Encoder out;

  /** Where the message that is being written begins. */
  private int start;

  /** Writes a message after what the encoder holds. */
  public FieldWriter(Encoder out) {
    this.out = out;
    this.start = out.length();
  }

  /** The message alone. */
  public static byte[] toBytes(Consumer<FieldWriter> message) {
    var out = new Encoder();
    message.accept(new FieldWriter(out));
    return out.toBytes();
  }

  /** The message behind the byte that names a stored format. */
  public static byte[] toBytes(int format, Consumer<FieldWriter> message) {
    var out = new Encoder().u8(format);
    message.accept(new FieldWriter(out));
    return out.toBytes();
  }

  /** Short for a small number. A negative one takes ten bytes. */
  public FieldWriter uint(int field, long value) {
    return uint(field, value, 0);
  }

  /** The same with another default, which the reader must name too. */
  public FieldWriter uint(int field, long value, long absent) {
    if (value != absent) {
      tag(field, VARINT).varint(value);
    }
    return this;
  }

  /** Tells 0 from null. */
  public FieldWriter optionalUint(int field, @Nullable Long value) {
    return value == null ? this : uint(field, value, ~value);
  }

  /** Eight bytes: for hashes, random numbers and readings of a clock in nanoseconds. */
  public FieldWriter fixed(int field, long value) {
    if (value != 0) {
      tag(field, FIXED64).i64(Long.reverseBytes(value));
    }
    return this;
  }

  public FieldWriter real(int field, double value) {
    return fixed(field, Double.doubleToLongBits(value));
  }

  public FieldWriter bool(int field, boolean value) {
    return uint(field, value ? 1 : 0);
  }

  /** Tells false from null. */
  public FieldWriter optionalBool(int field, @Nullable Boolean value) {
    return value == null ? this : uint(field, value ? 1 : 0, -1);
  }

  /** The constant's ordinal, so constants of an encoded enum are only ever appended. */
  public FieldWriter constant(int field, Enum<?> value) {
    return uint(field, value.ordinal());
  }

  public FieldWriter string(int field, String text) {
    if (!text.isEmpty()) {
      tag(field, DELIMITED).string(text);
    }
    return this;
  }

  /** Tells an empty text from null. */
  public FieldWriter optionalString(int field, @Nullable String text) {
    return text == null ? this : strings(field, List.of(text));
  }

  public FieldWriter bytes(int field, byte[] bytes) {
    return bytes(field, bytes, 0, bytes.length);
  }

  public FieldWriter bytes(int field, byte[] bytes, int offset, int count) {
    if (count > 0) {
      tag(field, DELIMITED).bytes(bytes, offset, count);
    }
    return this;
  }

  /** Tells an empty array from null. */
  public FieldWriter optionalBytes(int field, byte @Nullable [] bytes) {
    if (bytes != null) {
      tag(field, DELIMITED).bytes(bytes);
    }
    return this;
  }

  public FieldWriter uuid(int field, @Nullable UUID id) {
    return value(field, id, (each, to) -> to.uuid(each));
  }

  /** A packed list. */
  public FieldWriter uints(int field, Collection<Long> values) {
    return values.isEmpty() ? this : value(field, values, (all, to) -> all.forEach(to::varint));
  }

  public FieldWriter strings(int field, Collection<String> texts) {
    for (String text : texts) {
      tag(field, DELIMITED).string(text);
    }
    return this;
  }

  /** A message within this one. It is written even if it is empty, as a kind of message must be. */
  public FieldWriter message(int field, Consumer<FieldWriter> message) {
    return message(field, message, Consumer::accept);
  }

  public <T> FieldWriter message(int field, @Nullable T item, BiConsumer<T, FieldWriter> writer) {
    if (item != null) {
      int outer = start;
      start = open(field);
      writer.accept(item, this);
      close(start);
      start = outer;
    }
    return this;
  }

  public <T> FieldWriter messages(int field, Iterable<T> items, BiConsumer<T, FieldWriter> writer) {
    for (T item : items) {
      message(field, item, writer);
    }
    return this;
  }

  /** A message for each entry, with its key as field 1. The writer numbers its fields from 2. */
  public <T> FieldWriter map(int field, Map<String, T> map, BiConsumer<T, FieldWriter> writer) {
    return messages(
        field,
        map.entrySet(),
        (entry, to) -> writer.accept(entry.getValue(), to.string(1, entry.getKey())));
  }

  /** Bytes in a layout of their own, which can never gain a field: an id, a digest or a batch. */
  public <T> FieldWriter value(int field, @Nullable T item, BiConsumer<T, Encoder> encoder) {
    if (item != null) {
      int from = open(field);
      encoder.accept(item, out);
      close(from);
    }
    return this;
  }

  public <T> FieldWriter values(int field, Iterable<T> items, BiConsumer<T, Encoder> encoder) {
    for (T item : items) {
      value(field, item, encoder);
    }
    return this;
  }

  /** Puts back what {@link FieldReader#unknown} kept. It comes after the message's other fields. */
  public void unknown(UnknownFields unknown) {
    if (!unknown.isEmpty()) {
      var known = new Decoder(out.array(), start, out.length() - start).rest();
      out.length(start);
      new FieldReader(new Decoder(known)).copyTo(out, unknown);
    }
  }

  /** Begins a field of this many bytes, which the caller sends after it without copying them. */
  public void header(int field, int length) {
    tag(field, DELIMITED).varint(length);
  }

  private Encoder tag(int field, int type) {
    return out.varint((long) field << 3 | type);
  }

  /** Leaves one byte for the length, which is enough for most, and returns where the rest goes. */
  private int open(int field) {
    return tag(field, DELIMITED).u8(0).length();
  }

  private void close(int from) {
    int length = out.length() - from;
    int more = (31 - Integer.numberOfLeadingZeros(length | 1)) / 7;
    byte[] array = out.reserve(more);
    if (more > 0) {
      System.arraycopy(array, from, array, from + more, length);
      out.length(from + more + length);
    }
    for (int i = 0; i <= more; i++) {
      array[from - 1 + i] = (byte) ((length >>> (7 * i) & 0x7F) | (i < more ? 0x80 : 0));
    }
  }
}
