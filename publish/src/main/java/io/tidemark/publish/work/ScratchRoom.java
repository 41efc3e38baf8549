package io.tidemark.publish.work;

import io.tidemark.origin.control.NotAllowedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The disk that the readers of all tables may spill into: what is free above the origin's reserve.
 * Safe on any thread.
 */
public final class ScratchRoom {
  /** By then the origin's reports of its room show that a reader's files have gone. */
  private static final long REPORTED_NANOS = Duration.ofSeconds(3).toNanos();

  private final LongSupplier freeBytes;
  private final long reserveBytes;
  private final LongSupplier nanos;
  private final List<Claim> claims = new ArrayList<>();

  /** What has been granted, and may not show in the free space yet. */
  private long unwrittenBytes;

  public ScratchRoom(LongSupplier freeBytes, long reserveBytes, LongSupplier nanos) {
    this.freeBytes = freeBytes;
    this.reserveBytes = reserveBytes;
    this.nanos = nanos;
  }

  /** What readers have on the disk, or had when its room was last reported. */
  public synchronized long heldBytes() {
    long now = nanos.getAsLong();
    claims.removeIf(claim -> claim.ended && now - claim.endedNanos > REPORTED_NANOS);
    return claims.stream().mapToLong(claim -> claim.bytes).sum();
  }

  public Claim open() {
    return new Claim(freeBytes.getAsLong());
  }

  /** One reader's part. */
  public final class Claim implements AutoCloseable {
    private final long floorBytes;
    private long bytes;
    private boolean ended;
    private long endedNanos;

    /**
     * The floor leaves room for the log that comes meanwhile. An origin that is near its reserve
     * already must still give a backup, so there a reader may take some of the reserve.
     */
    private Claim(long free) {
      long usual = reserveBytes + reserveBytes / 4;
      floorBytes = free <= reserveBytes ? free / 2 : Math.min(usual, free - reserveBytes / 8);
    }

    /** Runs a write of so many bytes, or refuses it. */
    public void write(long more, Runnable write) {
      synchronized (ScratchRoom.this) {
        unwrittenBytes += more;
        if (bytes == 0 && more > 0) {
          claims.add(this);
        }
        bytes += more;
      }
      try {
        if (more > 0 && unwritten() > freeBytes.getAsLong() - floorBytes) {
          throw new NotAllowedException(
              "no_room",
              "this read needs over %d MiB of this origin's disk to sort the log in, which would use up its reserve. Make room there, or ask another origin"
                  .formatted(bytes >> 20));
        }
        write.run();
      } finally {
        synchronized (ScratchRoom.this) {
          unwrittenBytes -= more;
        }
      }
    }

    private long unwritten() {
      synchronized (ScratchRoom.this) {
        return unwrittenBytes;
      }
    }

    /** For when its files have been deleted. */
    @Override
    public void close() {
      synchronized (ScratchRoom.this) {
        ended = true;
        endedNanos = nanos.getAsLong();
      }
    }
  }
}
