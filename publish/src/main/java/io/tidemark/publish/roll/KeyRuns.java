package io.tidemark.publish.roll;

import io.tidemark.publish.log.Logged;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Hands a partition's spilled changes on a few keys at a time, each key's in their order. It
 * gathers them undecoded, so a row is copied once for many megabytes of log, and what is decoded is
 * still in the processor's cache when it is applied. One thread.
 */
final class KeyRuns {
  /** So much is gathered, counting what it notes of each change. */
  static final int GATHERED_BYTES = 8 << 20;

  /** A hot key's changes come in lists of about this size. */
  static final int LIST_BYTES = 1 << 20;

  private static final int CHANGES_A_LIST = 128;

  /** For each change: its position; its time above its key's hash; its segment above its place. */
  private static final int WORDS = 3;

  private final LogRecords.Cursor walking;
  private final LogRecords.Cursor decoding;
  private final LongPredicate wanted;
  private final long[] fences;
  private final Consumer<List<Logged>> reader;
  private final List<byte[]> segments = new ArrayList<>();
  private long[] notes = new long[0];
  private int count;
  private long bytes;
  private int fence;

  /** No change up to one of the ascending {@code fences} comes after one that is past it. */
  KeyRuns(LogRecords records, LongPredicate wanted, long[] fences, Consumer<List<Logged>> reader) {
    walking = records.cursor();
    decoding = records.cursor();
    this.wanted = wanted;
    this.fences = fences;
    this.reader = reader;
  }

  void add(byte[] segment) {
    for (walking.open(segment); walking.next(); ) {
      long hash = walking.keyHash();
      if (wanted.test(hash)) {
        for (; fence < fences.length && fences[fence] < walking.position; fence++) {
          flush();
        }
        note(segment, hash);
      }
    }
    if (bytes >= GATHERED_BYTES) {
      flush();
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void note(byte[] segment, long hash) {
    if (segments.isEmpty() || segments.getLast() != segment) {
      segments.add(segment);
      bytes += segment.length;
    }
    int at = WORDS * count++;
    notes = at < notes.length ? notes : Arrays.copyOf(notes, 2 * at + WORDS * CHANGES_A_LIST);
    notes[at] = walking.position;
    notes[at + 1] = walking.time << Character.SIZE | (char) hash;
    notes[at + 2] = (long) (segments.size() - 1) << Integer.SIZE | walking.rest;
    bytes += WORDS * Long.BYTES;
  }

  /** Hands on all that it has gathered. */
  void flush() {
    int lists = Integer.highestOneBit(Math.clamp(count / CHANGES_A_LIST, 1, 1 << Character.SIZE));
    var ends = new int[lists + 1];
    for (int i = 0; i < count; i++) {
      ends[1 + ((int) notes[WORDS * i + 1] & (lists - 1))]++;
    }
    for (int list = 0; list < lists; list++) {
      ends[list + 1] += ends[list];
    }
    var order = new int[count];
    for (int i = 0; i < count; i++) {
      order[ends[(int) notes[WORDS * i + 1] & (lists - 1)]++] = WORDS * i;
    }
    for (int list = 0, next = 0; list < lists; list++) {
      while (next < ends[list]) {
        next = handOn(order, next, ends[list]);
      }
    }
    segments.clear();
    count = 0;
    bytes = 0;
  }

  /** Returns where it stopped. */
  private int handOn(int[] order, int from, int end) {
    var list = new ArrayList<Logged>(Math.min(end - from, 4 * CHANGES_A_LIST));
    int next = from;
    for (long size = 0; next < end && size < LIST_BYTES; size += decoding.length) {
      int at = order[next++];
      byte[] segment = segments.get((int) (notes[at + 2] >>> Integer.SIZE));
      decoding.reopen(segment, (int) notes[at + 2], notes[at], notes[at + 1] >>> Character.SIZE);
      list.add(decoding.decode());
    }
    reader.accept(list);
    return next;
  }
}
