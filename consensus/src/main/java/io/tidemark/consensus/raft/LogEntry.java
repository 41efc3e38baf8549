package io.tidemark.consensus.raft;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.util.zip.CRC32C;

/**
 * One entry. An empty one is Raft's own, and is not applied. Its bytes never change.
 *
 * @param sum of the bytes as they came. An entry can wait in memory for days, and the wire and the
 *     journal would seal a flipped bit as sound
 */
public record LogEntry(long term, byte[] bytes, int sum) {
  public LogEntry(long term, byte[] bytes) {
    this(term, bytes, sumOf(bytes));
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

  public void encode(Encoder out) {
    out.varint(term).bytes(soundBytes());
  }

  public static LogEntry decode(Decoder in) {
    return new LogEntry(in.varint(), in.bytes());
  }
}
