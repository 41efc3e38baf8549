package io.tidemark.core.row;

import io.tidemark.core.RowChunk;
import io.tidemark.core.codec.Encoder;
import java.util.List;

/** A snapshot's chunk as rows that have not been spelled out, in shard order. */
public record HeldChunk(int firstShard, int endShard, List<HeldRow> rows) implements UnpackedChunk {
  /** Opens a snapshot's chunk of any format. Its rows are checked only as they are used. */
  public static HeldChunk unpack(byte[] chunk) {
    return PackedChunk.open(chunk, new Encoder(0)).hold();
  }

  /** What a row adds to a chunk's {@link #length}. */
  public static int entryBytes(HeldRow row) {
    return 1 + RowLayout.prefixBytes(row.length()) + row.length();
  }

  @Override
  public int length() {
    return Math.toIntExact(rows.stream().mapToLong(HeldChunk::entryBytes).sum());
  }

  @Override
  public byte[] pack() {
    return new ChunkPacker().pack(this);
  }

  public RowChunk spell() {
    return new RowChunk(firstShard, endShard, entries(length()).toBytes());
  }

  /** At least this much of the entries, with canonical rows. */
  Encoder entries(int bytes) {
    var out = new Encoder(bytes + 4 * RowLayout.SLACK_BYTES);
    for (int i = 0; out.length() < bytes; i++) {
      rows.get(i).spell(out.constant(RowChunk.Kind.ROW).varint(rows.get(i).length()));
    }
    return out;
  }
}
