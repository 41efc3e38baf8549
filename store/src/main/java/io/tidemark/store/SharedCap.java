package io.tidemark.store;

/**
 * One memory cap for the tables of a process. Each claims what it takes and some room to grow,
 * which no other can take from it. What is unclaimed goes to whichever needs it first. So a table
 * that fills the cap leaves the others their room. Safe on any thread.
 */
public final class SharedCap {
  private static final long LEAST_ROOM_BYTES = 32 << 20;

  /** A table of up to so many times the least room keeps room for its next version. */
  private static final int SMALL = 8;

  private final long leastRoomBytes;
  private volatile long unclaimedBytes;

  /** For at most this many shares. */
  public SharedCap(long capBytes, int tables) {
    leastRoomBytes = Math.min(LEAST_ROOM_BYTES, capBytes / 4 / tables);
    unclaimedBytes = capBytes;
  }

  public Share newShare() {
    var share = new Share();
    share.claim(leastRoomBytes);
    return share;
  }

  /** One table's part. A table that takes another's place goes on with its share. */
  public final class Share {
    private volatile long claimedBytes;

    private Share() {}

    /** Notes what the table takes. Locks only if that has changed by much. */
    public void take(long bytes) {
      long wanted =
          bytes + leastRoomBytes + Math.max(bytes / 10, Math.min(bytes, SMALL * leastRoomBytes));
      if (Math.abs(Math.min(wanted - claimedBytes, unclaimedBytes)) > leastRoomBytes / 16
          || (bytes > claimedBytes && unclaimedBytes > 0)) {
        claim(wanted);
      }
    }

    /** The most that the table may take now. */
    long capBytes() {
      return claimedBytes + unclaimedBytes;
    }

    /** What no table has claimed. */
    long unclaimedBytes() {
      return unclaimedBytes;
    }

    /** Gives all of it back, for a table that is gone. */
    public void release() {
      claim(0);
    }

    private void claim(long wanted) {
      synchronized (SharedCap.this) {
        long more = Math.min(wanted - claimedBytes, unclaimedBytes);
        unclaimedBytes -= more;
        claimedBytes += more;
      }
    }
  }
}
