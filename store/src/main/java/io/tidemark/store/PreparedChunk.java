package io.tidemark.store;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import java.util.ArrayList;
import java.util.List;

/**
 * A chunk with its keys and rows hashed. Any thread may prepare one, which leaves the writer only
 * the copying.
 */
public final class PreparedChunk {
  /** One of the chunk's entries. Offsets point into its bytes. */
  record Entry(
      RowChunk.Kind kind,
      long keyHash,
      int rowOffset,
      int rowLength,
      int keyOffset,
      int keyLength) {
    long findIn(Shard shard, byte[] entries) {
      return Index.find(shard.index(), keyHash, entries, keyOffset, keyLength);
    }
  }

  /** The entries of one shard, and what their rows amount to. */
  static final class Part {
    final List<Entry> entries = new ArrayList<>();
    Totals totals = Totals.NONE;
  }

  private final RowChunk chunk;
  private final List<Part> parts = new ArrayList<>();

  /** The edits as they came, for the stage to merge later. */
  private final Encoder edits = new Encoder(0);

  private PreparedChunk(RowChunk chunk) {
    this.chunk = chunk;
  }

  /**
   * Hashes a chunk.
   *
   * @throws MalformedException if it is cut off, or has a key of a shard that it does not cover
   */
  public static PreparedChunk of(RowChunk chunk) {
    Decoder.require(
        0 <= chunk.firstShard()
            && chunk.firstShard() <= chunk.endShard()
            && chunk.endShard() <= Shards.COUNT,
        "chunk covers no range of shards");
    var prepared = new PreparedChunk(chunk);
    for (int shard = chunk.firstShard(); shard < chunk.endShard(); shard++) {
      prepared.parts.add(new Part());
    }
    int start = 0;
    for (var at = chunk.cursor(); at.next(); start = at.removedOffset() + at.removedLength()) {
      prepared.add(at, start);
    }
    return prepared;
  }

  private void add(RowChunk.Cursor at, int start) {
    byte[] bytes = chunk.entries();
    long keyHash = Shards.hash(bytes, at.keyOffset(), at.keyLength());
    int shard = Shards.of(keyHash);
    Decoder.require(
        shard >= chunk.firstShard() && shard < chunk.endShard(), "key outside its chunk's shards");
    Part part = part(shard);
    part.entries.add(
        new Entry(
            at.kind(), keyHash, at.rowOffset(), at.rowLength(), at.keyOffset(), at.keyLength()));
    if (at.kind() != RowChunk.Kind.TOMBSTONE) {
      part.totals = part.totals.plus(Totals.ofRow(bytes, at.rowOffset(), at.rowLength()));
    }
    if (at.kind() == RowChunk.Kind.EDIT) {
      Tags.check(bytes, at.tagsOffset(), at.tagsLength());
      Tags.check(bytes, at.removedOffset(), at.removedLength());
      edits.raw(bytes, start, at.removedOffset() + at.removedLength() - start);
    }
  }

  public RowChunk chunk() {
    return chunk;
  }

  Part part(int shard) {
    return parts.get(shard - chunk.firstShard());
  }

  Encoder edits() {
    return edits;
  }
}
