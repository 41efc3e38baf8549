package io.tidemark.stream.log;

import io.tidemark.core.Batch;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.HeapShare;
import io.tidemark.core.Limits;
import io.tidemark.core.MalformedException;
import io.tidemark.core.Shards;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.LogRoom;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The unit in which a segment is written: a length, a checksum, then a format version and batches.
 *
 * @param end the offset in the file of the block that follows
 */
record SegmentBlock(List<Batch> batches, long end) {
  static final int TARGET_BYTES = 128 << 10;

  private static final int FORMAT = 1;
  private static final int HEADER_BYTES = 2 * Long.BYTES;
  private static final int READ_AT_ONCE_BYTES =
      Math.clamp(HeapShare.LOG_OPENING.bytes(), 1, Integer.MAX_VALUE);

  /**
   * Bytes of the process's heap. All its logs are opened at once, and each reads its last block.
   */
  private static final Semaphore BEING_READ = new Semaphore(READ_AT_ONCE_BYTES);

  static Encoder encode(List<Batch> batches) {
    var out = new Encoder(HEADER_BYTES + (int) Batches.weight(batches)).i64(0).i64(0);
    int end = out.u8(FORMAT).list(batches, Batch::encode).length();
    long checksum = Shards.hash(out.array(), HEADER_BYTES, end - HEADER_BYTES);
    return out.length(0).i64(end - HEADER_BYTES).i64(checksum).length(end);
  }

  /** Reads the block at this offset; null if it is torn, damaged, unreadable or past the end. */
  static @Nullable SegmentBlock read(
      Disk disk, Disk.File file, long offset, long fileBytes, LongPredicate room)
      throws IOException {
    if (fileBytes - offset < HEADER_BYTES) {
      return null;
    }
    byte[] head = disk.readUnlessBad(file, offset, HEADER_BYTES);
    if (head == null) {
      return null;
    }
    var header = new Decoder(head);
    long length = header.i64();
    if (length <= 0
        || length > Math.min(fileBytes - offset - HEADER_BYTES, 2L * Limits.BATCH_BYTES)) {
      return null;
    }
    if (!room.test(length)) {
      throw new NoRoomException();
    }
    int permits = length <= LogRoom.SMALL_BYTES ? 0 : (int) Math.min(length, READ_AT_ONCE_BYTES);
    BEING_READ.acquireUninterruptibly(permits);
    try {
      return readBody(disk, file, offset, length, header.i64());
    } finally {
      BEING_READ.release(permits);
    }
  }

  private static @Nullable SegmentBlock readBody(
      Disk disk, Disk.File file, long offset, long length, long checksum) throws IOException {
    byte[] body = disk.readUnlessBad(file, offset + HEADER_BYTES, (int) length);
    if (body == null || checksum != Shards.hash(body, 0, body.length)) {
      return null;
    }
    try {
      return new SegmentBlock(
          Decoder.whole(body, in -> in.format("log", FORMAT).list(Batch::decode)),
          offset + HEADER_BYTES + length);
    } catch (MalformedException e) {
      // The checksum holds, so another release wrote this. It is not damage, and must not be cut.
      throw new IOException(e.getMessage(), e);
    }
  }
}
