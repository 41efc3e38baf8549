package io.tidemark.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Limits;
import io.tidemark.core.codec.Encoder;
import io.tidemark.formats.RowBuilder;
import java.util.Arrays;

/**
 * Some rows, as places in pages and dictionaries. Nothing is copied until a row is built, which
 * threads do side by side. One thread.
 */
final class ParquetBatch {
  /** Few enough that the pages are still in the cache when the rows are built. */
  private static final int FULL_BYTES = 128 << 10;

  /** Stands for a name among the {@link #deadlines}. */
  static final byte[] EVERY_TAG = {};

  private static final byte[] REMOVAL = Long.toString(RowBuilder.REMOVAL).getBytes(UTF_8);

  /** Places of text. The arrays must not change while they are held. */
  final class Cells {
    private byte[][] arrays = new byte[1024][];
    private int[] offsets = new int[1024];
    private int[] lengths = new int[1024];
    private int size;

    void add(byte[] array, int offset, int length) {
      reserve(1);
      arrays[size] = array;
      offsets[size] = offset;
      lengths[size++] = length;
      rowBytes += length + 1;
    }

    void addAll(byte[] array, int[] someOffsets, int[] someLengths, int from, int count) {
      reserve(count);
      Arrays.fill(arrays, size, size + count, array);
      System.arraycopy(someOffsets, from, offsets, size, count);
      System.arraycopy(someLengths, from, lengths, size, count);
      size += count;
      long sum = count;
      for (int i = from; i < from + count; i++) {
        sum += someLengths[i];
      }
      rowBytes += sum;
    }

    private void reserve(int count) {
      if (size + count > arrays.length) {
        // A few bytes of a file can repeat a tag without end. The exact limit is checked later.
        Limits.check("a row", rowBytes - Limits.KEY_BYTES - 1, Limits.OVERFULL_ROW_BYTES);
        arrays = Arrays.copyOf(arrays, 2 * (size + count));
        offsets = Arrays.copyOf(offsets, arrays.length);
        lengths = Arrays.copyOf(lengths, arrays.length);
      }
    }

    /** Starts these cells' cache misses together. */
    private int touch(int first, int count) {
      int sum = 0;
      for (int cell = first; cell < first + count; cell++) {
        sum += lengths[cell] == 0 ? 0 : arrays[cell][offsets[cell]];
      }
      return sum;
    }

    private void addTo(RowBuilder tags, int cell) {
      tags.add(arrays[cell], offsets[cell], lengths[cell]);
    }

    private byte[] copy(int cell) {
      return Arrays.copyOfRange(arrays[cell], offsets[cell], offsets[cell] + lengths[cell]);
    }

    private void clear() {
      Arrays.fill(arrays, 0, size, null);
      size = 0;
    }
  }

  final Cells keys = new Cells();
  final Cells names = new Cells();
  final Cells values = new Cells();

  /** A name and then its deadline, again and again. */
  final Cells deadlines = new Cells();

  /** Holds the names and values that are put together from several cells. */
  final Encoder joined = new Encoder(0);

  private int[] deadlineStarts = new int[16];

  private ParquetDictionary dictionary = ParquetDictionary.NONE;
  private int[] rowStarts = new int[16];
  private int[] order = {};
  private int rows;
  private long bytes;
  private long rowBytes;

  /** Java has no prefetch instruction, and drops loads whose result goes nowhere. */
  @SuppressWarnings("UnusedVariable")
  private int prefetched;

  void clear() {
    keys.clear();
    names.clear();
    values.clear();
    deadlines.clear();
    joined.length(0);
    rows = 0;
    bytes = 0;
  }

  boolean isFull() {
    return bytes >= FULL_BYTES;
  }

  int rows() {
    return rows;
  }

  /** Says which dictionary the names may be from. */
  void namesFrom(ParquetDictionary source) {
    dictionary = source;
  }

  /** Adds what {@link RowBuilder#remove} would. */
  void addRemoval(byte[] array, int offset, int length) {
    names.add(array, offset, length);
    values.add(ParquetTags.NO_VALUE, 0, 0);
    deadlines.add(array, offset, length);
    deadlines.add(REMOVAL, 0, REMOVAL.length);
  }

  void endRow() {
    if (++rows == rowStarts.length) {
      rowStarts = Arrays.copyOf(rowStarts, 2 * rows);
      deadlineStarts = Arrays.copyOf(deadlineStarts, 2 * rows);
    }
    rowStarts[rows] = names.size;
    deadlineStarts[rows] = deadlines.size;
    bytes += rowBytes;
    rowBytes = 0;
  }

  /** Puts a row's tags into the builder, and returns its key. */
  @SuppressWarnings("ReferenceEquality")
  byte[] build(int row, RowBuilder tags) {
    int first = rowStarts[row];
    int count = rowStarts[row + 1] - first;
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
    prefetched = names.touch(first, count) + values.touch(first, count);
    boolean sorted = sortByOffset(first, count, bits);
    tags.clear().allowRepeatedIds();
    for (int i = 0; i < count; i++) {
      int cell = first + (sorted ? order[i] & ((1 << bits) - 1) : i);
      names.addTo(tags, cell);
      values.addTo(tags, cell);
    }
    if (sorted) {
      tags.cameInOrder();
    }
    for (int cell = deadlineStarts[row]; cell < deadlineStarts[row + 1]; cell += 2) {
      long deadline = DeadlineColumns.parse(deadlines.copy(cell + 1));
      if (deadlines.arrays[cell] == EVERY_TAG) {
        tags.expireAll(deadline);
      } else {
        tags.expire(deadlines.copy(cell), deadline);
      }
    }
    return keys.copy(row);
  }

  /** Orders a row's tags, each below its name's offset; false unless that tells all names apart. */
  @SuppressWarnings("ReferenceEquality") // Offsets compare only within one array.
  private boolean sortByOffset(int first, int count, int bits) {
    if (!dictionary.sorted() || (long) dictionary.text().length << bits > Integer.MAX_VALUE) {
      return false;
    } else if (order.length < count) {
      order = new int[2 * count];
    }
    boolean told = true;
    for (int i = 0; i < count; i++) {
      told &= names.arrays[first + i] == dictionary.text();
      order[i] = names.offsets[first + i] << bits | i;
    }
    Arrays.sort(order, 0, told ? count : 0);
    for (int i = 1; i < count; i++) {
      told &= (order[i - 1] ^ order[i]) >>> bits != 0;
    }
    return told;
  }
}
