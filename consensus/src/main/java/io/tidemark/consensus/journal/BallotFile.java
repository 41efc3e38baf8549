package io.tidemark.consensus.journal;

import io.tidemark.consensus.raft.Ballot;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ballot, in two slots that are overwritten in turn. So a torn write leaves the one before, and
 * a vote needs no room. The journal exists once this file does.
 */
final class BallotFile {
  static final String NAME = "ballot";

  private static final int SLOT_BYTES = 4096;
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** {@code salt} goes into the checksums of the entries. */
  record Slot(long serial, long salt, List<String> members, Ballot ballot) {
    byte[] encode() {
      var out = new Encoder().u8(Positional.FIELDS);
      new FieldWriter(out)
          .uint(1, serial)
          .fixed(2, salt)
          .strings(3, members)
          .uuid(4, ballot.logId())
          .uint(5, ballot.term())
          .optionalString(6, ballot.vote())
          .uint(7, ballot.membersVersion());
      return ByteBuffer.allocate(HEADER_BYTES + out.length())
          .putLong(Shards.hash(out.array(), 0, out.length()))
          .putInt(out.length())
          .put(out.array(), 0, out.length())
          .array();
    }
  }

  private BallotFile() {}

  static void create(Disk disk, Slot slot) throws IOException {
    byte[] both = new byte[2 * SLOT_BYTES];
    byte[] bytes = slot.encode();
    System.arraycopy(bytes, 0, both, position(slot), bytes.length);
    try (Disk.File file = disk.open(NAME + ".new")) {
      file.write(0, both, 0, both.length);
      file.sync();
    }
    disk.rename(NAME + ".new", NAME);
    disk.sync();
  }

  static void write(Disk disk, Slot slot) throws IOException {
    byte[] bytes = slot.encode();
    try (Disk.File file = disk.open(NAME)) {
      file.write(position(slot), bytes, 0, bytes.length);
      file.syncData();
    }
  }

  private static int position(Slot slot) {
    return (int) (slot.serial % 2) * SLOT_BYTES;
  }

  static Slot read(Disk disk) throws IOException {
    byte[] both;
    try (Disk.File file = disk.open(NAME)) {
      file.sync();
      both =
          Arrays.copyOf(
              DamageException.readOrThrow(
                  disk, file, NAME, (int) Math.min(file.size(), 2 * SLOT_BYTES)),
              2 * SLOT_BYTES);
    }
    Slot even = decode(both, 0);
    Slot odd = decode(both, SLOT_BYTES);
    Slot newest = even == null || (odd != null && odd.serial > even.serial) ? odd : even;
    if (newest == null) {
      throw new DamageException("both copies of the ballot are damaged");
    }
    return newest;
  }

  private static @Nullable Slot decode(byte[] both, int at) {
    var header = ByteBuffer.wrap(both, at, HEADER_BYTES);
    long hash = header.getLong();
    int length = header.getInt();
    if (length <= 0
        || length > SLOT_BYTES - HEADER_BYTES
        || hash != Shards.hash(both, at + HEADER_BYTES, length)) {
      return null;
    }
    var bytes = new Decoder(both, at + HEADER_BYTES, length);
    if (bytes.format("Raft journal", 1, Positional.FIELDS) < Positional.FIELDS) {
      return Positional.slot(bytes);
    }
    FieldReader in = bytes.fields();
    return new Slot(
        in.uint(1),
        in.fixed(2),
        in.strings(3),
        new Ballot(in.optionalUuid(4), in.uint(5), in.optionalString(6), in.uint(7)));
  }
}
