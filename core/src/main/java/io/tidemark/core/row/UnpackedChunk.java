package io.tidemark.core.row;

import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;

/** Entries for the shards from {@link #firstShard} up to {@link #endShard}, ready to be packed. */
public interface UnpackedChunk {
  int firstShard();

  int endShard();

  /** The size of the entries with canonical rows. */
  int length();

  /** The chunk as it travels and is stored: see {@link PackedChunk}. */
  byte[] pack();

  /** The manifest's line for this chunk, given what {@link #pack} returned. */
  default Manifest.Chunk describe(byte[] packed) {
    return new Manifest.Chunk(
        ChunkId.of(packed),
        packed.length,
        PackedChunk.compactBytes(packed),
        firstShard(),
        endShard(),
        null,
        firstShard() == 0 ? ChunkPacker.smallRows(packed) : null);
  }
}
