package io.tidemark.formats.table;

import io.tidemark.core.codec.Encoder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The text of a column's dictionary.
 *
 * @param places for each entry, its offset in the text above its length
 * @param sorted whether an entry with a greater offset has greater text
 */
record ParquetDictionary(byte[] text, long[] places, boolean sorted) {
  static final ParquetDictionary NONE = new ParquetDictionary(new byte[0], new long[0], false);

  static long place(int offset, int length) {
    return (long) offset << Integer.SIZE | length;
  }

  int offset(int entry) {
    return (int) (places[entry] >>> Integer.SIZE);
  }

  int length(int entry) {
    return (int) places[entry];
  }

  /** The same entries laid out in order, so that a row's names can be sorted by their offsets. */
  ParquetDictionary inOrder() {
    var laidOut = new Encoder(text.length);
    var moved = new long[places.length];
    int before = -1;
    for (int entry : IntStream.range(0, places.length).boxed().sorted(this::compare).toList()) {
      if (before >= 0 && compare(before, entry) == 0) {
        moved[entry] = moved[before];
      } else {
        moved[entry] = place(laidOut.length(), length(entry));
        laidOut.raw(text, offset(entry), length(entry));
      }
      before = entry;
    }
    return new ParquetDictionary(laidOut.array(), moved, true);
  }

  private int compare(int one, int other) {
    return Arrays.compareUnsigned(
        text,
        offset(one),
        offset(one) + length(one),
        text,
        offset(other),
        offset(other) + length(other));
  }
}
