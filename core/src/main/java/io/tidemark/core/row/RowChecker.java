package io.tidemark.core.row;

import static io.tidemark.core.codec.Decoder.require;

import io.tidemark.core.Limits;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Checks and hashes rows from outside in one pass. It takes the very rows that {@link
 * HeldRow#spellChecked} takes, and spells out only unusual ones. Belongs to one thread.
 */
public final class RowChecker {
  /** A name takes at most this many bits for its size, with its length in front. */
  private static final int SIZE_BITS = 11;

  private static final int SIZE_MASK = (1 << SIZE_BITS) - 1;

  /** The order of the names that a table had when this was made. Safe on any thread. */
  public static final class Order {
    private final NameTable names;

    /** For each id, its name's rank above its size; 0 if it has none. */
    private final int[] entries;

    public Order(NameTable names) {
      this.names = names;
      entries = new int[names.capacity()];
      Comparator<Integer> byName = names::compare;
      int rank = 0;
      int before = 0;
      for (int id :
          IntStream.range(1, entries.length).filter(names::has).boxed().sorted(byName).toList()) {
        rank += before == 0 || names.compare(before, id) != 0 ? 1 : 0;
        int length = names.length(id);
        entries[id] =
            length > Limits.TAG_NAME_BYTES
                ? 0
                : rank << SIZE_BITS | (RowLayout.prefixBytes(length) + length);
        before = id;
      }
    }
  }

  private final Order order;
  private final PackedTags tags = new PackedTags();
  private final RowHasher hasher = new RowHasher(tags);
  private final Encoder text = new Encoder(0);
  private final TagList parts = new TagList();

  public RowChecker(Order order) {
    this.order = order;
  }

  /**
   * Returns the row's {@link HeldRow#digest}.
   *
   * @throws MalformedException if it is no row, or would not hash as its text does
   */
  public Digest check(HeldRow row) {
    if (!isPlainlySound(row)) {
      row.spellChecked(text.length(0), parts);
    }
    return row.digest();
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isPlainlySound(HeldRow row) {
    if (row.names != order.names || RowLayout.escapeBytes(RowLayout.word(row.tags, row.from)) > 0) {
      return false;
    }
    Digest sum = hasher.ofTags(row.tags, row.from, row.end, order.names);
    int bytes = nameBytes();
    for (int tag = 0; tag < tags.count; tag++) {
      long value = tags.values[tag];
      int size = PackedTags.isText(value) ? textBytes(value) : TimedNumbers.printedBytes(value);
      if (size == 0) {
        return false;
      }
      bytes += size;
    }
    require(bytes == row.tagsLength(), "a row has the wrong length");
    row.digest = sum.asRow(row.keys, row.key, row.keyLength);
    return true;
  }

  private int nameBytes() {
    int bytes = 0;
    int before = 0;
    boolean ascending = true;
    for (int tag = 0; tag < tags.count; tag++) {
      int entry = order.entries[tags.id(tag)];
      ascending &= entry > before;
      before = entry;
      bytes += entry & SIZE_MASK;
    }
    require(ascending, "tags out of order");
    return bytes;
  }

  /** 0 for text with a deadline. */
  private int textBytes(long value) {
    int length = tags.length(value);
    return tags.hasDeadline(value) ? 0 : RowLayout.prefixBytes(length) + length;
  }
}
