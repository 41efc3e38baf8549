package io.tidemark.store;

import io.tidemark.core.Groups;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.PackedChunk;
import io.tidemark.core.row.RowHasher;
import io.tidemark.core.row.RowLayout;
import io.tidemark.store.layout.BlockChecksum;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Longs;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A chunk with its rows hashed, and packed for one table. Any thread may {@linkplain Table#prepare
 * prepare} one, which leaves the writer only the copying.
 */
public final class PreparedChunk implements Prepared {
  /** One of the chunk's entries. Offsets point into its packed rows. */
  record Entry(
      RowChunk.Kind kind,
      long keyHash,
      int rowOffset,
      int rowLength,
      int keyOffset,
      int keyLength,
      Totals totals,
      long sum) {
    boolean small() {
      return isSmall(kind, rowLength, totals.rowBytes());
    }

    static boolean isSmall(RowChunk.Kind kind, int rowLength, long rowBytes) {
      return kind == RowChunk.Kind.ROW
          && rowLength <= Buckets.MAX_ROW_BYTES
          && rowBytes <= RowLayout.MAX_BYTES;
    }

    boolean isPaged(byte[] rows) {
      int tags = keyOffset + keyLength;
      // Its size spares most rows a cache miss.
      return totals.rowBytes() > RowLayout.MAX_BYTES && rows[tags] == RowLayout.PAGED;
    }

    boolean hasBytesOf(long image, byte[] rows) {
      return Block.length(image) == rowLength
          && Block.equal(Block.body(image), rows, rowOffset, rowLength);
    }

    long findIn(Shard shard, byte[] rows) {
      return shard.find(keyHash, rows, keyOffset, keyLength);
    }
  }

  /** The entries of one shard, and what their rows amount to. */
  static final class Part {
    final EntryList entries = new EntryList();
    Totals totals = Totals.NONE;
    int smallRows;

    /** If so, the writer need not look for a key that is there twice. */
    boolean hashesDiffer;

    /** Null unless it has been {@linkplain Table#plan planned}. */
    @Nullable ShardPlan plan;
  }

  final int firstShard;
  final int endShard;

  /** The dictionary's era, outside which its ids mean nothing. */
  final long era;

  final Encoder rows;

  /** The edits with canonical rows, for an {@link Editing}. */
  final Encoder edits = new Encoder(0);

  final Longs editHashes = new Longs();

  /** What release 0.1, which hashed rows whole, had in its digests beyond today's. */
  Digest formerExcess = Digest.ZERO;

  private final Groups held;
  private final List<Part> parts = new ArrayList<>();

  PreparedChunk(PackedChunk chunk, Dictionary dictionary, Encoder buffer, Groups held) {
    this.held = held;
    firstShard = chunk.firstShard();
    endShard = chunk.endShard();
    Decoder.require(
        0 <= firstShard && firstShard <= endShard && endShard <= Shards.COUNT,
        "chunk covers no range of shards");
    era = dictionary.era();
    rows = buffer.length(0);
    dictionary.allowFor(forAllShards(chunk.compactBytes()));
    for (int shard = firstShard; shard < endShard; shard++) {
      parts.add(new Part());
    }
    chunk.lookUpIn(dictionary.names());
    var packer = new ImagePacker(dictionary);
    var hasher = new RowHasher();
    while (chunk.next()) {
      add(chunk, dictionary, packer, hasher);
    }
    parts.forEach(part -> part.hashesDiffer = part.entries.hashesDiffer());
    for (var at = new RowChunk(0, 0, edits.array(), edits.length()).cursor(); at.next(); ) {
      Tags.check(edits.array(), at.tagsOffset(), at.tagsLength());
      Tags.check(edits.array(), at.removedOffset(), at.removedLength());
    }
  }

  private void add(PackedChunk at, Dictionary dictionary, ImagePacker packer, RowHasher hasher) {
    long keyHash = at.keyHash();
    int shard = Shards.of(keyHash);
    Decoder.require(shard >= firstShard && shard < endShard, "key outside its chunk's shards");
    if (!held.hasShard(shard)) {
      return;
    }
    if (at.kind() == RowChunk.Kind.EDIT) {
      at.copyEntryTo(edits);
      editHashes.push(keyHash);
      return;
    }
    int start = rows.length();
    int key = start + RowLayout.prefixBytes(at.keyLength());
    Totals totals;
    if (at.kind() != RowChunk.Kind.TOMBSTONE && at.renameRow(packer.idsFor(keyHash), rows)) {
      // Hashed as it will lie in memory, so that the digest vouches for the renaming too.
      int tags = key + at.keyLength();
      Digest sum = hasher.ofTags(rows.array(), tags, rows.length(), dictionary.names());
      int tagsBytes = RowLayout.canonicalBytes(RowLayout.word(rows.array(), tags));
      totals =
          new Totals(sum.asRow(rows.array(), key, at.keyLength()), 1, tags - start + tagsBytes);
    } else {
      totals = packAnew(at, keyHash, packer);
    }
    Part part = part(shard);
    int length = rows.length() - start;
    long sum = BlockChecksum.sumOf(rows.array(), start, length);
    if (shard > firstShard) {
      part.entries.expect(part(shard - 1).entries.size());
    }
    part.entries.add(
        new Entry(at.kind(), keyHash, start, length, key, at.keyLength(), totals, sum));
    part.smallRows += Entry.isSmall(at.kind(), length, totals.rowBytes()) ? 1 : 0;
    part.totals = part.totals.plus(totals);
  }

  private Totals packAnew(PackedChunk at, long keyHash, ImagePacker packer) {
    Encoder row = at.canonicalRow();
    Totals totals =
        at.kind() == RowChunk.Kind.TOMBSTONE
            ? Totals.NONE
            : Totals.ofRow(row.array(), 0, row.length());
    if (at.formerRelease()) {
      Digest whole = Digest.ofBytes(row.array(), 0, row.length());
      formerExcess = formerExcess.plus(whole.minus(totals.digest()));
    }
    packer.pack(keyHash, row.array(), 0, row.length(), null, rows);
    return totals;
  }

  /** Scales a size from this chunk's shards to a table's. */
  long forAllShards(long bytes) {
    return bytes * held.shareOf(Shards.COUNT) / Math.max(1, endShard - firstShard);
  }

  void forgetPlans() {
    parts.forEach(part -> part.plan = null);
  }

  Part part(int shard) {
    return parts.get(shard - firstShard);
  }
}
