package io.tidemark.store;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.RowChunk;
import io.tidemark.core.RowLayout;
import io.tidemark.core.Shards;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Puts a {@link PreparedChunk} into a stage's shards. */
final class Filling implements Placing {

  private final Engine engine;
  private final Shard[] served;
  private final Shard[] staged;
  private final BitSet replaced;
  private final PreparedChunk prepared;
  private final IntPredicate wanted;
  private final byte[] bytes;
  private final boolean delta;

  /** Is told of the rows that are replaced, if the stage has taken a delta or a snapshot before. */
  private final @Nullable Edits earlier;

  private int number;
  private int next;

  /** The entries of the shard at hand that are in its buckets. */
  private final BitSet packed = new BitSet();

  Filling(
      Engine engine,
      Shard[] served,
      Shard[] staged,
      BitSet replaced,
      PreparedChunk prepared,
      IntPredicate wanted,
      boolean delta,
      @Nullable Edits earlier) {
    this.earlier = earlier;
    this.engine = engine;
    this.served = served;
    this.staged = staged;
    this.replaced = replaced;
    this.prepared = prepared;
    this.wanted = wanted;
    this.delta = delta;
    bytes = prepared.rows.array();
    number = prepared.firstShard;
  }

  @Override
  public boolean advance(int budget) {
    if (prepared.era != engine.dictionary.era()) {
      throw new DivergedException("the dictionary has changed since the chunk was prepared");
    }
    int left = budget;
    while (left > 0 && number < prepared.endShard) {
      if (!wanted.test(number)) {
        number++;
        continue;
      }
      PreparedChunk.Part part = prepared.part(number);
      if (next == 0 && !(delta && part.entries.isEmpty())) {
        packed.clear();
        fork(part);
        left -= 1 + staged[number].slots / 256 + packed.cardinality() / 8;
      }
      while (next < part.entries.size()) {
        if (delta && next % Lookahead.SHARE == 0) {
          prefetch(
              part.entries.subList(next, Math.min(next + Lookahead.SHARE, part.entries.size())));
        }
        PreparedChunk.Entry entry = part.entries.get(next++);
        if (packed.get(next - 1)) {
          continue;
        }
        if (delta) {
          overlay(entry);
        } else {
          replace(part, entry);
        }
        left -= Block.cost(entry.rowLength());
        if (left <= 0) {
          return true;
        }
      }
      number++;
      next = 0;
    }
    return number < prepared.endShard;
  }

  @Override
  public void clearUnplaced(BitSet shards) {
    shards.clear(number, prepared.endShard);
  }

  private void prefetch(List<PreparedChunk.Entry> entries) {
    var hashes = new long[entries.size()];
    Arrays.setAll(hashes, i -> entries.get(i).keyHash());
    Prefetch.keys(hashes, staged);
  }

  @SuppressWarnings("ReferenceEquality")
  private void fork(PreparedChunk.Part part) {
    if (earlier != null && staged[number] != served[number]) {
      staged[number].count(part.totals);
      return;
    }
    Decoder.require(staged[number] == served[number], "a shard is staged twice");
    if (delta) {
      // A row that leaves its bucket needs a slot.
      int more = served[number].buckets() == Buckets.NONE ? 0 : part.entries.size();
      engine.requireRoomToStage(Long.BYTES * (Index.capacity(served[number].index()) + 2L * more));
      staged[number] = engine.shards.equalTwin(served[number], more);
    } else {
      staged[number] = engine.shards.emptyTwin(served[number]);
      replaced.set(number);
      BucketMatch match = BucketMatch.of(served[number], part.entries, bytes);
      if (match == null) {
        packSmallRows(part);
      } else {
        staged[number].buckets(served[number].buckets());
        packed.or(match.equal());
      }
      List<byte[]> lacking = match == null ? List.of() : match.lacking();
      int indexed = part.entries.size() - packed.cardinality() + lacking.size();
      // Rows that equal the served ones ask for no room, but their index takes some.
      if (indexed > 0) {
        engine.requireRoomToStage(2L * Long.BYTES * indexed);
        engine.shards.rebuild(staged[number], indexed);
      }
      lacking.forEach(this::hide);
    }
    staged[number].count(part.totals);
  }

  private void hide(byte[] key) {
    byte[] row = new Encoder().bytes(key).toBytes();
    engine.requireRoomToStage(row.length);
    long keyHash = Shards.hash(key, 0, key.length);
    engine.shards.link(
        staged[number], 0, engine.shards.newImage(keyHash, 0, false, row, 0, row.length));
  }

  /** Puts them straight into buckets if they are most of the shard's. */
  private void packSmallRows(PreparedChunk.Part part) {
    if (!BucketPacker.worthwhile(part.smallRows, part.entries.size())) {
      return;
    }
    var packer = new BucketPacker(part.smallRows);
    for (PreparedChunk.Entry entry : part.entries) {
      if (entry.small()) {
        packer.add(entry.keyHash(), bytes, entry.rowOffset(), entry.rowLength());
      }
    }
    if (!packer.sort()) {
      return;
    }
    engine.drafting.allOrNone(
        engine::requireRoomToReplay,
        () -> staged[number].buckets(packer.write(engine.shards, number)));
    for (int i = 0; i < part.entries.size(); i++) {
      packed.set(i, part.entries.get(i).small());
    }
  }

  private void replace(PreparedChunk.Part part, PreparedChunk.Entry entry) {
    Decoder.require(entry.kind() == RowChunk.Kind.ROW, "a snapshot holds only rows");
    if (!part.hashesDiffer) {
      long found = entry.findIn(staged[number], bytes);
      boolean hides = Slot.inline(found) && staged[number].buckets() == served[number].buckets();
      Decoder.require(found == 0 || hides, "a key is staged twice");
    }
    long equal = served[number].slots == 0 ? 0 : equalServedRow(entry);
    engine.shards.link(staged[number], 0, equal == 0 ? newImage(entry, 0) : equal);
  }

  private long equalServedRow(PreparedChunk.Entry entry) {
    try {
      long slot = entry.findIn(served[number], bytes);
      return Slot.live(Slot.indexed(slot))
              && equal(entry, slot)
              && engine.shards.genuine(slot, number)
          ? slot
          : 0;
    } catch (DivergedException | MalformedException e) {
      return 0;
    }
  }

  /** Equal rows have equal bytes, unless they are in pages, were patched or spell out a name. */
  private boolean equal(PreparedChunk.Entry entry, long slot) {
    long image = Slot.address(slot);
    if (entry.hasBytesOf(image, bytes)) {
      return true;
    }
    return (Pages.paged(image)
            || (Block.word(Block.tags(image)) & RowLayout.PATCHED) != 0
            || patched(entry)
            || TagFinder.spellsNames(Block.tags(image), Block.end(image)))
        && ImageReader.canonicalBytes(image) == entry.totals().rowBytes()
        && engine.rows.totalsOf(slot).equals(entry.totals());
  }

  private boolean patched(PreparedChunk.Entry entry) {
    int tags = entry.keyOffset() + entry.keyLength();
    return tags + Long.BYTES <= entry.rowOffset() + entry.rowLength()
        && (RowLayout.word(bytes, tags) & RowLayout.PATCHED) != 0;
  }

  private void overlay(PreparedChunk.Entry entry) {
    Shard shard = staged[number];
    try {
      long previous = entry.findIn(shard, bytes);
      if (!replaced.get(number) && previous != entry.findIn(served[number], bytes)) {
        if (earlier == null) {
          throw new MalformedException("a key is staged twice");
        }
        byte[] key =
            Arrays.copyOfRange(bytes, entry.keyOffset(), entry.keyOffset() + entry.keyLength());
        earlier.note(Edits.Note.REPLACED, key, new byte[0]);
      }
      Totals before = engine.rows.totalsOf(previous);
      engine.shards.link(shard, previous, newImage(entry, previous));
      shard.count(Totals.NONE.minus(before));
    } catch (DivergedException e) {
      shard.markDamaged();
    }
  }

  private long newImage(PreparedChunk.Entry entry, long previous) {
    engine.requireRoomToStage(entry.rowLength());
    return engine.shards.newImage(
        entry.keyHash(),
        previous,
        entry.kind() != RowChunk.Kind.TOMBSTONE,
        bytes,
        entry.rowOffset(),
        entry.rowLength(),
        entry.sum());
  }
}
