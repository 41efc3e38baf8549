package io.tidemark.store;

import io.tidemark.core.Shards;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.memory.Allocator;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slab;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The writer's background work: folding away old versions, dropping tombstones, repacking, draining
 * slabs.
 */
final class Upkeep {
  /** An index is rebuilt once one slot in this many is a tombstone. */
  private static final int TOMBSTONE_SHARE = 8;

  private final Engine engine;
  private final Allocator allocator;
  private final Reclaimer reclaimer;
  private final ShardWriter writer;
  private final Deque<Shard> unwanted = new ArrayDeque<>();
  private final SequencedSet<Shard> scrubbed = new LinkedHashSet<>();
  private @Nullable Slab draining;
  private long drainedTo;

  Upkeep(Engine engine) {
    this.engine = engine;
    allocator = engine.allocator;
    reclaimer = engine.reclaimer;
    writer = engine.shards;
  }

  /** Takes a shard that a switch replaced, or that an abandoned stage made. */
  void discardLater(Shard shard) {
    unwanted.add(shard);
  }

  /** However few they are, as a tombstone holds its key, which may have been erased. */
  void dropTombstonesLater(Shard shard) {
    if (hasSpareTombstones(shard)) {
      scrubbed.add(shard);
    }
  }

  private static boolean hasSpareTombstones(Shard shard) {
    return shard.buckets() == Buckets.NONE
        && shard.slots > shard.rows
        && !shard.needsTombstones()
        && !shard.discarded
        && !shard.damaged();
  }

  boolean folding() {
    return !unwanted.isEmpty();
  }

  /** Folds away unwanted shards, and returns the budget left. */
  private int fold(int budget) {
    int left = budget;
    while (left > 0 && !unwanted.isEmpty()) {
      Shard shard = unwanted.remove();
      left -= cost(shard);
      writer.discard(shard);
    }
    return left;
  }

  /** Does the most useful work first, and returns the budget left. */
  int work(Shard[] served, int budget) {
    return drain(served, repack(dropTombstones(served, fold(budget))));
  }

  /** Each waits until all views show the rows that made it due. */
  private int repack(int budget) {
    int left = budget;
    if (!writer.toRepack.isEmpty()) {
      reclaimer.lookAtViews();
    }
    while (left > 0
        && !writer.toRepack.isEmpty()
        && writer.toRepack.element().dueStep <= reclaimer.horizon()) {
      Shard shard = writer.toRepack.remove();
      shard.dueStep = -1;
      if (!shard.discarded && !shard.damaged() && shard.loosenedStep > 0) {
        left -= 1 + (shard.rows + shard.slots) / 8;
        try {
          Repacking.run(engine, shard);
        } catch (TableFullException e) {
          // Its next change or scrub asks again.
        }
      }
    }
    return left;
  }

  private static int cost(Shard shard) {
    return 1 + shard.slots / 4 + Buckets.count(shard.buckets()) / 32;
  }

  private int dropTombstones(Shard[] served, int budget) {
    int left = budget;
    while (left > 0 && !scrubbed.isEmpty()) {
      Shard shard = scrubbed.removeFirst();
      if (hasSpareTombstones(shard)) {
        left -= cost(shard);
        writer.rebuild(shard, 0);
      }
    }
    BitSet untidy = writer.untidy;
    for (int i = untidy.nextSetBit(0); i >= 0 && left > 0; i = untidy.nextSetBit(i + 1)) {
      Shard shard = served[i];
      if (shard.needsTombstones()) {
        continue;
      }
      if (shard.buckets() != Buckets.NONE
          || (shard.slots - shard.rows) * TOMBSTONE_SHARE <= shard.slots) {
        untidy.clear(i);
        shard.piledUpStep = -1;
        continue;
      }
      // Later tombstones are not waited for: under overlapping views one is always in sight.
      if (shard.piledUpStep < 0) {
        shard.piledUpStep = shard.lastTombstoneStep;
      }
      if (shard.piledUpStep <= reclaimer.horizon()) {
        untidy.set(i, shard.lastTombstoneStep > reclaimer.horizon());
        shard.piledUpStep = -1;
        left -= cost(shard);
        writer.rebuild(shard, 0);
      }
    }
    return left;
  }

  private int drain(Shard[] served, int budget) {
    int left = budget;
    while (left > 0) {
      if (draining == null) {
        draining = engine.scansKeepMuch() ? null : allocator.startDraining();
        if (draining == null) {
          break;
        }
        drainedTo = draining.address;
      }
      long block = draining.blockFrom(drainedTo);
      if (block == 0) {
        draining = null;
        allocator.endDraining();
        left--;
        continue;
      }
      drainedTo = block + 1;
      left -= Block.cost(draining.cellBytes);
      int shard = Block.shard(block) % Shards.COUNT;
      if (Block.sound(block, shard)) {
        writer.move(served[shard], block);
      }
    }
    return left;
  }
}
