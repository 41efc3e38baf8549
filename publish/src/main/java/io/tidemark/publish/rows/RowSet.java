package io.tidemark.publish.rows;

import java.util.AbstractCollection;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Rows by their keys, in the order in which the keys came. A partition of small rows is far larger
 * than the processor's caches, and that is the order in which they lie in memory. One thread.
 */
final class RowSet extends AbstractCollection<EncodedRow> {
  /** So many searches are begun together, so that their cache misses overlap. */
  private static final int GROUP = 32;

  private static final long MARK = -1L << Integer.SIZE;

  /** Null where a row has been removed. */
  private @Nullable EncodedRow[] rows = new EncodedRow[4];

  /** Part of a key's hash, and one more than its index. Probed linearly, and at most half full. */
  private long[] slots = new long[2 * rows.length];

  private int used;
  private int size;

  /** Java has no prefetch instruction, and drops loads whose result goes nowhere. */
  @SuppressWarnings("UnusedVariable")
  private long prefetched;

  private static long mark(EncodedRow key) {
    return (key.hash() * 0x9E3779B97F4A7C15L) & MARK;
  }

  private int home(long mark) {
    return (int) Math.unsignedMultiplyHigh(mark, slots.length);
  }

  private int indexOf(EncodedRow key) {
    long mark = mark(key);
    for (int at = home(mark); slots[at] != 0; at = (at + 1) & (slots.length - 1)) {
      if ((slots[at] & MARK) == mark && key.equals(rows[(int) slots[at] - 1])) {
        return (int) slots[at] - 1;
      }
    }
    return -1;
  }

  @Nullable EncodedRow get(EncodedRow key) {
    int index = indexOf(key);
    return index < 0 ? null : rows[index];
  }

  /** Adds a row, unless its key is there already. */
  @Override
  public boolean add(EncodedRow row) {
    if (indexOf(row) >= 0) {
      return false;
    }
    if (used == rows.length) {
      resize();
    }
    rows[used++] = row;
    size++;
    insert(mark(row) | used);
    return true;
  }

  private void insert(long slot) {
    int at = home(slot & MARK);
    while (slots[at] != 0) {
      at = (at + 1) & (slots.length - 1);
    }
    slots[at] = slot;
  }

  /** Closes the gaps, and leaves room for half as many rows again or more. It touches no row. */
  private void resize() {
    var moved = new int[used + 1];
    @Nullable EncodedRow[] before = rows;
    rows = new EncodedRow[2 * Integer.highestOneBit(size + size / 2 + 2)];
    used = 0;
    for (int i = 0; i < before.length; i++) {
      if (before[i] != null) {
        rows[used++] = before[i];
        moved[i + 1] = used;
      }
    }
    long[] old = slots;
    slots = new long[2 * rows.length];
    for (long slot : old) {
      if (moved[(int) slot] != 0) {
        insert((slot & MARK) | moved[(int) slot]);
      }
    }
  }

  /** Gives a key this row, or with null none. */
  void set(EncodedRow key, @Nullable EncodedRow row) {
    int index = indexOf(key);
    if (index >= 0) {
      rows[index] = row;
      size -= row == null ? 1 : 0;
    } else if (row != null) {
      add(row);
    }
  }

  /** Removes from both sets each key whose two rows pass the test, this set's being the first. */
  void removePairs(RowSet other, BiPredicate<EncodedRow, EncodedRow> test) {
    var likely = new int[GROUP];
    for (int i = 0; i < used; i++) {
      if (i % GROUP == 0) {
        other.prefetch(rows, i, Math.min(used - i, GROUP), likely);
      }
      EncodedRow own = rows[i];
      int index = own == null ? -1 : other.indexOf(own);
      EncodedRow theirs = index < 0 ? null : other.rows[index];
      if (own != null && theirs != null && test.test(own, theirs)) {
        rows[i] = null;
        size--;
        other.rows[index] = null;
        other.size--;
      }
    }
    resize();
    other.resize();
  }

  private void prefetch(@Nullable EncodedRow[] keys, int from, int count, int[] likely) {
    for (int i = 0; i < count; i++) {
      EncodedRow key = keys[from + i];
      likely[i] = key == null ? 0 : Math.max(0, (int) slots[home(mark(key))] - 1);
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      EncodedRow row = rows[likely[i]];
      sum += row == null ? 0 : row.tagsLength();
    }
    prefetched = sum;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Iterator<EncodedRow> iterator() {
    return new Iterator<>() {
      private int next;

      @Override
      public boolean hasNext() {
        while (next < used && rows[next] == null) {
          next++;
        }
        return next < used;
      }

      @Override
      public EncodedRow next() {
        EncodedRow row = hasNext() ? rows[next++] : null;
        if (row == null) {
          throw new NoSuchElementException();
        }
        return row;
      }
    };
  }
}
