package io.tidemark.store;

import io.tidemark.core.Digest;
import io.tidemark.core.RowChunk;
import io.tidemark.store.PreparedChunk.Entry;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;

/**
 * A prepared chunk's entries, kept as words. As objects, the small rows of the chunks under way
 * would be half a million for each collection to copy, with the stream stopped meanwhile.
 */
final class EntryList extends AbstractList<Entry> {
  private static final RowChunk.Kind[] KINDS = RowChunk.Kind.values();
  private static final int WORDS = 7;

  private long[] words = {};
  private int size;

  @Override
  @SuppressWarnings("EnumOrdinal") // It is never stored.
  public boolean add(Entry entry) {
    int at = WORDS * size++;
    if (at == words.length) {
      words = Arrays.copyOf(words, 2 * WORDS * size);
    }
    words[at] = pair(entry.kind().ordinal(), (int) entry.totals().rowBytes());
    words[at + 1] = entry.keyHash();
    words[at + 2] = pair(entry.rowOffset(), entry.rowLength());
    words[at + 3] = pair(entry.keyOffset(), entry.keyLength());
    words[at + 4] = entry.totals().digest().high();
    words[at + 5] = entry.totals().digest().low();
    words[at + 6] = entry.sum();
    return true;
  }

  /** True only if no two entries have one key's hash. */
  boolean hashesDiffer() {
    var seen = new long[4 * Integer.highestOneBit(size)];
    int probes = 8 * size;
    for (int entry = 0; entry < size; entry++) {
      long hash = words[WORDS * entry + 1] | Long.MIN_VALUE;
      int at = (int) hash & (seen.length - 1);
      for (; seen[at] != 0; at = (at + 1) & (seen.length - 1)) {
        if (seen[at] == hash || --probes == 0) {
          return false;
        }
      }
      seen[at] = hash;
    }
    return true;
  }

  private static long pair(int high, int low) {
    return (long) high << Integer.SIZE | low;
  }

  private int high(int at) {
    return (int) (words[at] >>> Integer.SIZE);
  }

  @Override
  public Entry get(int index) {
    int at = WORDS * Objects.checkIndex(index, size);
    RowChunk.Kind kind = KINDS[high(at)];
    var digest = new Digest(words[at + 4], words[at + 5]);
    return new Entry(
        kind,
        words[at + 1],
        high(at + 2),
        (int) words[at + 2],
        high(at + 3),
        (int) words[at + 3],
        new Totals(digest, kind == RowChunk.Kind.TOMBSTONE ? 0 : 1, (int) words[at]),
        words[at + 6]);
  }

  @Override
  public int size() {
    return size;
  }
}
