package io.tidemark.store;

import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.NameTable;
import io.tidemark.core.row.RowHasher;
import io.tidemark.core.row.RowLayout;
import io.tidemark.store.layout.BlockChecksum;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Longs;
import io.tidemark.store.memory.Slot;
import java.util.BitSet;

/**
 * Writes shards as an {@link ImageChunk} holds them. It hashes the very bytes that it writes, so
 * the digest that a shard states is that of its rows. It leaves out all that no row needs:
 * tombstones, and rows in buckets that have been replaced, which may be erased ones. Belongs to one
 * thread.
 */
final class ShardImages {
  final Encoder out = new Encoder();
  final BitSet usedIds = new BitSet();

  /** About what the rows would take in a snapshot, before compression. */
  int compactBytes;

  private final NameTable names;
  private final ImageReader reader;
  private final RowHasher hasher = new RowHasher();
  private final TagFinder finder = new TagFinder();
  private final Encoder row = new Encoder();
  private final Encoder indexed = new Encoder();
  private final Longs slots = new Longs();
  private int smallRows;
  private Totals totals = Totals.NONE;

  ShardImages(Dictionary dictionary, NameTable names) {
    this.names = names;
    reader = new ImageReader(dictionary);
  }

  /** Appends a shard, and tells whether its memory was sound and had this digest. */
  boolean add(ShardRows shard, Digest expected) {
    try {
      slots.clear();
      smallRows = 0;
      shard.forEach(this::note);
      // Keys can be made to collide, so that a bucket overflows.
      boolean packed =
          BucketPacker.worthwhile(smallRows, slots.size()) && write(shard.shard(), true);
      return (packed || write(shard.shard(), false)) && totals.digest().equals(expected);
    } catch (DivergedException | MalformedException e) {
      return false;
    }
  }

  private void note(long slot) {
    if (Slot.live(slot)) {
      slots.push(slot);
      smallRows += isSmall(slot) ? 1 : 0;
    }
  }

  private static boolean isSmall(long slot) {
    return Slot.inline(slot) || Buckets.take(slot);
  }

  private boolean write(int shard, boolean withBuckets) {
    var packer = new BucketPacker(withBuckets ? smallRows : 0);
    totals = Totals.NONE;
    indexed.length(0);
    for (int i = 0; i < slots.size(); i++) {
      long keyHash = copy(Slot.address(slots.get(i)));
      if (withBuckets && isSmall(slots.get(i))) {
        packer.add(keyHash, row.array(), 0, row.length());
      } else {
        addIndexed();
      }
    }
    if (!packer.sort()) {
      return false;
    }
    totals.digest().encode(out);
    out.varint(totals.rows()).varint(totals.rowBytes());
    packer.writeTo(out, shard);
    out.varint(slots.size() - (withBuckets ? smallRows : 0))
        .bytes(indexed.array(), 0, indexed.length());
    return true;
  }

  private void addIndexed() {
    long seal = BlockChecksum.sumOf(row.array(), 0, row.length());
    indexed.i64(Long.reverseBytes(seal)).bytes(row.array(), 0, row.length());
  }

  /** Leaves a row in {@code row} as an {@link ImagePacker} would, counts it, and hashes its key. */
  private long copy(long image) {
    long tags = Block.tags(image);
    long end = Block.end(image);
    Decoder.require(tags <= end, "a key is damaged");
    int keyLength = Block.shortLength(Block.body(image));
    int key = RowLayout.prefixBytes(keyLength);
    if (Pages.paged(tags, end)) {
      copyPages(Pages.list(tags), end, Block.appendTo(row.length(0), Block.body(image), tags));
      totals = totals.plus(reader.totals(image, names));
    } else {
      byte[] bytes =
          Block.appendTo(row.length(0), Block.body(image), end).reserve(RowLayout.SLACK_BYTES);
      Digest sum = hasher.ofTags(bytes, key + keyLength, row.length(), names);
      totals =
          totals.plus(
              new Totals(sum.asRow(bytes, key, keyLength), 1, ImageReader.canonicalBytes(image)));
      finder.markIds(tags, end, usedIds);
    }
    compactBytes += row.length() + 1 + RowLayout.prefixBytes(row.length());
    return Shards.hash(row.array(), key, keyLength);
  }

  /** The caller hashes them afterwards, which tests their seals again. */
  private void copyPages(long list, long end, Encoder to) {
    to.u8(RowLayout.PAGED).varint(Pages.canonicalBytes(list));
    for (int number = 0; number < Pages.count(list, end); number++) {
      long page = Pages.page(list, number);
      Block.appendTo(
          to.varint(Block.end(page) - Pages.firstName(page)),
          Pages.firstName(page),
          Block.end(page));
      finder.markIds(Pages.tags(page), Block.end(page), usedIds);
    }
  }
}
