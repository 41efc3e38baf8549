package io.tidemark.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Part {@code index}, from 0, of a table that is cut into {@code count} by the hashes of its keys.
 *
 * {@snippet :
 * Host host = hosts.get(Slice.holding(userId, hosts.size()).index());
 * }
 */
public record Slice(int index, int count) implements Comparable<Slice> {
  public static final Slice WHOLE = new Slice(0, 1);

  private static final Pattern TEXT = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})");
  private static final Comparator<Slice> ORDER =
      Comparator.comparingInt(Slice::count).thenComparingInt(Slice::index);

  /** Throws {@link IllegalArgumentException} for one that is out of range. */
  public Slice {
    if (count < 1 || count > Groups.COUNT) {
      throw new IllegalArgumentException(
          "a table can be cut into 1 to %d slices, not %d".formatted(Groups.COUNT, count));
    } else if (index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "the slice %d/%d is out of range: they run from 0/%d to %d/%d"
              .formatted(index, count, count, count - 1, count));
    }
  }

  /** From {@code I/N}. Throws {@link IllegalArgumentException} for anything else. */
  public static Slice parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("a slice is written I/N, such as 0/4");
    }
    return new Slice(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
  }

  /**
   * The one of {@code count} slices that has the key: {@code (xxh3_64(key) >> 58) * count / 64}.
   */
  public static Slice holding(byte[] key, int count) {
    return new Slice(Shards.groupOf(Shards.of(key)) * count / Groups.COUNT, count);
  }

  /** The same, for the key's UTF-8 bytes. */
  public static Slice holding(String key, int count) {
    return holding(key.getBytes(UTF_8), count);
  }

  public boolean holds(byte[] key) {
    return equals(holding(key, count));
  }

  public boolean isWhole() {
    return count == 1;
  }

  public Groups groups() {
    return Groups.range(firstGroup(index), firstGroup(index + 1));
  }

  private int firstGroup(int slice) {
    return Math.ceilDiv(slice * Groups.COUNT, count);
  }

  public void write(FieldWriter out) {
    out.uint(1, index).uint(2, count - 1L);
  }

  public static Slice read(FieldReader in) {
    int last = in.upTo(2, Groups.COUNT - 1);
    return new Slice(in.upTo(1, last), last + 1);
  }

  @Override
  public int compareTo(Slice other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }
}
