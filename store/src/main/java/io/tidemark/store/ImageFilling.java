package io.tidemark.store;

import io.tidemark.core.Decoder;
import io.tidemark.core.RowLayout;
import io.tidemark.core.Shards;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Copies an {@link ImageChunk} into a stage's shards. */
final class ImageFilling implements Placing {
  /** A row takes about this part of the time that one of a snapshot does. */
  private static final int ROWS_TO_ONE = 2;

  private final Engine engine;
  private final Shard[] served;
  private final Shard[] staged;
  private final BitSet replaced;
  private final ImageChunk chunk;
  private final IntPredicate wanted;
  private int number;

  /** The rows that the shard at hand has yet to get; null before it is begun. */
  private @Nullable Decoder rows;

  ImageFilling(
      Engine engine,
      Shard[] served,
      Shard[] staged,
      BitSet replaced,
      ImageChunk chunk,
      IntPredicate wanted) {
    this.engine = engine;
    this.served = served;
    this.staged = staged;
    this.replaced = replaced;
    this.chunk = chunk;
    this.wanted = wanted;
    number = chunk.firstShard;
  }

  @Override
  public boolean advance(int budget) {
    for (long left = (long) budget * ROWS_TO_ONE; left > 0 && number < chunk.endShard; ) {
      if (!wanted.test(number)) {
        number++;
        continue;
      }
      ImageChunk.Part part = chunk.part(number);
      if (rows == null) {
        begin(part);
        rows = new Decoder(chunk.bytes, part.rowsAt(), part.end() - part.rowsAt());
        left -= 1 + part.buckets().length + part.indexed() / 64;
      }
      Shard shard = staged[number];
      while (left > 0 && shard.slots < part.indexed()) {
        left -= Block.cost(place(shard, rows));
      }
      if (shard.slots == part.indexed()) {
        Decoder.require(!rows.hasMore(), "a shard has rows left over");
        rows = null;
        number++;
      }
    }
    return number < chunk.endShard;
  }

  private void begin(ImageChunk.Part part) {
    Decoder.require(!replaced.get(number), "a shard is staged twice");
    Shard shard = engine.shards.emptyTwin(served[number]);
    staged[number] = shard;
    replaced.set(number);
    shard.count(part.totals());
    if (part.buckets().length > 0) {
      engine.drafting.allOrNone(
          engine::requireRoomToReplay,
          () ->
              shard.buckets(
                  BucketPacker.copy(
                      engine.shards, number, part.buckets(), chunk.bytes, part.bucketsAt())));
    }
    if (part.indexed() > 0) {
      engine.requireRoomToStage(2L * Long.BYTES * part.indexed());
      engine.shards.rebuild(shard, part.indexed());
    }
  }

  /** Rows come in the order of the index, so it is filled from front to back. Returns the size. */
  private int place(Shard shard, Decoder in) {
    byte[] bytes = chunk.bytes;
    long seal = RowLayout.word(bytes, in.skip(Long.BYTES));
    int length = in.count();
    int row = in.skip(length);
    int tags = RowLayout.tagsOffset(bytes, row, length);
    int key = row + (bytes[row] < 0 ? 2 : 1);
    Decoder.require(key <= tags, "a row has no key");
    long keyHash = Shards.hash(bytes, key, tags - key);
    Decoder.require(Shards.of(keyHash) == number, "key outside its shard");
    engine.requireRoomToStage(length);
    engine.shards.link(
        shard, 0, engine.shards.newImage(keyHash, 0, true, bytes, row, length, seal));
    return length;
  }

  @Override
  public void clearUnplaced(BitSet shards) {
    shards.clear(number, chunk.endShard);
  }
}
