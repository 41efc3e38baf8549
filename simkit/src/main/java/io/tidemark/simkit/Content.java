package io.tidemark.simkit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** A file's bytes, with what it takes to lose any part of the changes since the last sync. */
final class Content {
  /** A changed stretch, which held {@code old} and then zeros. */
  private record Undo(int position, int length, byte[] old) {}

  private final List<Undo> unsynced = new ArrayList<>();
  private byte[] bytes = new byte[0];
  private int size;
  private int syncedSize;
  private long spoiled = -1;

  /**
   * Places whose sync failed. They read as they were written, and the disk holds {@link #beneath}.
   */
  private final BitSet stranded = new BitSet();

  private byte[] beneath = new byte[0];

  int size() {
    return size;
  }

  byte[] read(int position, int length) {
    return Arrays.copyOfRange(bytes, position, position + length);
  }

  void write(int position, byte[] source, int offset, int length) {
    int end = position + length;
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, bytes.length + bytes.length / 2));
    }
    unsynced.add(
        new Undo(position, length, read(position, Math.clamp(size - (long) position, 0, length))));
    System.arraycopy(source, offset, bytes, position, length);
    size = Math.max(size, end);
  }

  void truncate(int newSize) {
    unsynced.add(new Undo(newSize, size - newSize, read(newSize, size - newSize)));
    Arrays.fill(bytes, newSize, size, (byte) 0);
    size = newSize;
  }

  void flip(int position) {
    bytes[Objects.checkIndex(position, size)] ^= (byte) 0xFF;
  }

  void spoil(long position) {
    spoiled = position;
  }

  boolean isDirty() {
    return !unsynced.isEmpty();
  }

  boolean isSpoiled(long position, int length) {
    return spoiled >= position && spoiled < position + length;
  }

  /** As Linux does: what is unsynced stays readable, and no later sync writes it. */
  void failSync() {
    beneath = Arrays.copyOf(beneath, bytes.length);
    for (Undo undo : unsynced) {
      for (int i = 0; i < undo.length; i++) {
        if (!stranded.get(undo.position + i)) {
          stranded.set(undo.position + i);
          beneath[undo.position + i] = i < undo.old.length ? undo.old[i] : 0;
        }
      }
    }
    unsynced.clear();
  }

  void sync() {
    if (!stranded.isEmpty()) {
      unsynced.forEach(undo -> stranded.clear(undo.position, undo.position + undo.length));
    }
    unsynced.clear();
    syncedSize = size;
  }

  /**
   * Loses everything unsynced half of the time, and otherwise keeps, drops or tears each change.
   */
  void losePower(RandomGenerator random) {
    if (!unsynced.isEmpty()) {
      loseUnsynced(random);
    }
    stranded.stream().filter(at -> at < size).forEach(at -> bytes[at] = beneath[at]);
    stranded.clear();
  }

  private void loseUnsynced(RandomGenerator random) {
    boolean loseAll = random.nextBoolean();
    for (Undo undo : unsynced.reversed()) {
      int kept =
          switch (loseAll ? 0 : random.nextInt(3)) {
            case 0 -> 0;
            case 1 -> random.nextInt(undo.length + 1);
            default -> undo.length;
          };
      for (int i = kept; i < undo.length; i++) {
        bytes[undo.position + i] = i < undo.old.length ? undo.old[i] : 0;
      }
    }
    size =
        loseAll
            ? syncedSize
            : random.nextInt(Math.min(size, syncedSize), Math.max(size, syncedSize) + 1);
    Arrays.fill(bytes, size, bytes.length, (byte) 0);
    unsynced.clear();
    syncedSize = size;
  }
}
