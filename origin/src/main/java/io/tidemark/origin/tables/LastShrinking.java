package io.tidemark.origin.tables;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Disk;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last position by which the table had shrunk. It outlasts the version that saw it, and the
 * process, as a later version's chain can still start before the peak. Blocks. One call at a time.
 */
final class LastShrinking {
  private static final Logger LOG = LoggerFactory.getLogger(LastShrinking.class);
  private static final String FILE = "last-shrinking";

  private final Disk disk;
  private long position;
  private long saved = -1;
  private long unknownBefore;

  LastShrinking(Disk disk) {
    this.disk = disk;
  }

  /**
   * Gives it, or 0 while it is past the head, as one of a former log may be.
   *
   * @param seen what the tables in memory say
   * @param start of a chain in service. An origin with no record takes it that a peak came before
   */
  long update(long seen, long start, long head) {
    try {
      position = Math.max(position, seen);
      if (saved < 0) {
        saved = 0;
        byte[] bytes = disk.load(FILE);
        saved = bytes == null ? 0 : new Decoder(bytes).varint();
        position = Math.max(position, saved);
        unknownBefore = bytes == null ? start : 0;
      }
      position = position > head && seen > 0 ? seen : position;
      if (position != saved) {
        disk.save(FILE, new Encoder().varint(position).toBytes());
        saved = position;
      }
    } catch (IOException | MalformedException e) {
      LOG.debug("Could not keep the position by which the table had shrunk", e);
    }
    return Math.max(position <= head ? position : 0, Math.min(unknownBefore, head));
  }
}
