package io.tidemark.store;

import io.tidemark.core.Compression;
import io.tidemark.core.Decoder;
import io.tidemark.core.Digest;
import io.tidemark.core.Encoder;
import io.tidemark.core.Limits;
import io.tidemark.core.NameTable;
import io.tidemark.core.RowChunk;
import io.tidemark.core.RowLayout;
import io.tidemark.core.RowUnpacker;
import io.tidemark.core.Shards;
import java.util.ArrayList;
import java.util.List;

/**
 * Some shards as they lay in memory, under the ids of the table that wrote them. Loading them
 * hashes only keys, and renames nothing. docs/internals/images.md has the layout, which is a stored
 * format.
 *
 * <p>Its methods throw {@link io.tidemark.core.MalformedException} if the layout is broken. They do
 * not look into rows, whose checksums come along and are tested by whoever reads them.
 */
public final class ImageChunk implements Prepared {
  static final int FORMAT = 3;

  /**
   * One shard, by offsets into the chunk's bytes.
   *
   * @param buckets the size of each, which lie end to end from {@code bucketsAt}
   * @param indexed how many rows lie from {@code rowsAt} to {@code end}
   */
  record Part(Totals totals, int[] buckets, int bucketsAt, int indexed, int rowsAt, int end) {}

  final int firstShard;
  final int endShard;
  final byte[] bytes;
  private final List<Part> parts = new ArrayList<>();

  /** It is valid until the buffer is used again. */
  public ImageChunk(byte[] chunk, Encoder buffer) {
    var in = new Decoder(chunk).format("an image's chunk", FORMAT);
    firstShard = in.upTo(Shards.COUNT);
    endShard = in.upTo(Shards.COUNT);
    Decoder.require(firstShard <= endShard, "chunk covers no range of shards");
    boolean compressed = in.bool();
    if (compressed) {
      Compression.unpack(in, Limits.CHUNK_BYTES, buffer);
      Decoder.require(!in.hasMore(), "bytes left over");
      in = new Decoder(buffer.array(), 0, buffer.length());
    }
    bytes = compressed ? buffer.array() : chunk;
    for (int shard = firstShard; shard < endShard; shard++) {
      parts.add(readPart(in));
    }
    Decoder.require(!in.hasMore(), "bytes left over");
  }

  private static Part readPart(Decoder in) {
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
    int indexed = in.count();
    int rowsAt = in.skip(in.count());
    return new Part(totals, buckets, bucketsAt, indexed, rowsAt, in.offset());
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
          speller.add(in, in.u8());
        }
        at += size;
      }
      for (var in = new Decoder(bytes, part.rowsAt, part.end - part.rowsAt); in.hasMore(); ) {
        in.skip(Long.BYTES);
        speller.add(in, in.count());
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

    void add(Decoder rows, int length) {
      var in = new Decoder(bytes, rows.skip(length), length);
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
