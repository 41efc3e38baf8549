package io.tidemark.consensus.journal;

import io.tidemark.consensus.raft.DiskWrite;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.io.Disk;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The numbered files of frames. Frames are only ever added, so a crash cannot harm an earlier one.
 * One thread may append while another purges and a third prepares the spare.
 */
final class JournalFiles {
  static final String PREFIX = "log-";
  private static final String SPARE = "spare";
  private static final int ZEROS_BYTES = 1 << 20;

  /** Linux caches a longer write as one large page, and counts all of it at each later sync. */
  private static final int PAGE_BYTES = 4 << 10;

  /** Where a frame lies, and its bytes as they were read. */
  private record Found(String segment, int position, byte[] bytes) {}

  private final Disk disk;
  private final long salt;
  private final int segmentBytes;

  /** By segment, the index before its first frame; the greatest, if it has none. */
  private final NavigableMap<Long, Long> starts = new ConcurrentSkipListMap<>();

  private volatile boolean hasSpare;
  private volatile boolean ending;
  private Disk.@Nullable File file;
  private long number;
  private int position;

  /** The last frame that was read, until it has been written again. */
  private @Nullable Found doubted;

  JournalFiles(Disk disk, long salt, int segmentBytes) {
    this.disk = disk;
    this.salt = salt;
    this.segmentBytes = segmentBytes;
  }

  private static String name(long number) {
    String digits = Long.toString(number);
    return PREFIX + "0".repeat(Math.max(0, 12 - digits.length())) + digits;
  }

  static boolean isSegment(String name) {
    return name.startsWith(PREFIX)
        && name.length() > PREFIX.length()
        && name.chars().skip(PREFIX.length()).allMatch(digit -> digit >= '0' && digit <= '9');
  }

  /** A process that was killed may have left frames that it never synced, so this does. */
  void read(Chain chain) throws IOException {
    for (String name : disk.list()) {
      if (isSegment(name)) {
        byte[] bytes;
        try (Disk.File segment = disk.open(name)) {
          segment.sync();
          bytes = DamageException.readOrThrow(disk, segment, name, Math.toIntExact(segment.size()));
        }
        number = Long.parseLong(name.substring(PREFIX.length()));
        position = 0;
        starts.put(number, Long.MAX_VALUE);
        Frame last = null;
        for (Frame frame; (frame = Frame.find(bytes, salt + number, position)) != null; ) {
          starts.merge(number, frame.content().previous().index(), Math::min);
          chain.add(frame.content());
          position = frame.end();
          last = frame;
        }
        if (last != null) {
          doubted =
              new Found(name, last.start(), Arrays.copyOfRange(bytes, last.start(), position));
        }
      }
    }
  }

  /**
   * Makes what was read durable. An earlier process's last sync may have failed, and the system
   * then keeps that frame readable without ever writing it. No frame before it can be in that
   * state, as one that failed is replaced by the next.
   */
  void confirm() throws IOException {
    if (doubted != null) {
      try (Disk.File segment = disk.open(doubted.segment)) {
        segment.write(doubted.position, doubted.bytes, 0, doubted.bytes.length);
        segment.sync();
      }
      doubted = null;
    }
  }

  /** After a failure the next frame takes the same place. */
  void append(DiskWrite.OfEntries content) throws IOException {
    Encoder frame = Frame.body(content);
    if (position > 0 && (ending || position > segmentBytes - frame.length())) {
      ending = false;
      close();
      number++;
      position = 0;
    }
    Disk.File segment = file != null ? file : open();
    Frame.seal(frame, salt + number, position);
    segment.write(position, frame.array(), 0, frame.length());
    segment.syncData();
    starts.merge(number, content.previous().index(), Math::min);
    position += frame.length();
  }

  private Disk.File open() throws IOException {
    if (position == 0 && hasSpare) {
      try {
        disk.rename(SPARE, name(number));
      } finally {
        hasSpare = false;
      }
    }
    starts.putIfAbsent(number, Long.MAX_VALUE);
    Disk.File opened = disk.open(name(number));
    try {
      disk.sync();
    } catch (IOException e) {
      opened.close();
      throw e;
    }
    file = opened;
    return opened;
  }

  /** Has the next frame start a new segment. Safe on any thread. */
  void endSoon() {
    ending = true;
  }

  boolean hasSpare() {
    return hasSpare;
  }

  /**
   * Writes the next segment full of zeros, so that its syncs neither allocate nor run out of room.
   */
  void prepareSpare() throws IOException {
    if (hasSpare) {
      return;
    }
    byte[] zeros = new byte[Math.min(PAGE_BYTES, segmentBytes)];
    try (Disk.File spare = disk.open(SPARE)) {
      for (long size = spare.size(); size < segmentBytes; ) {
        // In steps, since a long sync here would hold up those of the entries.
        for (long end = Math.min(size + ZEROS_BYTES, segmentBytes);
            size < end;
            size += zeros.length) {
          spare.write(size, zeros, 0, zeros.length);
        }
        spare.sync();
      }
    }
    hasSpare = true;
  }

  /** Deletes the segments before the last one that the log can be read from, from this index on. */
  void purge(long through) throws IOException {
    long keep = -1;
    for (Map.Entry<Long, Long> segment : starts.entrySet()) {
      keep = segment.getValue() <= through ? segment.getKey() : keep;
    }
    for (long old : List.copyOf(starts.headMap(keep).keySet())) {
      disk.delete(name(old));
      starts.remove(old);
    }
  }

  void close() throws IOException {
    Disk.File open = file;
    file = null;
    if (open != null) {
      open.close();
    }
  }
}
