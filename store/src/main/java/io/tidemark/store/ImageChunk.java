package io.tidemark.store;

import io.tidemark.core.Limits;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Compression;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.NameTable;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.RowUnpacker;
import io.tidemark.store.layout.Buckets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Some shards as they lay in memory, under the ids of the table that wrote them. Loading them
 * hashes only keys, and renames nothing. docs/internals/images.md has the layout, which is a stored
 * format.
 *
 * <p>Its methods throw {@link io.tidemark.core.codec.MalformedException} if the layout is broken.
 * They do not look into rows, whose checksums come along and are tested by whoever reads them.
 */
public final class ImageChunk implements Prepared {
  static final int FORMAT = 3;

  /**
   * One shard, by offsets into the chunk's bytes.
   *
   * @param buckets the size of each, which lie end to end from {@code bucketsAt}
   * @param offsets those of the other rows
   * @param paged which of those are in pages
   * @param smallRows how many of those a bucket could take
   */
  record Part(
      Totals totals,
      int[] buckets,
      int bucketsAt,
      int[] offsets,
      int[] lengths,
      BitSet paged,
      int smallRows,
      int end) {}

  final int firstShard;
  final int endShard;
  final byte[] bytes;
  private final List<Part> parts = new ArrayList<>();

  public ImageChunk(byte[] chunk) {
    var in = new Decoder(chunk).format("an image's chunk", FORMAT);
    firstShard = in.upTo(Shards.COUNT);
    endShard = in.upTo(Shards.COUNT);
    Decoder.require(firstShard <= endShard, "chunk covers no range of shards");
    boolean compressed = in.bool();
    bytes = compressed ? Compression.unpack(in, Limits.CHUNK_BYTES) : chunk;
    if (compressed) {
      Decoder.require(!in.hasMore(), "bytes left over");
      in = new Decoder(bytes);
    }
    for (int shard = firstShard; shard < endShard; shard++) {
      parts.add(readPart(in));
    }
    Decoder.require(!in.hasMore(), "bytes left over");
  }

  private Part readPart(Decoder in) {
    var totals = new Totals(Digest.decode(in), in.upTo(Integer.MAX_VALUE), in.varint());
    var buckets = new int[in.count()];
    long bucketBytes = 0;
    for (int number = 0; number < buckets.length; number++) {
      buckets[number] = in.upTo(BucketPacker.EXTENT_BYTES);
      Decoder.require(buckets[number] >= Long.BYTES, "a bucket is cut off");
      bucketBytes += buckets[number];
    }
    Decoder.require(bucketBytes <= in.remaining(), "the buckets are cut off");
    int bucketsAt = in.skip((int) bucketBytes);
    var offsets = new int[in.count()];
    var lengths = new int[offsets.length];
    var paged = new BitSet();
    int small = 0;
    Decoder rows = in.nested();
    for (int row = 0; row < offsets.length; row++) {
      rows.skip(Long.BYTES);
      int from = rows.offset();
      lengths[row] = rows.count();
      offsets[row] = rows.skip(lengths[row]);
      int tags = RowLayout.tagsOffset(bytes, offsets[row], lengths[row]);
      Decoder.require(
          offsets[row] - from == RowLayout.prefixBytes(lengths[row]), "a length is padded");
      paged.set(row, tags < rows.offset() && bytes[tags] == RowLayout.PAGED);
      small += lengths[row] <= Buckets.MAX_ROW_BYTES ? 1 : 0;
    }
    Decoder.require(!rows.hasMore(), "a shard has rows left over");
    return new Part(totals, buckets, bucketsAt, offsets, lengths, paged, small, in.offset());
  }

  /** That of the row which lies here, outside any bucket. */
  long sealOf(int offset, int length) {
    return RowLayout.word(bytes, offset - RowLayout.prefixBytes(length) - Long.BYTES);
  }

  Part part(int shard) {
    return parts.get(shard - firstShard);
  }

  /** About what a table of so many shards would take, going by these. */
  long bytesFor(long shards) {
    long held = parts.stream().filter(part -> part.totals.rows() > 0).count();
    long own = parts.stream().mapToLong(part -> part.end - part.bucketsAt).sum();
    return own * shards / Math.max(held, parts.size() / 64 + 1);
  }

  /** The same rows with their names spelled out, for a table that has other ids. */
  public RowChunk spell(ImageNames names) {
    var speller = new Speller(bytes, names.table);
    for (Part part : parts) {
      int at = part.bucketsAt;
      for (int size : part.buckets) {
        for (var in = new Decoder(bytes, at + Long.BYTES, size - Long.BYTES); in.hasMore(); ) {
          int length = in.u8();
          speller.add(in.skip(length), length);
        }
        at += size;
      }
      for (int row = 0; row < part.offsets.length; row++) {
        speller.add(part.offsets[row], part.lengths[row]);
      }
    }
    return new RowChunk(firstShard, endShard, speller.entries.array(), speller.entries.length());
  }

  private static final class Speller {
    final Encoder entries = new Encoder();
    private final Encoder row = new Encoder();
    private final Encoder tags = new Encoder();
    private final RowUnpacker unpacker = new RowUnpacker();
    private final NameTable names;

    private final byte[] bytes;

    Speller(byte[] bytes, NameTable names) {
      this.bytes = bytes;
      this.names = names;
    }

    void add(int offset, int length) {
      var in = new Decoder(bytes, offset, length);
      int keyLength = in.upTo(Limits.KEY_BYTES);
      row.length(0).bytes(bytes, in.skip(keyLength), keyLength);
      if (in.hasMore() && bytes[in.offset()] == RowLayout.PAGED) {
        in.u8();
        in.varint();
        while (in.hasMore()) {
          Decoder page = in.nested();
          page.skip(page.count());
          unpack(page);
        }
      } else {
        unpack(in);
      }
      RowChunk.addRow(entries, row.array(), 0, row.length());
    }

    private void unpack(Decoder rest) {
      tags.length(0).raw(bytes, rest.offset(), rest.remaining());
      unpacker.unpackTags(tags.reserve(RowLayout.SLACK_BYTES), 0, tags.length(), names, row, null);
    }
  }
}
