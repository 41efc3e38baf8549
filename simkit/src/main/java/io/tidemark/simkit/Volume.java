package io.tidemark.simkit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The files of one disk, and the changes to their names that a power loss could undo. */
final class Volume {
  static final long PLENTY_BYTES = 1L << 40;

  private record Undo(String folder, Runnable action) {}

  final Simulation sim;
  final TreeMap<String, Content> files = new TreeMap<>();
  private final List<Undo> unsynced = new ArrayList<>();
  long capacityBytes = PLENTY_BYTES;
  long bytesPerSecond;
  long taskDoneAtNanos;
  boolean broken;
  boolean failsSyncs;
  private long freeAtNanos;

  Volume(Simulation sim) {
    this.sim = sim;
  }

  /** Accounts for a call that moves so many bytes. */
  void use(long bytes) throws IOException {
    if (broken) {
      throw new IOException("Input/output error");
    }
    if (bytesPerSecond > 0) {
      freeAtNanos = Math.max(freeAtNanos, sim.nanos()) + (long) (bytes * 1e9 / bytesPerSecond);
      taskDoneAtNanos = freeAtNanos;
    }
  }

  long usedBytes() {
    return files.values().stream().mapToLong(Content::size).sum();
  }

  long freeBytes() {
    return Math.max(0, capacityBytes - usedBytes());
  }

  /** Gives a path new content, or none, and returns a way to take that back. */
  Runnable bind(String path, @Nullable Content content) {
    Content old = content == null ? files.remove(path) : files.put(path, content);
    return () -> bind(path, old);
  }

  void changed(String folder, Runnable undo) {
    unsynced.add(new Undo(folder, undo));
  }

  void sync(String folder) {
    unsynced.removeIf(undo -> undo.folder.equals(folder));
  }

  void wipe() {
    files.clear();
    unsynced.clear();
  }

  void losePower() {
    for (int lost = sim.random().nextInt(unsynced.size() + 1); lost > 0; lost--) {
      unsynced.removeLast().action.run();
    }
    unsynced.clear();
    files.values().forEach(content -> content.losePower(sim.random()));
  }
}
