package io.tidemark.load;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Watches the rotated files that a follower no longer records. It holds the plain ones open, as a
 * compressor or a deletion leaves no other sign that one grew just before.
 */
final class LateLines implements Closeable {
  /** Subfolders can hold years of files, and are too slow to list at every look. */
  private static final Duration SEARCH_EVERY = Duration.ofSeconds(2);

  private static final int RELEASED_KEPT = 16;

  private record Held(LogFile listed, FileChannel content) {}

  private final LogFolder folder;
  private final LongSupplier nanos;
  private final Map<FileId, Held> held = new HashMap<>();
  private List<Integer> released;
  private long dueNanos;

  LateLines(LogFolder folder, List<Integer> released, LongSupplier nanos) {
    this.released = released;
    this.folder = folder;
    this.nanos = nanos;
    dueNanos = nanos.getAsLong();
  }

  /** Stands for a file's lines, whether it is compressed or not. */
  static int print(long firstLine, long bytes) {
    return Long.hashCode(firstLine) + (int) bytes;
  }

  /** Notes a file that is saved to its end, and is no longer recorded. */
  void release(FileOffset saved) {
    released =
        Stream.concat(Stream.of(print(saved.firstLine(), saved.offset())), released.stream())
            .distinct()
            .limit(RELEASED_KEPT)
            .toList();
  }

  List<Integer> released() {
    return released;
  }

  /** Whether a compressed file has just the lines that one had when it was released. */
  boolean isAsReleased(LogFile packed, OpenFiles open) throws IOException, AmbiguousRotation {
    return packed.isReadable()
        && released.contains(
            print(open.of(packed).firstLine(Long.MAX_VALUE), packed.unpackedSize()));
  }

  /** The rotated files in subfolders, if it is time to look there. */
  List<LogFile> archived() throws IOException {
    return isDue() ? folder.archived(0) : List.of();
  }

  private boolean isDue() {
    return nanos.getAsLong() - dueNanos >= 0;
  }

  /** Those that have grown, and then lost their last name. */
  List<LogFile> grownAndGone() throws IOException {
    var found = new ArrayList<LogFile>();
    for (Held each : held.values()) {
      if (each.content.size() > each.listed.size() && !each.listed.id().isOpenAndLinked()) {
        found.add(each.listed);
      }
    }
    return found;
  }

  /** Follows a look that had no question, and that found these in the folder unrecorded. */
  void settle(List<LogFile> unknown, long horizonMillis) throws IOException {
    if (!isDue()) {
      return;
    }
    var old = new HashMap<FileId, LogFile>();
    for (List<LogFile> files : List.of(unknown, archived())) {
      files.stream()
          .filter(file -> !file.isPacked() && file.modifiedMillis() <= horizonMillis)
          .forEach(file -> old.put(file.id(), file));
    }
    for (Held each : List.copyOf(held.values())) {
      if (!each.listed.equals(old.get(each.listed.id()))) {
        held.remove(each.listed.id());
        each.content.close();
      }
    }
    old.keySet().removeAll(held.keySet());
    for (LogFile file : old.values()) {
      hold(file);
    }
    dueNanos = nanos.getAsLong() + SEARCH_EVERY.toNanos();
  }

  private void hold(LogFile file) throws IOException {
    try {
      FileChannel content = FileChannel.open(file.path());
      if (file.equals(folder.describe(file.path()))) {
        held.put(file.id(), new Held(file, content));
      } else {
        content.close();
      }
    } catch (FileSystemException goneOrForeign) {
      // Its size and time are still compared at each look.
    }
  }

  @Override
  public void close() throws IOException {
    for (Held each : held.values()) {
      each.content.close();
    }
    held.clear();
  }
}
