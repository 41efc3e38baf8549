package io.tidemark.store;

import io.tidemark.core.Shards;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.layout.Index;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Longs;
import io.tidemark.store.memory.Slot;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Moves the small rows of one shard from its index into new {@link Buckets}, and with that drops
 * its tombstones and the rows that they hid.
 *
 * <p>Only <em>settled</em> images move: those that every valid view shows. Twins that share their
 * buckets go on doing so, and only the images that both have are settled.
 */
final class Repacking {
  private final Engine engine;
  private final Shard shard;
  private final List<Shard> owners;
  private final Longs settled = new Longs();
  private final Longs moved = new Longs();
  private final long horizon;
  private long buckets;

  /** How many images some view may not show. */
  private int recent;

  private Repacking(Engine engine, Shard shard) {
    this.engine = engine;
    this.shard = shard;
    horizon = engine.reclaimer.horizon();
    Shard twin = shard.twin;
    owners =
        twin != null && twin.buckets() == shard.buckets() ? List.of(shard, twin) : List.of(shard);
  }

  /**
   * Repacks a shard.
   *
   * @throws TableFullException if there is no room for that; nothing has then changed
   */
  static void run(Engine engine, Shard shard) {
    var repacking = new Repacking(engine, shard);
    try {
      repacking.collect();
      if (!repacking.patch()) {
        repacking.packAnew();
      }
    } catch (DivergedException | MalformedException e) {
      repacking.owners.forEach(Shard::markDamaged);
    }
  }

  private void collect() {
    new ShardRows(shard.number, shard.index(), Buckets.NONE)
        .forEach(slot -> {
          recent += Block.born(Slot.block(slot)) > horizon ? 1 : 0;
          if (settled(slot, shard)) {
            settled.push(slot);
            if (Buckets.take(slot)) {
              moved.push(slot);
            }
          }
        });
  }

  /** Rewrites only the buckets that change, unless the shard needs another number of them. */
  private boolean patch() {
    if (shard.buckets() == Buckets.NONE) {
      return false;
    }
    var patch = new BucketPatch(shard.buckets(), shard.number, settled.size());
    for (int i = 0; i < settled.size(); i++) {
      patch.replace(settled.get(i), Slot.live(settled.get(i)) && Buckets.take(settled.get(i)));
    }
    if (!patch.fits()) {
      return false;
    }
    replace(() -> patch.write(engine.shards));
    return true;
  }

  private void packAnew() {
    var packer = new BucketPacker(shard.rows);
    var row = new byte[1 << Byte.SIZE];
    Buckets.forEach(
        shard.buckets(),
        shard.number,
        slot -> {
          long keyHash = read(slot, row);
          long newer = Index.find(shard.index(), keyHash, row, 1, row[0]);
          if (newer == 0 || !settled(newer, shard)) {
            packer.add(keyHash, row, 0, Block.length(Slot.address(slot)));
          }
        });
    for (int i = 0; i < moved.size(); i++) {
      if (Slot.live(moved.get(i))) {
        packer.add(read(moved.get(i), row), row, 0, Block.length(Slot.address(moved.get(i))));
      }
    }
    if (packer.sort()) {
      replace(() -> packer.write(engine.shards, shard.number));
    }
  }

  /** Copies a small row, and returns its key's hash. */
  private static long read(long slot, byte[] row) {
    long image = Slot.address(slot);
    Block.read(Block.body(image), row, 0, Block.length(image));
    return Shards.hash(row, 1, row[0]);
  }

  private boolean settled(long slot, Shard owner) {
    return Block.born(Block.image(slot, shard.number)) <= horizon
        && (owners.size() == 1 || ShardWriter.sharedWithTwin(owner, slot));
  }

  private boolean moves(long slot, Shard owner) {
    return settled(slot, owner) && Buckets.take(slot);
  }

  private void replace(LongSupplier newBuckets) {
    // A shard that is changing would otherwise outgrow several indexes before it is due again.
    int room =
        moved.size() > shard.rows / ShardWriter.LOOSE_SHARE
            ? shard.rows / ShardWriter.LOOSE_SHARE
            : 0;
    var indexes = new LinkedHashMap<Shard, Long>();
    engine.drafting.allOrNone(
        engine::requireRoomToTidy,
        () -> {
          buckets = newBuckets.getAsLong();
          for (Shard owner : owners) {
            indexes.put(owner, engine.shards.indexWithout(owner, slot -> moves(slot, owner), room));
          }
        });
    if (buckets != Buckets.NONE) {
      engine.renewal.onWritten(Slot.block(buckets));
    }
    engine.shards.extents.retire(shard);
    // In this order, a reader finds a moved row in one place or in both.
    indexes.forEach((owner, index) -> {
      owner.buckets(buckets);
      engine.shards.replaceIndex(owner, index);
      owner.slots -= moved.size();
      owner.looseSlots = recent;
      owner.loosenedStep = recent == 0 ? 0 : engine.reclaimer.step() - 1;
    });
    engine.shards.repackIfDue(shard);
    while (!moved.isEmpty()) {
      engine.shards.letGo(shard, moved.pop(), false);
    }
  }
}
