package io.tidemark.experiments.mapped;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.core.codec.Encoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** One mapped file: a hash index of 8-byte slots, then rows behind their lengths. */
final class Segment {
  private final Path file;
  private final Arena arena = Arena.ofShared();
  private final MemorySegment memory;
  private final int capacity;

  /** Collects a file's content in a buffer that is reused from one file to the next. */
  static final class Builder {
    private final Encoder rows = new Encoder();
    private long[] slots = new long[1024];
    private int count;

    void add(int hash, MemorySegment from, long offset, int length) {
      if (count == slots.length) {
        slots = Arrays.copyOf(slots, count * 2);
      }
      slots[count++] = (long) hash << 32 | rows.length();
      var to = MemorySegment.ofArray(rows.reserve(Integer.BYTES + length));
      to.set(JAVA_INT_UNALIGNED, rows.length(), length);
      MemorySegment.copy(from, offset, to, rows.length() + (long) Integer.BYTES, length);
      rows.length(rows.length() + Integer.BYTES + length);
    }

    Segment write(Path file) {
      int capacity = count * 5 / 3 + 1;
      var index = ByteBuffer.allocate(capacity * Long.BYTES).order(ByteOrder.nativeOrder());
      for (int i = 0; i < count; i++) {
        int position = home((int) (slots[i] >>> 32), capacity);
        while (index.getLong(position * Long.BYTES) != 0) {
          position = (position + 1) % capacity;
        }
        index.putLong(position * Long.BYTES, slots[i] + index.capacity());
      }
      try (var channel = FileChannel.open(file, CREATE_NEW, READ, WRITE)) {
        for (var part : List.of(index, ByteBuffer.wrap(rows.array(), 0, rows.length()))) {
          while (part.hasRemaining()) {
            channel.write(part);
          }
        }
        count = 0;
        rows.length(0);
        return new Segment(file, channel, capacity);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private Segment(Path file, FileChannel channel, int capacity) throws IOException {
    this.file = file;
    this.capacity = capacity;
    memory = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
    // So that readers do not take the page faults.
    memory.load();
  }

  private static int home(int hash, int capacity) {
    return (int) ((Integer.toUnsignedLong(hash) * capacity) >>> 32);
  }

  /** Where the row with this encoded key starts, or -1. */
  int find(int hash, byte[] prefix, int prefixLength) {
    for (int position = home(hash, capacity);
        ;
        position = position + 1 == capacity ? 0 : position + 1) {
      long slot = memory.getAtIndex(JAVA_LONG, position);
      if (slot == 0) {
        return -1;
      }
      int row = (int) slot + Integer.BYTES;
      if ((int) (slot >>> 32) == hash
          && length(row) >= prefixLength
          && MemorySegment.mismatch(
                  memory,
                  row,
                  (long) row + prefixLength,
                  MemorySegment.ofArray(prefix),
                  0,
                  prefixLength)
              < 0) {
        return row;
      }
    }
  }

  int length(int row) {
    return memory.get(JAVA_INT_UNALIGNED, row - Integer.BYTES);
  }

  void copy(int offset, byte[] into, int length) {
    MemorySegment.copy(memory, JAVA_BYTE, offset, into, 0, length);
  }

  /** Adds all rows but those that start at the given offsets. */
  void copyTo(Builder builder, Set<Integer> except) {
    for (int position = 0; position < capacity; position++) {
      long slot = memory.getAtIndex(JAVA_LONG, position);
      int row = (int) slot + Integer.BYTES;
      if (slot != 0 && !except.contains(row)) {
        builder.add((int) (slot >>> 32), memory, row, length(row));
      }
    }
  }

  long bytes() {
    return memory.byteSize();
  }

  /** Unmaps and deletes the file. A reader still in it gets an {@link IllegalStateException}. */
  void delete() {
    arena.close();
    try {
      Files.delete(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
