package io.tidemark.core.row;

import static io.tidemark.core.row.RowLayout.word;

import java.util.Arrays;

/**
 * Looks a chunk's names up in a dictionary. Each search is a chain of cache misses, so a batch of
 * them takes one link at a time. Each link has a method, which is compiled within the first chunk.
 */
final class NameLookup {
  private static final int BATCH = 64;
  private static final int NAMES_A_LINE = 4;

  private final NameTable list;
  private final NameTable dictionary;
  private final int[] ids;
  private final int[] hashes = new int[BATCH];

  /** Java has no prefetch instruction, and drops loads whose result goes nowhere. */
  private int prefetched;

  private NameLookup(NameTable list, NameTable dictionary, int[] ids) {
    this.list = list;
    this.dictionary = dictionary;
    this.ids = ids;
  }

  /** Fills in each listed name's id in the dictionary, or 0. Element 0 is left alone. */
  static void translate(NameTable list, NameTable dictionary, int[] ids) {
    var lookup = new NameLookup(list, dictionary, ids);
    // One chunk's rows push the dictionary out of the cache, and the next needs most of its lines.
    boolean mostLines = list.size() >= dictionary.size() / NAMES_A_LINE;
    lookup.prefetched = mostLines ? dictionary.prefetchForSearches() : 0;
    for (int first = 1; first <= list.size(); first += BATCH) {
      int end = Math.min(first + BATCH, list.size() + 1);
      lookup.hash(first, end);
      lookup.guess(first, end);
      lookup.fetch(first, end);
      lookup.confirm(first, end);
    }
    lookup.prefetched += mostLines ? dictionary.prefetchForHashing() : 0;
    if (lookup.prefetched == Integer.MIN_VALUE) {
      Thread.onSpinWait(); // This uses the result, in case the object is optimised away.
    }
  }

  private void hash(int first, int end) {
    for (int at = first; at < end; at++) {
      hashes[at - first] = NameTable.hash(list.text, list.start(at), list.length(at));
    }
  }

  private void guess(int first, int end) {
    for (int at = first; at < end; at++) {
      ids[at] = dictionary.guess(hashes[at - first]);
    }
  }

  private void fetch(int first, int end) {
    byte[] text = dictionary.text;
    int sum = 0;
    for (int at = first; at < end; at++) {
      sum += text[Math.min(dictionary.offsets[ids[at]] & Integer.MAX_VALUE, text.length - 1)];
    }
    prefetched += sum;
  }

  private void confirm(int first, int end) {
    for (int at = first; at < end; at++) {
      if (!alike(dictionary.text, dictionary.offsets[ids[at]], list.text, list.offsets[at])) {
        ids[at] = dictionary.find(list.text, list.start(at), list.length(at), hashes[at - first]);
      }
    }
  }

  /** Whether two names are the same, and each is behind a length of one byte. */
  private static boolean alike(byte[] text, int offset, byte[] other, int otherOffset) {
    int bytes = other[otherOffset] + 1;
    if (offset <= 0 || bytes <= 0 || offset > text.length - bytes - Long.BYTES) {
      return false;
    }
    if (bytes < Long.BYTES) {
      long difference = word(text, offset) ^ word(other, otherOffset);
      return (difference & RowLayout.mask(8 * bytes)) == 0;
    }
    int last = bytes - Long.BYTES;
    return last > Long.BYTES
        ? Arrays.equals(text, offset, offset + bytes, other, otherOffset, otherOffset + bytes)
        : word(text, offset) == word(other, otherOffset)
            && word(text, offset + last) == word(other, otherOffset + last);
  }
}
