package io.tidemark.store;

import io.tidemark.core.Limits;
import io.tidemark.core.codec.Compression;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.NameTable;
import io.tidemark.core.row.UnpackedChunk;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Reads a scan out as an image: {@link ImageChunk}s, and then their names. Safe on any thread. */
public final class ImageWriter {
  /** A chunk is compressed if so much of its start shrinks by a quarter. */
  private static final int SAMPLE_BYTES = 16 << 10;

  private record Packed(int firstShard, int endShard, int length, byte[] pack)
      implements UnpackedChunk {
    @Override
    public Manifest.Chunk describe(byte[] packed) {
      return new Manifest.Chunk(ChunkId.of(packed), packed.length, length, firstShard, endShard);
    }
  }

  private final LocalScan scan;

  /** Later ones may have given the ids of shards that were passed to other names. */
  private final NameTable names;

  private final BitSet usedIds = new BitSet();

  /** For a scan of this process's table, of which nothing has been read yet. */
  public ImageWriter(Scan scan) {
    this.scan = (LocalScan) scan;
    names = this.scan.names();
  }

  /** The next whole shards, or null after the last. Throws as {@link Scan#read} does. */
  public @Nullable UnpackedChunk next() {
    return scan.next(false, this::write);
  }

  private UnpackedChunk write(int firstShard, int endShard) {
    var shards = new ShardImages(scan.dictionary(), names);
    scan.pass(firstShard, endShard, shard -> shards.add(scan.rows(shard), scan.digest(shard)));
    synchronized (usedIds) {
      usedIds.or(shards.usedIds);
    }
    Encoder body = shards.out;
    Limits.check("one shard of the table", body.length(), Limits.CHUNK_BYTES - 64);
    boolean compressed = compresses(body);
    var out = new Encoder(compressed ? 16 : body.length() + 16);
    out.u8(ImageChunk.FORMAT).varint(firstShard).varint(endShard).bool(compressed);
    if (compressed) {
      Compression.pack(body.array(), body.length(), out);
    } else {
      out.raw(body.array(), 0, body.length());
    }
    return new Packed(firstShard, endShard, shards.compactBytes, out.toBytes());
  }

  private static boolean compresses(Encoder body) {
    int length = Math.min(body.length(), SAMPLE_BYTES);
    var sample = new Encoder();
    Compression.pack(body.array(), length, sample);
    return sample.length() < length - length / 4;
  }

  /** The names that those chunks hold by id, once all have been read. */
  public UnpackedChunk names() {
    synchronized (usedIds) {
      return new Packed(0, 0, 0, ImageNames.pack(names, usedIds));
    }
  }
}
