package io.tidemark.store;

import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.layout.Index;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One chunk on its way into a stage's shards, a few rows at a time. */
final class Filling {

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

  /** The entries of the shard at hand that are in its buckets, or have been copied. */
  private final BitSet packed = new BitSet();

  /** That of the shard at hand, if this is a snapshot's chunk. */
  private @Nullable ShardPlan plan;

  private List<Copying.Reserved> copied = List.of();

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

  /** Each wanted shard's own rows have been copied. It takes each off this list as it links it. */
  void takeOver(List<Copying.Reserved> shards) {
    copied = shards;
  }

  /** Places about {@code budget} rows, and says whether any are left. */
  boolean advance(int budget) {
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
        left -= 1 + staged[number].slots / 256 + packed.cardinality() / 32;
      }
      while ((next = packed.nextClearBit(next)) < part.entries.size()) {
        if (plan != null && next % Lookahead.SHARE == 0) {
          plan.readAhead(next);
        } else if (delta && next % Lookahead.SHARE == 0) {
          prefetch(
              part.entries.subList(next, Math.min(next + Lookahead.SHARE, part.entries.size())));
        }
        PreparedChunk.Entry entry = part.entries.get(next++);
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

  /** Takes the shards that it has yet to finish out of a set. */
  void clearUnplaced(BitSet shards) {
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
      ShardPlan planned = planFor(part);
      plan = planned;
      packed.or(planned.inBuckets);
      if (planned.match != null) {
        staged[number].buckets(served[number].buckets());
      } else if (planned.hasOwnBuckets()) {
        engine.drafting.allOrNone(
            engine::requireRoomToReplay,
            () -> staged[number].buckets(planned.writeBuckets(engine.shards)));
      }
      List<byte[]> lacking = planned.match == null ? List.of() : planned.match.lacking();
      int indexed = part.entries.size() - packed.cardinality() + lacking.size();
      if (!copied.isEmpty()) {
        staged[number].index(copied.removeFirst().index());
        staged[number].slots = planned.ownRows.cardinality();
        staged[number].looseSlots = planned.smallOwnRows;
        packed.or(planned.ownRows);
      } else if (indexed > 0) {
        // Rows that equal the served ones ask for no room, but their index takes some.
        engine.requireRoomToStage(2L * Long.BYTES * indexed);
        engine.shards.rebuild(staged[number], indexed);
      }
      lacking.forEach(this::hide);
    }
    staged[number].count(part.totals);
  }

  private ShardPlan planFor(PreparedChunk.Part part) {
    ShardPlan ready = part.plan;
    return ready != null && ready.holdsFor(served[number])
        ? ready
        : new ShardPlan(prepared, served, number, engine.reclaimer.step() - 1, engine.dictionary);
  }

  private void hide(byte[] key) {
    byte[] row = new Encoder().bytes(key).toBytes();
    engine.requireRoomToStage(row.length);
    long keyHash = Shards.hash(key, 0, key.length);
    engine.shards.link(
        staged[number], 0, engine.shards.newImage(keyHash, 0, false, row, 0, row.length));
  }

  private void replace(PreparedChunk.Part part, PreparedChunk.Entry entry) {
    Decoder.require(entry.kind() == RowChunk.Kind.ROW, "a snapshot holds only rows");
    if (!part.hashesDiffer) {
      long found = entry.findIn(staged[number], bytes);
      boolean hides = Slot.inline(found) && staged[number].buckets() == served[number].buckets();
      Decoder.require(found == 0 || hides, "a key is staged twice");
    }
    long equal = Objects.requireNonNull(plan).equalRow(next - 1, entry, bytes, engine.shards);
    engine.shards.link(staged[number], 0, equal == 0 ? newImage(entry, 0) : equal);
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
