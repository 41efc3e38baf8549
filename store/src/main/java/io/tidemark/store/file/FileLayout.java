package io.tidemark.store.file;

import static io.tidemark.store.memory.Space.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidemark.core.Shards;
import io.tidemark.store.FileState;
import io.tidemark.store.layout.BlockChecksum;
import java.lang.invoke.VarHandle;

/**
 * Where things are in the first megabyte of a shared table's file. Slabs follow it.
 *
 * <p>Readers in other languages depend on all of this: see docs/internals/shared-file.md.
 */
public final class FileLayout {
  // Checked words. Those that change at different times have cache lines of their own.
  public static final int STEP = 128;
  public static final int SIZE = 136;
  public static final int SUPERSEDED = 144;
  public static final int DROPS = 152;
  public static final int LOG = 160;
  public static final int HIGHEST = 168;
  public static final int FLOOR = 192;
  public static final int NAMES = 256;
  public static final int NAMES_ERA = 264;
  public static final int NAMES_STAMP = 272;
  public static final int LOG_FRESH = 320;
  public static final int DRAINING_UNTIL = 328;

  public static final int DIRECTORY_COUNT = 8;
  public static final int SLABS = 1 << 20;

  /** What {@link #load} gives for a word that fails its check. It is above every step. */
  public static final long DAMAGED = Long.MAX_VALUE;

  private static final int STATES = 4096;
  private static final int STATE_COUNT = 64;
  private static final int DIRECTORIES = 64 << 10;
  private static final int ENTRY_BYTES = 2 * Long.BYTES;
  public static final int TOTALS = DIRECTORIES + DIRECTORY_COUNT * Shards.COUNT * ENTRY_BYTES;

  private static final long SALT = 0x5A5A5A5A5A5A5A5AL;
  private static final int VALUE_BITS = 44;
  private static final VarHandle WORDS = JAVA_LONG.varHandle();

  private FileLayout() {}

  public static long state(long step) {
    return STATES + (step & (STATE_COUNT - 1)) * FileState.BYTES;
  }

  /** Where a directory names a shard's index. Its buckets are in the next word. */
  public static long entry(int directory, int shard) {
    return DIRECTORIES + ((long) directory * Shards.COUNT + shard) * ENTRY_BYTES;
  }

  /** Stores a word so that any damage, and zeros too, turn it into one that looks random. */
  public static void store(long address, long value) {
    WORDS.setRelease(MEMORY, address, fold((value ^ SALT) * BlockChecksum.MULTIPLIER));
  }

  /** Undoes {@link #store}. */
  public static long loadUnchecked(long address) {
    return (fold((long) WORDS.getAcquire(MEMORY, address)) * BlockChecksum.INVERSE) ^ SALT;
  }

  /** The same for a number, whose top bits are zero; or {@link #DAMAGED}. */
  public static long load(long address) {
    long value = loadUnchecked(address);
    return value >>> VALUE_BITS == 0 ? value : DAMAGED;
  }

  private static long fold(long word) {
    return word ^ word >>> 32;
  }
}
