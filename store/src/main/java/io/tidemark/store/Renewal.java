package io.tidemark.store;

import io.tidemark.core.codec.MalformedException;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.layout.Index;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Allocator;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.time.Duration;
import java.util.BitSet;

/**
 * Frees the ids of names that no row has any more, a slice at a time, while no version is staged.
 *
 * <p>It walks all the memory that is not free, so it also meets what only a view or a scan can
 * reach, and it is told of each block written meanwhile. If names had been refused for want of
 * room, a second walk then packs the rows that spell names out.
 */
final class Renewal {
  /** Fewer new names than this are not worth a walk. */
  private static final int MIN_NEWS = 1024;

  /** Marking a bucket takes about as long as marking this many tags. */
  private static final int TAGS_TO_A_BUCKET = 32;

  private static final long PURGE_EVERY_NANOS = Duration.ofHours(1).toNanos();

  /** So that purges walk no more than a megabyte a second. */
  private static final long PURGE_NANOS_A_BYTE = 1000;

  private enum Phase {
    IDLE,
    /** For what was retired to be freed, as its names are likely the ones to go. */
    WAITING,
    MARKING,
    REPACKING
  }

  private final Allocator allocator;
  private final Reclaimer reclaimer;
  private final Dictionary dictionary;
  private final TagFinder finder = new TagFinder();
  private final BitSet used = new BitSet();
  private Phase phase = Phase.IDLE;
  private long awaitedStep;
  private long next;
  private long writtenBytes;
  private long learnedBefore;
  private long refusedBefore;
  private int sizeBefore;

  private boolean purgeDue;
  private boolean purging;
  private long nextPurgeNanos = Long.MIN_VALUE;

  Renewal(Allocator allocator, Reclaimer reclaimer, Dictionary dictionary) {
    this.allocator = allocator;
    this.reclaimer = reclaimer;
    this.dictionary = dictionary;
  }

  /** Counts from now on. */
  void restart() {
    writtenBytes = 0;
    learnedBefore = dictionary.learned();
    refusedBefore = dictionary.refused();
    sizeBefore = dictionary.names().size();
  }

  /** Drops the walk under way. A stage's workers hold ids that no memory shows yet. */
  void interrupt() {
    phase = Phase.IDLE;
  }

  /** Has every unused name forgotten within an hour, as it may be an erased row's. */
  void purgeSoon() {
    purgeDue = true;
  }

  /** Is told of each image and page, once it is filled. */
  void onWritten(long block) {
    writtenBytes += Block.HEADER_BYTES + Block.length(block);
    if (phase == Phase.MARKING) {
      mark(block);
    }
  }

  /** The second condition bounds the walks' cost by that of the writes between them. */
  private boolean due() {
    long news = dictionary.learned() - learnedBefore + dictionary.refused() - refusedBefore;
    return news > MIN_NEWS + sizeBefore / 4 && writtenBytes > allocator.usedBytes() / 2;
  }

  /** Returns the budget left. */
  int work(Shard[] served, RowWriter rows, int budget, long nowNanos) {
    if (phase == Phase.IDLE && purgeDue && nowNanos >= nextPurgeNanos) {
      purgeDue = false;
      purging = true;
      nextPurgeNanos =
          nowNanos + Math.min(PURGE_EVERY_NANOS, PURGE_NANOS_A_BYTE * allocator.usedBytes());
    }
    if (phase == Phase.IDLE && (purging || due())) {
      phase = Phase.WAITING;
      awaitedStep = reclaimer.step();
    }
    if (phase == Phase.WAITING && reclaimer.freedThrough(awaitedStep)) {
      phase = Phase.MARKING;
      used.clear();
      next = 0;
    }
    int left = budget;
    while (left > 0 && (phase == Phase.MARKING || phase == Phase.REPACKING)) {
      long block = allocator.takenFrom(next);
      next = block + 1;
      if (block == 0) {
        endWalk();
      } else if (phase == Phase.MARKING) {
        left -= 1 + mark(block) / 128;
      } else {
        left -= repack(block, served, rows);
      }
    }
    return left;
  }

  private void endWalk() {
    boolean repack =
        phase == Phase.MARKING
            && dictionary.keepOnly(used, purging)
            && dictionary.refused() > refusedBefore;
    purging = false;
    phase = repack ? Phase.REPACKING : Phase.IDLE;
    next = 0;
    if (!repack) {
      restart();
    }
  }

  /** A damaged block may go unmarked. Nothing that it says can be trusted anyway. */
  private int mark(long block) {
    int shard = Block.shard(block);
    if (!Block.sound(block, shard)) {
      return 0;
    }
    try {
      if (Block.kind(block) == Block.BUCKETS) {
        int count = Block.length(block) / Long.BYTES;
        Buckets.forEach(Index.of(block, count), shard, slot -> markImage(Slot.address(slot)));
        return TAGS_TO_A_BUCKET * count;
      }
      if (Block.kind(block) == Block.PAGE) {
        return finder.markIds(Pages.tags(block), Block.end(block), used);
      }
      return Block.isImage(block) ? markImage(block) : 0;
    } catch (DivergedException | MalformedException e) {
      return 0;
    }
  }

  private int markImage(long image) {
    return finder.markIds(Block.tags(image), Block.end(image), used);
  }

  private int repack(long block, Shard[] served, RowWriter rows) {
    int shard = Block.shard(block) % served.length;
    if (!allocator.inUse(block)
        || !Block.sound(block, shard)
        || !Block.isImage(block)
        || !TagFinder.spellsNames(Block.tags(block), Block.end(block))) {
      return 1;
    }
    return 1 + rows.repack(served[shard], block) / 256;
  }
}
