package io.tidemark.consensus.journal;

import io.tidemark.consensus.raft.Ballot;
import io.tidemark.consensus.raft.DiskWrite;
import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.LogEntry;
import io.tidemark.consensus.raft.Snapshot;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.Rope;
import java.util.function.Function;

/**
 * The journal of releases before 0.4.0. Its frames and snapshot begin with a term and an index, and
 * no format. Term 0 has only one index, so any other number after a 0 names a later format.
 */
final class Positional {
  /** The format of numbered fields. */
  static final int FIELDS = 2;

  private Positional() {}

  /** Begins a frame or a snapshot. */
  static FieldWriter beginFields(Encoder out) {
    return new FieldWriter(out.u8(0).u8(FIELDS));
  }

  /** Reads a frame or a snapshot of either layout. */
  static <T> T read(
      byte[] bytes,
      int offset,
      int length,
      Function<FieldReader, T> fields,
      Function<Decoder, T> positional) {
    return length > 1 && bytes[offset] == 0 && bytes[offset + 1] != 0
        ? fields.apply(
            new Decoder(bytes, offset + 1, length - 1).format("Raft journal", FIELDS).fields())
        : positional.apply(new Decoder(bytes, offset, length));
  }

  static BallotFile.Slot slot(Decoder in) {
    return new BallotFile.Slot(
        in.varint(),
        in.i64(),
        in.list(Decoder::string),
        new Ballot(in.optional(Decoder::uuid), in.varint(), in.optional(Decoder::string)));
  }

  static DiskWrite.OfEntries frame(Decoder in) {
    return new DiskWrite.OfEntries(
        id(in), in.list(each -> new LogEntry(each.varint(), each.bytes())), -1);
  }

  static Snapshot snapshot(Decoder in) {
    return new Snapshot(id(in), Rope.of(in.bytes()));
  }

  private static EntryId id(Decoder in) {
    return new EntryId(in.varint(), in.varint() - 1);
  }
}
