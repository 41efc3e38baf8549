package io.tidemark.store.memory;

import java.util.Arrays;

/** A stack of unboxed longs. */
public final class Longs {
  private long[] values = new long[8];
  private int size;

  public void push(long value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, size * 2);
    }
    values[size++] = value;
  }

  public long pop() {
    return values[--size];
  }

  public long get(int index) {
    return values[index];
  }

  public void clear() {
    size = 0;
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }
}
