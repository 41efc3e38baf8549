package io.tidemark.origin.directory;

import io.tidemark.core.Features;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.Rope;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A Raft snapshot. That of a cluster which has only ever had its default table is the bare snapshot
 * of that table's ledger, as in earlier releases.
 *
 * @param index the last entry that changed the directory or a named table; -1 if none has
 * @param term the one in which the unfinished pieces were proposed
 * @param ledgers by table number
 */
public record ClusterSnapshot(
    long index,
    TableDirectory directory,
    long term,
    List<EntryPiece> unfinished,
    Map<Long, Rope> ledgers) {

  /** Shares the ledgers' bytes, which follow the fields. */
  public Rope toRope() {
    byte[] fields = FieldWriter.toBytes(this::write);
    var rope = new Rope.Builder();
    rope.encoder().u8(EntryPiece.FORMAT).i64(fields.length);
    rope.share(fields, fields.length);
    ledgers.values().forEach(rope::share);
    return rope.build();
  }

  private void write(FieldWriter out) {
    out.uint(1, index).message(2, directory::write);
    out.uint(3, term).messages(4, unfinished, EntryPiece::write);
    out.messages(
        5,
        ledgers.entrySet(),
        (each, to) -> to.uint(1, each.getKey()).uint(2, each.getValue().length()));
  }

  public static ClusterSnapshot of(Rope rope) {
    int at = 1 + Long.BYTES;
    var head = new Decoder(rope.slice(0, at).toBytes());
    if (head.u8() != EntryPiece.FORMAT) {
      return new ClusterSnapshot(
          -1, TableDirectory.EMPTY, 0, List.of(), Map.of(TableDefinition.DEFAULT, rope));
    }
    Rope fields = rope.slice(at, Math.toIntExact(head.i64()));
    at += fields.length();
    var in = Features.checked(FieldReader.of(fields.toBytes()));
    var ledgers = new TreeMap<Long, Rope>();
    for (var each : in.messages(5, of -> Map.entry(of.uint(1), of.upTo(2, rope.length())))) {
      ledgers.put(each.getKey(), rope.slice(at, each.getValue()));
      at += each.getValue();
    }
    return new ClusterSnapshot(
        in.uint(1),
        in.message(2, TableDirectory::read),
        in.uint(3),
        in.messages(4, EntryPiece::read),
        ledgers);
  }
}
