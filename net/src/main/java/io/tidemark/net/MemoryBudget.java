package io.tidemark.net;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all callers of one port may hold between them. Safe on any thread.
 *
 * <p>A share may grow only while a quarter of its own size stays free. So the greediest callers are
 * refused first, and what they leave serves the small ones.
 */
public final class MemoryBudget {
  private static final int HEADROOM_DIVISOR = 4;

  private final long totalBytes;
  private final AtomicLong freeBytes;

  private final AtomicLong partBytes = new AtomicLong();
  private final BooleanSupplier hasRivals;
  private final @Nullable Share within;

  public MemoryBudget(long totalBytes) {
    this(totalBytes, null);
  }

  /** One whose shares together also count as a share of a larger budget. */
  public MemoryBudget(long totalBytes, @Nullable Share within) {
    this(totalBytes, new AtomicLong(totalBytes), () -> false, within);
  }

  private MemoryBudget(
      long totalBytes, AtomicLong freeBytes, BooleanSupplier hasRivals, @Nullable Share within) {
    this.within = within;
    this.totalBytes = totalBytes;
    this.freeBytes = freeBytes;
    this.hasRivals = hasRivals;
  }

  /**
   * The same memory, for one table's callers. While it has rivals, all of its shares count as one,
   * so that many modest callers of one table cannot crowd out another's.
   */
  public MemoryBudget part(BooleanSupplier rivals) {
    return new MemoryBudget(totalBytes, freeBytes, rivals, within);
  }

  /** An empty share, for one connection or request. */
  public Share share() {
    return new Share();
  }

  /** What one holder has taken. */
  public final class Share {
    private long heldBytes;
    private boolean closed;

    private Share() {}

    /** Makes the share this large, or returns false and leaves it. Shrinking never fails. */
    public synchronized boolean resize(long bytes) {
      long more = bytes - heldBytes;
      if (closed || (within != null && !within.add(more))) {
        return more <= 0;
      }
      long counted = more > 0 && hasRivals.getAsBoolean() ? partBytes.get() + more : bytes;
      while (more != 0) {
        long free = freeBytes.get();
        if (more > 0 && free - more < counted / HEADROOM_DIVISOR) {
          if (within != null) {
            within.add(-more);
          }
          return false;
        } else if (freeBytes.compareAndSet(free, free - more)) {
          partBytes.addAndGet(more);
          break;
        }
      }
      heldBytes = bytes;
      return true;
    }

    /** Resizes by this much, which may be negative. */
    public synchronized boolean add(long bytes) {
      return resize(heldBytes + bytes);
    }

    /** Whether it could grow by this much if it were the only one. */
    public synchronized boolean couldEverAdd(long bytes) {
      long wanted = heldBytes + bytes;
      return wanted + wanted / HEADROOM_DIVISOR <= totalBytes;
    }

    /** Releases it for good, whatever its holder goes on to do. */
    public synchronized void close() {
      release();
      closed = true;
    }

    public void release() {
      resize(0);
    }
  }
}
