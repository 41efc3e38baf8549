package io.tidemark.store;

import static io.tidemark.store.Space.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidemark.core.Shards;
import java.lang.invoke.VarHandle;

/**
 * Where things are in the first megabyte of a shared table's file. Slabs follow it.
 *
 * <p>Readers in other languages depend on all of this: see docs/internals/shared-file.md.
 */
final class FileLayout {
  // Checked words. Those that change at different times have cache lines of their own.
  static final int STEP = 128;
  static final int SIZE = 136;
  static final int SUPERSEDED = 144;
  static final int DROPS = 152;
  static final int LOG = 160;
  static final int HIGHEST = 168;
  static final int FLOOR = 192;
  static final int NAMES = 256;
  static final int NAMES_ERA = 264;
  static final int NAMES_STAMP = 272;
  static final int LOG_FRESH = 320;

  static final int DIRECTORY_COUNT = 8;
  static final int SLABS = 1 << 20;

  /** What {@link #load} gives for a word that fails its check. It is above every step. */
  static final long DAMAGED = Long.MAX_VALUE;

  private static final int STATES = 4096;
  private static final int STATE_COUNT = 64;
  private static final int DIRECTORIES = 64 << 10;
  private static final int ENTRY_BYTES = 2 * Long.BYTES;
  static final int TOTALS = DIRECTORIES + DIRECTORY_COUNT * Shards.COUNT * ENTRY_BYTES;

  private static final long SALT = 0x5A5A5A5A5A5A5A5AL;
  private static final int VALUE_BITS = 44;
  private static final VarHandle WORDS = JAVA_LONG.varHandle();

  private FileLayout() {}

  static long state(long step) {
    return STATES + (step & (STATE_COUNT - 1)) * FileState.BYTES;
  }

  /** Where a directory names a shard's index. Its buckets are in the next word. */
  static long entry(int directory, int shard) {
    return DIRECTORIES + ((long) directory * Shards.COUNT + shard) * ENTRY_BYTES;
  }

  /** Stores a word so that any damage, and zeros too, turn it into one that looks random. */
  static void store(long address, long value) {
    WORDS.setRelease(MEMORY, address, fold((value ^ SALT) * Seal.MULTIPLIER));
  }

  /** Undoes {@link #store}. */
  static long loadUnchecked(long address) {
    return (fold((long) WORDS.getAcquire(MEMORY, address)) * Seal.INVERSE) ^ SALT;
  }

  /** The same for a number, whose top bits are zero; or {@link #DAMAGED}. */
  static long load(long address) {
    long value = loadUnchecked(address);
    return value >>> VALUE_BITS == 0 ? value : DAMAGED;
  }

  private static long fold(long word) {
    return word ^ word >>> 32;
  }
}
