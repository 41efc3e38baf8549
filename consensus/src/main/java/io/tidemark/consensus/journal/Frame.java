package io.tidemark.consensus.journal;

import io.tidemark.consensus.raft.DiskWrite;
import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.LogEntry;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What one sync adds to a segment.
 *
 * <p>Its header has a check of its own, which depends on a secret and on where the frame lies. So
 * frames can be found again behind a bad stretch, and no bytes inside an entry can pass for one.
 *
 * @param start its position
 * @param end the position after it
 */
record Frame(DiskWrite.OfEntries content, int start, int end) {
  private static final int HEADER_BYTES = Integer.BYTES + 2 * Long.BYTES;

  static Encoder body(DiskWrite.OfEntries content) {
    int room = 96 + content.entries().stream().mapToInt(entry -> entry.bytes().length + 32).sum();
    var out = new Encoder(room).length(HEADER_BYTES);
    Positional.beginFields(out)
        .message(1, content.previous()::write)
        .messages(2, content.entries(), LogEntry::write)
        .uint(3, content.commit(), -1);
    return out;
  }

  private static DiskWrite.OfEntries read(FieldReader in) {
    return new DiskWrite.OfEntries(
        in.message(1, EntryId::read), in.messages(2, LogEntry::read), in.uint(3, -1));
  }

  /** Fills in the header of a {@link #body}. */
  static void seal(Encoder frame, long salt, int position) {
    int length = frame.length() - HEADER_BYTES;
    long hash = Shards.hash(frame.array(), HEADER_BYTES, length);
    ByteBuffer.wrap(frame.array())
        .putInt(length)
        .putLong(hash)
        .putLong(check(salt, position, length, hash));
  }

  /** The first whole frame at or after this position. */
  static @Nullable Frame find(byte[] segment, long salt, int from) {
    var bytes = ByteBuffer.wrap(segment);
    for (int at = from; at + HEADER_BYTES < segment.length; at++) {
      int length = bytes.getInt(at);
      if (length > 0 && length <= segment.length - at - HEADER_BYTES) {
        long hash = bytes.getLong(at + Integer.BYTES);
        if (bytes.getLong(at + Integer.BYTES + Long.BYTES) == check(salt, at, length, hash)
            && hash == Shards.hash(segment, at + HEADER_BYTES, length)) {
          return new Frame(
              Positional.read(segment, at + HEADER_BYTES, length, Frame::read, Positional::frame),
              at,
              at + HEADER_BYTES + length);
        }
      }
    }
    return null;
  }

  private static long check(long salt, int position, int length, long hash) {
    byte[] all =
        ByteBuffer.allocate(24).putLong(salt).putInt(position).putInt(length).putLong(hash).array();
    return Shards.hash(all, 0, all.length);
  }
}
