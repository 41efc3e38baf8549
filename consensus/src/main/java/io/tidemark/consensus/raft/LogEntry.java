package io.tidemark.consensus.raft;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One entry. An empty one is Raft's own, and is not applied. Its bytes never change.
 *
 * @param epoch see {@link EntryId}
 * @param members who the members are from here on, in one of Raft's own that changes them
 * @param sum of the bytes as they came. An entry can wait in memory for days, and the wire and the
 *     journal would seal a flipped bit as sound
 */
public record LogEntry(long term, long epoch, byte[] bytes, @Nullable Members members, int sum) {
  public LogEntry(long term, long epoch, byte[] bytes) {
    this(term, epoch, bytes, null, sumOf(bytes));
  }

  LogEntry with(@Nullable Members next) {
    return new LogEntry(term, epoch, bytes, next, sum);
  }

  /** With no epoch. */
  public LogEntry(long term, byte[] bytes) {
    this(term, 0, bytes);
  }

  public EntryId idAt(long index) {
    return new EntryId(term, epoch, index);
  }

  private static int sumOf(byte[] bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  /**
   * Throws if they have rotted, which stops this member. Its journal and its peers have them whole.
   */
  byte[] soundBytes() {
    if (sumOf(bytes) != sum) {
      throw new IllegalStateException(
          "a Raft entry has changed in this machine's memory: start the origin again, and test that memory");
    }
    return bytes;
  }

  public void write(FieldWriter out) {
    out.uint(1, term).fixed(2, epoch).bytes(3, soundBytes()).message(4, members, Members::write);
  }

  public static LogEntry read(FieldReader in) {
    return new LogEntry(in.uint(1), in.fixed(2), in.bytes(3))
        .with(in.optionalMessage(4, Members::read));
  }
}
