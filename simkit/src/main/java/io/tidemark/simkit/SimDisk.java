package io.tidemark.simkit;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A host's disk, seen from its top folder, with the faults that can be done to it. */
public final class SimDisk extends SimFolder {
  SimDisk(Simulation sim) {
    super(new Volume(sim), "");
  }

  /** Writes that would take the files past this size fail. */
  public void capacity(long bytes) {
    volume.capacityBytes = bytes;
  }

  /** Leaves no free space, or makes plenty. */
  public void full(boolean full) {
    capacity(full ? usedBytes() : Volume.PLENTY_BYTES);
  }

  /** While broken, every call fails. */
  public void broken(boolean broken) {
    volume.broken = broken;
  }

  /**
   * While set, a file's sync fails if it has anything to write. Those bytes can still be read, and
   * are lost with the power unless they are written again.
   */
  public void failSyncs(boolean fail) {
    volume.failsSyncs = fail;
  }

  /** Caps reads and writes together, which delays workers' results; 0 removes the cap. */
  public void rate(long bytesPerSecond) {
    volume.bytesPerSecond = bytesPerSecond;
  }

  public long usedBytes() {
    return volume.usedBytes();
  }

  /** The paths of all files, such as {@code folder/name}, sorted. */
  public List<String> paths() {
    return List.copyOf(volume.files.keySet());
  }

  public long size(String path) {
    return content(path).size();
  }

  /** Inverts one byte. */
  public void corrupt(String path, long position) {
    content(path).flip(Math.toIntExact(position));
  }

  /**
   * Inverts a seeded byte of each file whose path matches, and returns how many files those are.
   */
  public int corrupt(Predicate<String> paths) {
    List<String> hit = paths().stream().filter(paths).filter(path -> size(path) > 0).toList();
    hit.forEach(path -> corrupt(path, volume.sim.random().nextLong(size(path))));
    return hit.size();
  }

  /** Makes every read of this byte fail, as on a bad sector. */
  public void spoil(String path, long position) {
    content(path).spoil(position);
  }

  /** Deletes everything, durably. */
  public void wipe() {
    volume.wipe();
  }

  /** Every file by its path, as it reads now. */
  public Map<String, byte[]> copy() {
    var copy = new TreeMap<String, byte[]>();
    volume.files.forEach((path, content) -> copy.put(path, content.read(0, content.size())));
    return copy;
  }

  /** Replaces everything with a {@link #copy}, durably. */
  public void restore(Map<String, byte[]> copy) {
    wipe();
    copy.forEach((path, bytes) -> {
      var content = new Content();
      content.write(0, bytes, 0, bytes.length);
      content.sync();
      volume.files.put(path, content);
    });
  }

  void losePower() {
    volume.losePower();
  }

  void beginTask() {
    volume.taskDoneAtNanos = 0;
  }

  long doneAtNanos() {
    return volume.taskDoneAtNanos;
  }

  private Content content(String path) {
    return Objects.requireNonNull(volume.files.get(path), path);
  }
}
