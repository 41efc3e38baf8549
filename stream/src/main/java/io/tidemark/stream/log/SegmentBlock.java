package io.tidemark.stream.log;

import io.tidemark.core.Batch;
import io.tidemark.core.HeapShare;
import io.tidemark.core.Limits;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Compression;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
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

  /**
   * Batches that are each too small to compress are compressed together, which halves them. Only
   * those since {@code release-5} are, so release 0.4.1 never meets this format.
   */
  private static final int COMPRESSED = 2;

  /** Such a block takes no more room when it is read than a small batch may. */
  private static final int MOST_COMPRESSED_BYTES = 2 * TARGET_BYTES;

  private static final int HEADER_BYTES = 2 * Long.BYTES;
  private static final int READ_AT_ONCE_BYTES =
      Math.clamp(HeapShare.LOG_OPENING.bytes(), 1, Integer.MAX_VALUE);

  /**
   * Bytes of the process's heap. All its logs are opened at once, and each reads its last block.
   */
  private static final Semaphore BEING_READ = new Semaphore(READ_AT_ONCE_BYTES);

  private static boolean isWorthCompressing(List<Batch> batches) {
    long bytes = Batches.weight(batches);
    return bytes <= MOST_COMPRESSED_BYTES
        && batches.stream().filter(Batch::isGroupedAsIs).mapToLong(Batches::weight).sum()
            >= bytes / 4;
  }

  static Encoder encode(List<Batch> batches) {
    var out = new Encoder(HEADER_BYTES + (int) Batches.weight(batches)).i64(0).i64(0);
    if (isWorthCompressing(batches)) {
      var all = new Encoder((int) Batches.weight(batches)).list(batches, Batch::encode);
      Compression.pack(all.array(), all.length(), out.u8(COMPRESSED));
    } else {
      out.u8(FORMAT).list(batches, Batch::encode);
    }
    int end = out.length();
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

  private static List<Batch> decode(Decoder in) {
    return in.format("log", FORMAT, COMPRESSED) == FORMAT
        ? in.list(Batch::decode)
        : Decoder.whole(
            Compression.unpack(in, MOST_COMPRESSED_BYTES), all -> all.list(Batch::decode));
  }

  private static @Nullable SegmentBlock readBody(
      Disk disk, Disk.File file, long offset, long length, long checksum) throws IOException {
    byte[] body = disk.readUnlessBad(file, offset + HEADER_BYTES, (int) length);
    if (body == null || checksum != Shards.hash(body, 0, body.length)) {
      return null;
    }
    try {
      return new SegmentBlock(
          Decoder.whole(body, SegmentBlock::decode), offset + HEADER_BYTES + length);
    } catch (MalformedException e) {
      // The checksum holds, so another release wrote this. It is not damage, and must not be cut.
      throw new IOException(e.getMessage(), e);
    }
  }
}
