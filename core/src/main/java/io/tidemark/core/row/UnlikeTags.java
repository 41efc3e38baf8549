package io.tidemark.core.row;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import java.util.Arrays;

/**
 * Spells out only the tags in which two rows may differ, if they are packed under one table of
 * names. Belongs to one thread.
 */
public final class UnlikeTags {
  private final PackedTags first = new PackedTags();
  private final PackedTags second = new PackedTags();
  private final RowUnpacker ofFirst = new RowUnpacker(first);
  private final RowUnpacker ofSecond = new RowUnpacker(second);

  /**
   * Appends each row's canonical tags, less some or all of those that both have just so.
   *
   * @return false, with nothing appended, if the rows must be spelled out whole
   * @throws MalformedException if one of the names that it spells has rotted
   */
  @SuppressWarnings("ReferenceEquality")
  public boolean spell(HeldRow one, Encoder onesTags, HeldRow other, Encoder othersTags) {
    NameTable names = one.names;
    if (names == null || names != other.names || one.mayExpire() || other.mayExpire()) {
      return false;
    }
    onesTags.reserve(ofFirst.open(one.tags, one.from, one.end) + 2 * RowLayout.SLACK_BYTES);
    othersTags.reserve(
        ofSecond.open(other.tags, other.from, other.end) + 2 * RowLayout.SLACK_BYTES);
    for (int i = 0, j = 0; i < first.count || j < second.count; ) {
      int order =
          i == first.count ? 1 : j == second.count ? -1 : order(first.id(i), second.id(j), names);
      if (order == 0 && sameValue(one, first.values[i], other, second.values[j])) {
        i++;
        j++;
        continue;
      }
      if (order <= 0) {
        ofFirst.spellTag(one.tags, i++, names, onesTags);
      }
      if (order >= 0) {
        ofSecond.spellTag(other.tags, j++, names, othersTags);
      }
    }
    return true;
  }

  /** A name without an id is never paired, so it goes first. */
  private static int order(int one, int other, NameTable names) {
    if (one == 0 || other == 0) {
      return one == 0 ? -1 : 1;
    }
    return one == other ? 0 : Arrays.compareUnsigned(name(one, names), name(other, names)) | 1;
  }

  private static byte[] name(int id, NameTable names) {
    return new Decoder(names.text, names.offsets[id], names.text.length - names.offsets[id])
        .bytes();
  }

  private boolean sameValue(HeldRow one, long value, HeldRow other, long otherValue) {
    if (!PackedTags.isText(value) || !PackedTags.isText(otherValue)) {
      return value == otherValue;
    }
    int length = first.length(value);
    if (length != second.length(otherValue)
        || PackedTags.inNibbles(value) != PackedTags.inNibbles(otherValue)) {
      return false;
    }
    int bytes = PackedTags.inNibbles(value) ? (length + 1) / 2 : length;
    int from = first.start(value);
    int otherFrom = second.start(otherValue);
    return Arrays.equals(one.tags, from, from + bytes, other.tags, otherFrom, otherFrom + bytes);
  }
}
