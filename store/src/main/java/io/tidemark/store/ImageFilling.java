package io.tidemark.store;

import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.row.RowLayout;
import java.util.BitSet;
import java.util.function.IntPredicate;

/** Puts an {@link ImageChunk} into a stage's shards. The writer itself places rows in pages. */
final class ImageFilling extends Copying {
  private final ImageChunk chunk;

  ImageFilling(Engine engine, ImageChunk chunk) {
    super(engine);
    this.chunk = chunk;
  }

  /** Takes memory for these shards. If that throws, it must be {@linkplain #discard discarded}. */
  void reserve(IntPredicate wanted) {
    for (int number = chunk.firstShard; number < chunk.endShard; number++) {
      if (!wanted.test(number)) {
        continue;
      }
      ImageChunk.Part part = chunk.part(number);
      long[] blocks = reserve(number, part.lengths().length, part.lengths().length).blocks();
      for (int row = 0; row < blocks.length; row++) {
        blocks[row] = part.paged().get(row) ? 0 : allocate(part.lengths()[row]);
      }
    }
  }

  /** Rows come in the order of the index, so it is filled from front to back. */
  @Override
  void copy(Reserved shard, int row) {
    ImageChunk.Part part = chunk.part(shard.number());
    int offset = part.offsets()[row];
    int length = part.lengths()[row];
    long keyHash = keyHash(shard.number(), offset, length);
    write(shard, row, keyHash, chunk.bytes, offset, length, chunk.sealOf(offset, length));
  }

  private long keyHash(int shard, int row, int length) {
    int tags = RowLayout.tagsOffset(chunk.bytes, row, length);
    int key = row + (chunk.bytes[row] < 0 ? 2 : 1);
    long hash = Shards.hash(chunk.bytes, key, tags - key);
    Decoder.require(Shards.of(hash) == shard, "key outside its shard");
    return hash;
  }

  @Override
  boolean isOf(Prepared other) {
    return chunk.equals(other);
  }

  @Override
  void link(Shard[] served, Shard[] staged, BitSet replaced) {
    copy();
    while (!shards.isEmpty()) {
      int number = shards.getLast().number();
      Decoder.require(!replaced.get(number), "a shard is staged twice");
      staged[number] = engine.shards.emptyTwin(served[number]);
      replaced.set(number);
      link(shards.removeLast(), staged[number]);
    }
  }

  private void link(Reserved reserved, Shard shard) {
    ImageChunk.Part part = chunk.part(shard.number);
    shard.index(reserved.index());
    shard.slots = reserved.blocks().length - part.paged().cardinality();
    shard.looseSlots = part.smallRows();
    shard.count(part.totals());
    if (part.buckets().length > 0) {
      engine.drafting.allOrNone(
          engine::requireRoomToReplay,
          () ->
              shard.buckets(
                  BucketPacker.copy(
                      engine.shards, shard.number, part.buckets(), chunk.bytes, part.bucketsAt())));
    }
    part.paged().stream()
        .forEach(row -> placePages(shard, part.offsets()[row], part.lengths()[row]));
  }

  private void placePages(Shard shard, int offset, int length) {
    long keyHash = keyHash(shard.number, offset, length);
    engine.requireRoomToStage(length);
    engine.shards.link(
        shard, 0, engine.shards.newImage(keyHash, 0, true, chunk.bytes, offset, length, 0));
  }
}
