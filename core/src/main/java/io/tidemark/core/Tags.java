package io.tidemark.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.codec.Utf8;
import io.tidemark.core.row.Deadlines;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Names and values in their canonical encoding: each name and then its value behind its length,
 * sorted by name as unsigned bytes, with no name twice. A tag may have a {@linkplain Deadlines
 * deadline}. Equal tags have equal bytes.
 */
public final class Tags {
  public static final Tags EMPTY = new Tags(new byte[0]);

  private final byte[] encoded;

  private Tags(byte[] encoded) {
    this.encoded = encoded;
  }

  /** Tags whose names and values are the UTF-8 bytes of the map's. */
  public static Tags of(Map<String, String> tags) {
    var builder = new Builder();
    tags.forEach((name, value) -> builder.put(Utf8.bytes(name), Utf8.bytes(value)));
    return builder.build();
  }

  /** Wraps bytes after checking that they are canonical. */
  public static Tags fromEncoded(byte[] encoded) {
    check(encoded, 0, encoded.length);
    return new Tags(encoded);
  }

  /** Throws {@link MalformedException} unless the range holds canonical tags. */
  public static void check(byte[] array, int offset, int length) {
    var cursor = new TagCursor().reset(array, offset, length);
    int previous = -1;
    int previousLength = 0;
    while (cursor.next()) {

      Decoder.require(
          previous < 0 || cursor.compareName(array, previous, previousLength) > 0,
          "tags out of order");
      Decoder.require(cursor.nameLength() <= Limits.TAG_NAME_BYTES, "tag name too long");
      previous = cursor.nameOffset();
      previousLength = cursor.nameLength();
    }
  }

  /** The canonical bytes. Callers must not write to them. */
  public byte[] encoded() {
    return encoded;
  }

  public TagCursor cursor() {
    return new TagCursor().reset(encoded, 0, encoded.length);
  }

  /** Names and values as UTF-8 text, in order. */
  public Map<String, String> toMap() {
    var map = new LinkedHashMap<String, String>();
    for (var tag = cursor(); tag.next(); ) {
      map.put(new String(tag.name(), UTF_8), new String(tag.value(), UTF_8));
    }
    return map;
  }

  public boolean hasDeadlines() {
    return Deadlines.earliest(encoded, 0, encoded.length) != Deadlines.NEVER;
  }

  /** The Unix second from which each tag is gone, for the tags that have a deadline. */
  public Map<String, Long> deadlines() {
    var map = new LinkedHashMap<String, Long>();
    for (var tag = cursor(); tag.next(); ) {
      if (tag.deadline() != Deadlines.NEVER) {
        map.put(new String(tag.name(), UTF_8), tag.deadline());
      }
    }
    return map;
  }

  /**
   * The same names and values, all gone from this Unix second on.
   *
   * @throws IllegalArgumentException if it is not positive, or past the year 2106
   */
  public Tags withDeadline(long deadline) {
    Deadlines.check(deadline);
    var out = new Encoder();
    for (var tag = cursor(); tag.next(); ) {
      out.bytes(encoded, tag.nameOffset(), tag.nameLength());
      Deadlines.append(out, deadline).bytes(encoded, tag.valueOffset(), tag.valueLength());
    }
    return new Tags(out.toBytes());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Tags tags && Arrays.equals(encoded, tags.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }

  /** Gives only the size, as row contents must stay out of logs. */
  @Override
  public String toString() {
    return "Tags[" + encoded.length + " bytes]";
  }

  /** Collects tags in any order. A later value for a name replaces an earlier one. */
  public static final class Builder {
    private final TreeMap<byte[], byte[]> tags = new TreeMap<>(Arrays::compareUnsigned);
    private final TreeMap<byte[], Long> deadlines = new TreeMap<>(Arrays::compareUnsigned);

    /**
     * Adds a tag.
     *
     * @throws IllegalArgumentException if the name is past its limit
     */
    public Builder put(byte[] name, byte[] value) {
      Limits.check("a tag name", name.length, Limits.TAG_NAME_BYTES);
      tags.put(name, value);
      deadlines.remove(name);
      return this;
    }

    /**
     * Adds a tag that is gone from this Unix second on, or {@link Deadlines#NEVER}.
     *
     * @throws IllegalArgumentException also if the deadline is not positive, or past the year 2106
     */
    public Builder put(byte[] name, byte[] value, long deadline) {
      Deadlines.check(deadline);
      put(name, value);
      deadlines.put(name, deadline);
      return this;
    }

    public Tags build() {
      var out = new Encoder();
      tags.forEach((name, value) ->
          Deadlines.append(out.bytes(name), deadlines.getOrDefault(name, Deadlines.NEVER))
              .bytes(value));
      return new Tags(out.toBytes());
    }
  }
}
