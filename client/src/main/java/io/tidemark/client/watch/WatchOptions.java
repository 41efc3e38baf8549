package io.tidemark.client.watch;

import io.tidemark.core.HeapShare;
import io.tidemark.core.Limits;
import io.tidemark.core.codec.Utf8;

/** Which rows to {@linkplain Watch watch}, and how. Each method returns a changed copy. */
public final class WatchOptions {
  private static final long MIN_MEMORY_BYTES = 4 << 10;

  final byte[] prefix;
  final boolean tellsFirstRows;
  private final long memoryBytes;

  private WatchOptions(byte[] prefix, boolean tellsFirstRows, long memoryBytes) {
    this.prefix = prefix;
    this.tellsFirstRows = tellsFirstRows;
    this.memoryBytes = memoryBytes;
  }

  /**
   * The rows whose keys start with these bytes, or with none for all.
   *
   * @throws IllegalArgumentException if they are longer than a key can be
   */
  public static WatchOptions prefix(byte[] prefix) {
    Limits.check("a prefix", prefix.length, Limits.KEY_BYTES);
    long memoryBytes = Math.min(HeapShare.WATCHES.bytes() / 4, 128 << 20);
    return new WatchOptions(prefix.clone(), true, memoryBytes);
  }

  /** As {@link #prefix(byte[])}, for the text's UTF-8 bytes. */
  public static WatchOptions prefix(String prefix) {
    return prefix(Utf8.bytes(prefix));
  }

  /** Leaves out the rows that follow a {@link WatchEvent.Reset}, to tail a table's changes. */
  public WatchOptions changesOnly() {
    return new WatchOptions(prefix, false, memoryBytes);
  }

  /**
   * The heap that the watch may use: half for changes that wait, and half for its own copy of rows.
   * By default it is a sixteenth of the maximum heap, up to 128 MiB.
   */
  public WatchOptions memoryBytes(long bytes) {
    if (bytes < MIN_MEMORY_BYTES) {
      throw new IllegalArgumentException("a watch needs at least " + MIN_MEMORY_BYTES + " bytes");
    }
    return new WatchOptions(prefix, tellsFirstRows, bytes);
  }

  public long memoryBytes() {
    return memoryBytes;
  }
}
