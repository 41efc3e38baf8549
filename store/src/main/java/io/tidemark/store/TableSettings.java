package io.tidemark.store;

import io.tidemark.core.HeapShare;
import io.tidemark.store.memory.SharedCap;
import io.tidemark.store.memory.Space;
import io.tidemark.store.memory.Tmpfs;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The limits of one table.
 *
 * @param memoryCapBytes the memory past which changes and staged rows are refused
 * @param viewLifetime how long a view may keep replaced rows from being freed before it expires
 * @param share lowers the cap by what the process's other tables have claimed; null if it has none
 * @param tmpfs lowers a shared table's cap to the room that its file can have; null if that is not
 *     looked at
 */
public record TableSettings(
    long memoryCapBytes,
    Duration viewLifetime,
    SharedCap.@Nullable Share share,
    Tmpfs.@Nullable Part tmpfs) {
  /** What a process needs beside its table and its host's heap: see "Sizing" in the manual. */
  private static final long PROCESS_BYTES = 400_000_000;

  public TableSettings {
    if (memoryCapBytes <= 0 || !viewLifetime.isPositive()) {
      throw new IllegalArgumentException("the memory cap and the view lifetime must be positive");
    }
  }

  public TableSettings(long memoryCapBytes, Duration viewLifetime) {
    this(memoryCapBytes, viewLifetime, null);
  }

  public TableSettings(
      long memoryCapBytes, Duration viewLifetime, SharedCap.@Nullable Share share) {
    this(memoryCapBytes, viewLifetime, share, null);
  }

  /** For a table in a host, whose heap may grow to its limit. */
  public static TableSettings defaults() {
    long cap = capBesideHeap(Space.machineBytes(), HeapShare.heapBytes());
    return new TableSettings(cap, Duration.ofSeconds(10));
  }

  /** The cap for a process that holds nothing but the table, so that its heap stays small. */
  public static long sidecarCapBytes() {
    return sidecarCap(Space.machineBytes(), HeapShare.heapBytes());
  }

  static long capBesideHeap(long containerBytes, long heapBytes) {
    long rest = Math.min(containerBytes / 10, PROCESS_BYTES);
    return Math.max(containerBytes - heapBytes - rest, containerBytes / 4);
  }

  static long sidecarCap(long containerBytes, long heapBytes) {
    return Math.max(containerBytes - PROCESS_BYTES, capBesideHeap(containerBytes, heapBytes));
  }

  /** The cap as of now. */
  public long capBytes() {
    return share == null ? memoryCapBytes : Math.min(memoryCapBytes, share.capBytes());
  }

  /** Errs towards no: a tenth is left for changes. */
  boolean holds(long bytes) {
    return bytes <= capBytes() / 10 * 9;
  }

  /** Whether a table of this size leaves a tenth of the cap to itself, and to any others. */
  boolean leavesRoom(long bytes) {
    return holds(bytes) && (share == null || share.unclaimedBytes() >= memoryCapBytes / 10);
  }

  /** Leaves the room of a table that is gone to the process's other tables. */
  public void releaseShares() {
    if (share != null) {
      share.release();
    }
    if (tmpfs != null) {
      tmpfs.share.release();
    }
  }

  public TableSettings withMemoryCapBytes(long bytes) {
    return new TableSettings(bytes, viewLifetime, share, tmpfs);
  }

  public TableSettings withViewLifetime(Duration lifetime) {
    return new TableSettings(memoryCapBytes, lifetime, share, tmpfs);
  }

  public TableSettings withShare(SharedCap.Share part) {
    return new TableSettings(memoryCapBytes, viewLifetime, part, tmpfs);
  }

  public TableSettings withTmpfs(Tmpfs.Part part) {
    return new TableSettings(memoryCapBytes, viewLifetime, share, part);
  }
}
