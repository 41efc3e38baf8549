package io.tidemark.origin.directory;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One Raft entry: all or part of one table's entry. A whole entry of the default table goes bare,
 * as it did before there were others.
 *
 * @param length that of the whole entry
 */
public record EntryPiece(long table, int offset, int length, byte[] bytes) {
  /** The first byte of an entry or a snapshot that is not a bare one of the default table. */
  static final int FORMAT = 64;

  /** No other table's entry waits on a link behind more than a few of these. */
  static final int PIECE_BYTES = 128 << 10;

  /** An entry of many small writes is never this large. */
  private static final int UNCUT_BYTES = 3 * PIECE_BYTES;

  /** The Raft entries for a table's entry, each made when it is asked for. */
  public static Iterator<byte[]> cut(long table, byte[] entry) {
    if (entry.length <= UNCUT_BYTES && table == TableDefinition.DEFAULT) {
      return List.of(entry).iterator();
    }
    int step = entry.length <= UNCUT_BYTES ? entry.length : PIECE_BYTES;
    return IntStream.range(0, Math.ceilDiv(entry.length, step))
        .map(piece -> piece * step)
        .mapToObj(offset ->
            new EntryPiece(
                table,
                offset,
                entry.length,
                Arrays.copyOfRange(entry, offset, Math.min(offset + step, entry.length))))
        .map(piece -> FieldWriter.toBytes(FORMAT, piece::write))
        .iterator();
  }

  public static EntryPiece of(byte[] raftEntry) {
    var bytes = new Decoder(raftEntry);
    if (bytes.u8() != FORMAT) {
      return new EntryPiece(TableDefinition.DEFAULT, 0, raftEntry.length, raftEntry);
    }
    return read(bytes.fields());
  }

  static EntryPiece read(FieldReader in) {
    return new EntryPiece(
        in.uint(1), in.upTo(2, Integer.MAX_VALUE), in.upTo(3, Integer.MAX_VALUE), in.bytes(4));
  }

  void write(FieldWriter out) {
    out.uint(1, table).uint(2, offset).uint(3, length).bytes(4, bytes);
  }

  int end() {
    return offset + bytes.length;
  }
}
