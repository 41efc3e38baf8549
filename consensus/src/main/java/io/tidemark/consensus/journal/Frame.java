package io.tidemark.consensus.journal;

import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.LogEntry;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.Shards;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one sync adds to a segment: entries that replace all that follows {@code previous}.
 *
 * <p>Its header has a check of its own, which depends on a secret and on where the frame lies. So
 * frames can be found again behind a bad stretch, and no bytes inside an entry can pass for one.
 *
 * @param start its position
 * @param end the position after it
 */
record Frame(EntryId previous, List<LogEntry> entries, int start, int end) {
  private static final int HEADER_BYTES = Integer.BYTES + 2 * Long.BYTES;

  static Encoder body(EntryId previous, List<LogEntry> entries) {
    int room = 64 + entries.stream().mapToInt(entry -> entry.bytes().length + 20).sum();
    var out = new Encoder(room).length(HEADER_BYTES);
    previous.encode(out);
    return out.list(entries, LogEntry::encode);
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
          var in = new Decoder(segment, at + HEADER_BYTES, length);
          return new Frame(
              EntryId.decode(in), in.list(LogEntry::decode), at, at + HEADER_BYTES + length);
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
