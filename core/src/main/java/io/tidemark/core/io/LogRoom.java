package io.tidemark.core.io;

import io.tidemark.core.HeapShare;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The heap that a node's tables share for large batches, which they get in order of asking. A
 * table's claim outlasts the caches that a batch passes through, and then ends by itself, so none
 * can leak. Safe on any thread.
 */
public final class LogRoom {
  /** Whoever waits, or keeps a batch, must say so about this often. */
  public static final Duration ASK_EVERY = Duration.ofMillis(100);

  /** Every table may have a batch of this size at once. */
  public static final int SMALL_BYTES = 256 << 10;

  private static final long LASTS_NANOS = Duration.ofSeconds(2).toNanos();

  private record Claim(long bytes, long sinceNanos) {}

  private final long limitBytes;
  private final Map<Share, Claim> claims = new HashMap<>();
  private final SequencedMap<Share, Long> askedNanos = new LinkedHashMap<>();

  LogRoom(long heapBytes) {
    limitBytes = HeapShare.LARGE_BATCHES.of(heapBytes);
  }

  static Share unshared() {
    return new LogRoom(0).newShare();
  }

  Share newShare() {
    return new Share();
  }

  private void expire(long nowNanos) {
    claims.values().removeIf(claim -> nowNanos - claim.sinceNanos > LASTS_NANOS);
    askedNanos.values().removeIf(asked -> nowNanos - asked > LASTS_NANOS);
  }

  /** One table's. */
  public final class Share {
    private Share() {}

    /**
     * Whether the table may bring a batch onto the heap now. If not, it has a place in the queue.
     */
    public boolean take(long bytes, long nowNanos) {
      if (bytes <= SMALL_BYTES) {
        return true;
      }
      synchronized (LogRoom.this) {
        expire(nowNanos);
        askedNanos.put(this, nowNanos);
        long others = claims.values().stream().mapToLong(Claim::bytes).sum() - claimedBytes();
        if (!equals(askedNanos.firstEntry().getKey())
            || (others > 0 && others + bytes > limitBytes)) {
          return false;
        }
        askedNanos.remove(this);
        keep(bytes, nowNanos);
        return true;
      }
    }

    /** The table still has such a batch. */
    public void keep(long bytes, long nowNanos) {
      if (bytes > SMALL_BYTES) {
        synchronized (LogRoom.this) {
          claims.put(this, new Claim(Math.max(bytes, claimedBytes()), nowNanos));
        }
      }
    }

    /** Whether another table waits for room. */
    public boolean isWanted(long nowNanos) {
      synchronized (LogRoom.this) {
        expire(nowNanos);
        return askedNanos.size() > (askedNanos.containsKey(this) ? 1 : 0);
      }
    }

    /** As {@link #take}, but for one who will not wait. */
    public boolean takeIfFree(long bytes, long nowNanos) {
      synchronized (LogRoom.this) {
        expire(nowNanos);
        if (askedNanos.containsKey(this)) {
          return bytes <= SMALL_BYTES;
        }
        boolean taken = take(bytes, nowNanos);
        askedNanos.remove(this);
        return taken;
      }
    }

    /** Whether another table has a large batch, for which this one may have to wait. */
    public boolean isUsedByOthers(long nowNanos) {
      synchronized (LogRoom.this) {
        expire(nowNanos);
        return claims.size() > (claims.containsKey(this) ? 1 : 0);
      }
    }

    private long claimedBytes() {
      Claim own = claims.get(this);
      return own == null ? 0 : own.bytes;
    }
  }
}
