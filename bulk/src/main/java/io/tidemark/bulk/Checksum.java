package io.tidemark.bulk;

import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.version.ChunkId;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** What follows each block in a file of chunks. The format byte of the file's index says which. */
enum Checksum {
  XXH3(1),
  /** Two CRCs, which the processor computes at full speed before any compiler has run. */
  CRCS(2);

  final int format;

  Checksum(int format) {
    this.format = format;
  }

  /** Reads a format byte, and refuses an unknown one by name. */
  static Checksum namedBy(byte[] index) {
    if (index[0] == XXH3.format) {
      return XXH3;
    }
    new Decoder(index).format("chunk index", CRCS.format);
    return CRCS;
  }

  /** Covers the block's bytes, its chunk's hash and its place in that chunk. */
  long of(ChunkId id, int block, byte[] bytes, int offset, int length) {
    long sum = this == XXH3 ? Shards.hash(bytes, offset, length) : crcs(bytes, offset, length);
    return sum ^ (id.a() + block);
  }

  private static long crcs(byte[] bytes, int offset, int length) {
    var high = new CRC32C();
    var low = new CRC32();
    high.update(bytes, offset, length);
    low.update(bytes, offset, length);
    return high.getValue() << Integer.SIZE | low.getValue();
  }
}
