package io.tidemark.origin.consensus;

import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether this member's disk is below its reserve. */
public final class DiskReserve {
  private static final Logger LOG = LoggerFactory.getLogger(DiskReserve.class);

  private final Env env;
  private final Disk disk;
  private final long reserveBytes;
  private volatile boolean low;
  private volatile long spareBytes = Long.MAX_VALUE;
  private volatile long cutBytes = Long.MAX_VALUE;
  private boolean looking;

  DiskReserve(Env env, Disk disk, long reserveBytes) {
    this.env = env;
    this.disk = disk;
    this.reserveBytes = reserveBytes;
  }

  /** On the loop. A disk that fails or hangs keeps its last answer: the journal reports those. */
  void look() {
    if (!looking) {
      looking = true;
      env.offload(disk::freeBytes)
          .whenComplete((free, failure) -> {
            looking = false;
            if (failure == null) {
              judge(free);
            }
          });
    }
  }

  private void judge(long free) {
    spareBytes = Math.max(0, free - reserveBytes);
    cutBytes = cutBytes(free, reserveBytes);
    // The margin keeps a disk that hovers at the reserve from flapping.
    boolean now = free < (low ? reserveBytes + reserveBytes / 8 : reserveBytes);
    if (now != low) {
      LOG.warn(
          "The disk {}: {} MiB are free", now ? "is nearly full" : "has room again", free >> 20);
      low = now;
    }
  }

  /** What is free above the reserve; unbounded until that is known. Safe on any thread. */
  long spareBytes() {
    return spareBytes;
  }

  /** What a fresh snapshot may take; unbounded until that is known. Safe on any thread. */
  long cutBytes() {
    return cutBytes;
  }

  /**
   * Unlike a new version, a fresh snapshot may use half of what is left of the reserve, as it frees
   * the one before it and the log between them. The other half is for the journal.
   */
  public static long cutBytes(long freeBytes, long reserveBytes) {
    return freeBytes - Math.min(freeBytes, reserveBytes) / 2;
  }

  /** Safe on any thread. */
  boolean isLow() {
    return low;
  }
}
