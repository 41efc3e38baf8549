package io.tidemark.origin.ledger;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Rope;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A fingerprint and packed positions for each of a writer's latest writes, by its number. They lie
 * in pages that a snapshot shares, so that the next write copies one page and not them all.
 */
final class WriteRing {
  private static final int WRITE_BYTES = 2 * Long.BYTES;
  private static final int PAGE_WRITES = 128;
  private static final byte[] EMPTY = {};

  private final int kept;
  private final byte[][] pages;

  /** The pages that a snapshot has, which must not change. */
  private final BitSet shared = new BitSet();

  WriteRing(int kept) {
    this.kept = kept;
    this.pages = new byte[Math.ceilDiv(kept, PAGE_WRITES)][];
    Arrays.fill(pages, EMPTY);
  }

  long fingerprint(long seq) {
    return ByteBuffer.wrap(pages[page(seq)]).getLong(offset(seq));
  }

  long positions(long seq) {
    return ByteBuffer.wrap(pages[page(seq)]).getLong(offset(seq) + Long.BYTES);
  }

  void put(long seq, long fingerprint, long positions) {
    int page = page(seq);
    int end = offset(seq) + WRITE_BYTES;
    if (shared.get(page) || end > pages[page].length) {
      int bytes = Math.max(pages[page].length, Math.min(2 * end, bytesOn(page, kept)));
      pages[page] = Arrays.copyOf(pages[page], bytes);
      shared.clear(page);
    }
    ByteBuffer.wrap(pages[page]).position(offset(seq)).putLong(fingerprint).putLong(positions);
  }

  void encode(Rope.Builder rope, long lastSeq) {
    for (int page = 0; page < pages.length; page++) {
      rope.share(pages[page], bytesOn(page, lastSeq));
    }
    shared.set(0, pages.length);
  }

  void decode(Decoder in, long lastSeq) {
    Arrays.setAll(pages, page -> in.raw(bytesOn(page, lastSeq)));
  }

  /** How much of a page is in use once a writer has come to this number. */
  private int bytesOn(int page, long lastSeq) {
    return WRITE_BYTES
        * Math.clamp(Math.min(lastSeq, kept) - (long) page * PAGE_WRITES, 0, PAGE_WRITES);
  }

  private int page(long seq) {
    return slot(seq) / PAGE_WRITES;
  }

  private int offset(long seq) {
    return WRITE_BYTES * (slot(seq) % PAGE_WRITES);
  }

  private int slot(long seq) {
    return (int) ((seq - 1) % kept);
  }
}
