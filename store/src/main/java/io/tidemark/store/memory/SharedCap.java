package io.tidemark.store.memory;

import io.tidemark.core.MemoryUse;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * One limit for the tables of a process: its memory cap, or the tmpfs of its shared files. Each
 * claims what it takes and some room to grow, which no other can take from it. What is unclaimed
 * goes to whichever needs it first. So a table that fills the limit leaves the others their room.
 * Safe on any thread.
 */
public final class SharedCap {
  private static final long LEAST_ROOM_BYTES = 32 << 20;

  /** A table of up to so many times the least room keeps room for its next version. */
  private static final int SMALL = 8;

  /** A table that lacks room asks again well within this time. */
  private static final long ASKING_NANOS = 30_000_000_000L;

  private final List<Share> shares = new CopyOnWriteArrayList<>();
  private final long leastRoomBytes;
  private final boolean keepsRoomBySize;

  /** Negative while files take more than the limit, or others have filled the tmpfs. */
  private volatile long unclaimedBytes;

  /** For at most this many shares. */
  public SharedCap(long capBytes, int tables) {
    this(capBytes, capBytes / 4 / tables, true);
  }

  private SharedCap(long capBytes, long roomBytes, boolean keepsRoomBySize) {
    this.keepsRoomBySize = keepsRoomBySize;
    leastRoomBytes = Math.min(LEAST_ROOM_BYTES, roomBytes);
    unclaimedBytes = capBytes;
  }

  /** For a tmpfs. A file keeps the room of its last refresh, so a table claims little beside it. */
  static SharedCap ofFiles(long roomBytes, int tables) {
    return new SharedCap(roomBytes, roomBytes / 16 / tables, false);
  }

  public Share newShare() {
    return newShare(0);
  }

  /** One that never claims less than this. */
  Share newShare(long leastBytes) {
    var share = new Share(leastBytes);
    shares.add(share);
    share.take(0, 0);
    return share;
  }

  /** Makes the limit what the files take, and so much more. */
  synchronized void setFree(long freeBytes) {
    unclaimedBytes =
        freeBytes - shares.stream().mapToLong(each -> each.claimedBytes - each.fileBytes).sum();
  }

  /** One table's part. A table that takes another's place goes on with its share. */
  public final class Share {
    private final long leastBytes;
    private volatile long takenBytes;
    private volatile long claimedBytes;
    private volatile long reservedBytes;
    private volatile long fileBytes;
    private volatile long asksUntilNanos = Long.MIN_VALUE;

    private Share(long leastBytes) {
      this.leastBytes = leastBytes;
    }

    /**
     * Notes what the table takes. Locks only if that has changed by much.
     *
     * @param file the size of its shared file, all of which it claims, whatever is left
     */
    void take(long bytes, long file) {
      if (bytes != takenBytes) {
        takenBytes = bytes;
      }
      long bySize = Math.max(bytes / 10, Math.min(bytes, SMALL * leastRoomBytes));
      long needed = Math.max(file, bytes + (keepsRoomBySize ? bySize : 0)) + leastRoomBytes;
      long wanted = Math.max(needed, Math.max(leastBytes, reservedBytes));
      if (file != fileBytes
          || Math.abs(Math.min(wanted - claimedBytes, unclaimedBytes())) > leastRoomBytes / 16
          || (bytes > claimedBytes && unclaimedBytes > 0)) {
        claim(wanted, file);
      }
    }

    /** Claims as much of this as it can, and gives nothing back until {@link #endReservation}. */
    public void reserve(long bytes) {
      reservedBytes = Math.max(reservedBytes, Math.max(claimedBytes, bytes));
      claim(reservedBytes, fileBytes);
    }

    void endReservation() {
      reservedBytes = 0;
    }

    /** The use of a table that has this share, beside the others. */
    MemoryUse use(long usedBytes, long capBytes) {
      List<Share> others = shares.stream().filter(each -> !each.equals(this)).toList();
      return new MemoryUse(
          usedBytes,
          capBytes,
          others.stream().mapToLong(each -> each.takenBytes).sum(),
          others.stream().mapToLong(each -> each.claimedBytes).sum());
    }

    public long claimedBytes() {
      return claimedBytes;
    }

    /** The most that the table may take now. */
    public long capBytes() {
      return claimedBytes + unclaimedBytes();
    }

    /** What no table has claimed. */
    public long unclaimedBytes() {
      return Math.max(0, unclaimedBytes);
    }

    void onRefused(long nowNanos) {
      asksUntilNanos = nowNanos + ASKING_NANOS;
    }

    boolean othersLackRoom(long nowNanos) {
      return shares.stream().anyMatch(other -> !equals(other) && nowNanos < other.asksUntilNanos);
    }

    /** Keeps only the room of an empty table, for one that is gone. */
    public void release() {
      endReservation();
      take(0, 0);
    }

    private void claim(long wanted, long file) {
      synchronized (SharedCap.this) {
        long claimed = Math.max(file, Math.min(wanted, capBytes()));
        unclaimedBytes -= claimed - claimedBytes;
        claimedBytes = claimed;
        fileBytes = file;
      }
    }
  }
}
