package io.tidemark.store;

import io.tidemark.core.RowChunk;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.row.RowLayout;
import io.tidemark.store.PreparedChunk.Entry;
import io.tidemark.store.layout.Index;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How one shard of a snapshot is to lie in a stage: which rows it shares with the served shard, and
 * its buckets. Working that out takes most of the time of placing, and only reads the table. So any
 * thread may do it while it holds a view, and the writer checks what may have changed since.
 */
final class ShardPlan {
  private static final int SAMPLE_ROWS = 64;

  /** A few rows of this size may hold much of a table, and a sample would miss them. */
  private static final int LARGE_ROW_BYTES = 1 << 10;

  /** The entries that are in the shard's buckets, be those shared or its own. */
  final BitSet inBuckets = new BitSet();

  /**
   * Those that are only to be copied into blocks of their own: no served row was found to equal
   * them, they are not in pages, and their keys are known to differ.
   */
  final BitSet ownRows = new BitSet();

  /** The sizes of those, close together for the writer, and how many a bucket could take. */
  final int[] rowLengths;

  int smallOwnRows;

  /** Null unless it shares the served buckets. */
  final @Nullable BucketMatch match;

  /** The served shard as it was found, at this step or a little later. */
  private final Shard served;

  private final long step;
  private final long servedBuckets;

  /** The sizes of its own buckets, and then those, as {@link BucketPacker#writeTo} gives them. */
  private @Nullable Encoder buckets;

  /** For each entry, the served slot of an equal row or 0; empty if there is none at all. */
  private long[] equalSlots = {};

  /**
   * @param step one that is pinned, or the last that was published if this is the writer
   * @throws MalformedException if the shard has a small row's key twice
   */
  ShardPlan(PreparedChunk chunk, Shard[] shards, int number, long step, Dictionary dictionary) {
    PreparedChunk.Part part = chunk.part(number);
    byte[] rows = chunk.rows.array();
    this.served = shards[number];
    this.step = step;
    servedBuckets = served.buckets();
    match = BucketMatch.of(served, servedBuckets, part.entries, rows);
    if (match != null) {
      inBuckets.or(match.equal());
    } else if (BucketPacker.worthwhile(part.smallRows, part.entries.size())) {
      packSmallRows(part, rows);
    }
    if (served.index() != Index.EMPTY) {
      findEqualRows(part.entries, rows, shards, dictionary);
    }
    rowLengths = new int[part.hashesDiffer ? part.entries.size() : 0];
    for (int i = inBuckets.nextClearBit(0);
        i < rowLengths.length;
        i = inBuckets.nextClearBit(i + 1)) {
      Entry entry = part.entries.get(i);
      boolean shared = i < equalSlots.length && equalSlots[i] != 0;
      if (entry.kind() == RowChunk.Kind.ROW && !shared && !entry.isPaged(rows)) {
        ownRows.set(i);
        rowLengths[i] = entry.rowLength();
        smallOwnRows += entry.small() ? 1 : 0;
      }
    }
  }

  private void packSmallRows(PreparedChunk.Part part, byte[] rows) {
    var packer = new BucketPacker(part.smallRows);
    BitSet small = part.entries.addSmallTo(packer, rows);
    if (packer.sort()) {
      buckets = new Encoder();
      packer.writeTo(buckets, served.number);
      inBuckets.or(small);
    }
  }

  /**
   * Each search costs several cache misses, and in a rewrite all are in vain. So if a sample finds
   * no equal row, only large ones are still looked for. That leaves on average at most 0.6% of the
   * rows unshared that could have been.
   */
  private void findEqualRows(
      EntryList entries, byte[] rows, Shard[] shards, Dictionary dictionary) {
    int[] indexed = IntStream.range(0, entries.size()).filter(i -> !inBuckets.get(i)).toArray();
    var sample = new int[Math.min(SAMPLE_ROWS, indexed.length)];
    Arrays.setAll(sample, i -> indexed[(int) ((long) i * indexed.length / sample.length)]);
    findEqualRows(sample, entries, rows, shards, dictionary);
    boolean any = equalSlots.length > 0;
    var rest = new int[indexed.length - sample.length];
    int count = 0;
    for (int i = 0, sampled = 0; i < indexed.length; i++) {
      if (sampled < sample.length && indexed[i] == sample[sampled]) {
        sampled++;
      } else if (any || entries.rowLength(indexed[i]) >= LARGE_ROW_BYTES) {
        rest[count++] = indexed[i];
      }
    }
    findEqualRows(Arrays.copyOf(rest, count), entries, rows, shards, dictionary);
  }

  private void findEqualRows(
      int[] which, List<Entry> entries, byte[] rows, Shard[] shards, Dictionary dictionary) {
    var reader = new ImageReader(dictionary);
    for (int first = 0; first < which.length; first += Lookahead.SHARE) {
      int[] share =
          Arrays.copyOfRange(which, first, Math.min(first + Lookahead.SHARE, which.length));
      var hashes = new long[share.length];
      Arrays.setAll(hashes, i -> entries.get(share[i]).keyHash());
      Prefetch.keys(hashes, shards);
      for (int i : share) {
        long slot = equalSlot(entries.get(i), rows, reader, dictionary);
        if (slot != 0) {
          equalSlots = equalSlots.length > 0 ? equalSlots : new long[entries.size()];
          equalSlots[i] = slot;
        }
      }
    }
  }

  /** Equal rows have equal bytes, unless they are in pages, were patched or spell out a name. */
  private long equalSlot(Entry entry, byte[] rows, ImageReader reader, Dictionary dictionary) {
    try {
      long slot =
          Index.find(served.index(), entry.keyHash(), rows, entry.keyOffset(), entry.keyLength());
      if (!Slot.live(slot)) {
        return 0;
      }
      long image = Slot.address(slot);
      boolean equal =
          entry.hasBytesOf(image, rows)
              || (mayLieOtherwise(image, entry, rows)
                  && ImageReader.canonicalBytes(image) == entry.totals().rowBytes()
                  && reader.totals(image, dictionary.names()).equals(entry.totals()));
      return equal ? slot : 0;
    } catch (DivergedException | MalformedException e) {
      return 0;
    }
  }

  private static boolean mayLieOtherwise(long image, Entry entry, byte[] rows) {
    int tags = entry.keyOffset() + entry.keyLength();
    return Pages.paged(image)
        || (Block.word(Block.tags(image)) & RowLayout.PATCHED) != 0
        || (tags + Long.BYTES <= entry.rowOffset() + entry.rowLength()
            && (RowLayout.word(rows, tags) & RowLayout.PATCHED) != 0)
        || TagFinder.spellsNames(Block.tags(image), Block.end(image));
  }

  /**
   * For the writer: whether it is of this shard, and any buckets that it shares are still those.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean holdsFor(Shard shard) {
    return shard == served
        && (match == null
            || (shard.buckets() == servedBuckets
                && !shard.refusesReads()
                && Block.born(Slot.block(servedBuckets)) <= step));
  }

  boolean hasOwnBuckets() {
    return buckets != null;
  }

  /** Copies those into memory, within {@link Drafting#allOrNone}. */
  long writeBuckets(ShardWriter blocks) {
    Encoder own = Objects.requireNonNull(buckets);
    var in = new Decoder(own.array(), 0, own.length());
    var sizes = new int[in.count()];
    Arrays.setAll(sizes, _ -> in.upTo(BucketPacker.EXTENT_BYTES));
    return BucketPacker.copy(blocks, served.number, sizes, own.array(), in.offset());
  }

  /** Loads what {@link #equalRow} will read for the next few entries, all at once. */
  void readAhead(int first) {
    long read = 0;
    for (int i = first; i < Math.min(first + Lookahead.SHARE, equalSlots.length); i++) {
      read +=
          Block.near(Slot.block(equalSlots[i]), 0)
              + Block.near(Slot.block(equalSlots[i]), Block.HEADER_BYTES);
    }
    Block.keep(read);
  }

  /**
   * For the writer: the served slot that an entry can share, or 0. The row must not have been
   * written since the plan's step, as its cell may have been freed and used again.
   */
  long equalRow(int number, Entry entry, byte[] rows, ShardWriter blocks) {
    long slot = number < equalSlots.length ? equalSlots[number] : 0;
    return slot != 0
            && Index.holds(served.index(), slot)
            && blocks.genuine(slot, served.number)
            && Block.born(Slot.block(slot)) <= step
            && Block.isImageOf(Slot.block(slot), rows, entry.keyOffset(), entry.keyLength())
        ? slot
        : 0;
  }
}
