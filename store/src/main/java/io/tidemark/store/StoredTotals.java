package io.tidemark.store;

import static io.tidemark.store.memory.Space.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.store.file.FileLayout;
import io.tidemark.store.layout.BlockChecksum;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.MappedFile;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.BitSet;

/**
 * The served shards' totals in a shared file, for a successor. Each shard has two copies, with
 * their steps. Before a step first alters a shard, it puts its number on the older copy. So a copy
 * of a step that was never published says that the shard has writes to undo. Belongs to the writer.
 */
final class StoredTotals {
  private static final int WORDS = 6;

  private final long start;

  /** Which copy of each shard is the newer. */
  private final BitSet second = new BitSet(Shards.COUNT);

  private final BitSet altered = new BitSet(Shards.COUNT);
  private long published;

  StoredTotals(MappedFile file) {
    start = file.origin + FileLayout.TOTALS;
  }

  private long copy(int shard, boolean isSecond) {
    return start + (2L * shard + (isSecond ? 1 : 0)) * WORDS * Long.BYTES;
  }

  void beforeAltering(int shard) {
    if (!altered.get(shard)) {
      altered.set(shard);
      MEMORY.set(JAVA_LONG, copy(shard, !second.get(shard)), published + 1);
      VarHandle.storeStoreFence();
    }
  }

  /** Writes the totals of the altered shards, for a step that is about to be published. */
  void write(Shard[] shards, long step) {
    for (int number = altered.nextSetBit(0); number >= 0; number = altered.nextSetBit(number + 1)) {
      Shard shard = shards[number];
      long[] words = {
        step, shard.digest().high(), shard.digest().low(), shard.rows, shard.rowBytes, 0
      };
      words[WORDS - 1] = BlockChecksum.ofWords(words, WORDS - 1);
      second.flip(number);
      long at = copy(number, second.get(number));
      for (int word = 0; word < WORDS; word++) {
        MEMORY.set(JAVA_LONG, at + (long) Long.BYTES * word, words[word]);
      }
    }
    altered.clear();
    published = step;
  }

  /**
   * A shard's totals at the last step that was published.
   *
   * @throws io.tidemark.core.codec.MalformedException if they are damaged
   */
  Totals inherit(int shard, long step) {
    published = step;
    long firstStep = Block.word(copy(shard, false));
    long secondStep = Block.word(copy(shard, true));
    second.set(shard, firstStep > step || (secondStep > firstStep && secondStep <= step));
    altered.set(shard, Math.max(firstStep, secondStep) > step);
    var words = new long[WORDS];
    MemorySegment.copy(MEMORY, JAVA_LONG, copy(shard, second.get(shard)), words, 0, WORDS);
    Decoder.require(
        words[WORDS - 1] == BlockChecksum.ofWords(words, WORDS - 1),
        "a shard's totals are damaged");
    return new Totals(new Digest(words[1], words[2]), words[3], words[4]);
  }

  /** Whether a step that is not published has altered the shard. */
  boolean isAltered(int shard) {
    return altered.get(shard);
  }
}
