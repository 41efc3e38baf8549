package io.tidemark.stream.log;

import io.tidemark.core.HeapShare;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.LongSupplier;

/**
 * What one log has queued for the disk, on a heap that all the logs of a process share. Each may
 * queue its own share, and more while all together keep to their share of the heap.
 */
final class DiskBacklog {
  private static final long COMMON_BYTES = HeapShare.LOG_BACKLOG.bytes();

  /** Weak, so that a log counts for as long as it takes heap, however its table ends. */
  private static final Set<DiskBacklog> ALL = Collections.newSetFromMap(new WeakHashMap<>());

  private final long mostBytes;
  private final LongSupplier shareBytes;
  private volatile long bytes;

  DiskBacklog(long mostBytes, LongSupplier shareBytes) {
    this.mostBytes = mostBytes;
    this.shareBytes = shareBytes;
    synchronized (ALL) {
      ALL.add(this);
    }
  }

  long bytes() {
    return bytes;
  }

  void set(long queuedBytes) {
    bytes = queuedBytes;
  }

  boolean isFull() {
    return bytes > mostBytes || (bytes > shareBytes.getAsLong() && bytesOfAll() > COMMON_BYTES);
  }

  private static long bytesOfAll() {
    synchronized (ALL) {
      return ALL.stream().mapToLong(DiskBacklog::bytes).sum();
    }
  }
}
