package io.tidemark.store.memory;

import java.io.IOException;

/**
 * The file system of a process's shared tables, as one more limit that they share. Others may fill
 * it or resize it at any time, so its room is measured again and again. Safe on any thread.
 */
public final class Tmpfs {
  /** A table moves to another file no more often than this. */
  private static final long MOVE_EVERY_NANOS = 60_000_000_000L;

  /** Says how much room is left. */
  public interface Gauge {
    long freeBytes() throws IOException;
  }

  private final Gauge gauge;
  private final int tables;
  private final SharedCap room;
  private volatile long freeBytes;

  /** For so many tables, whose files take {@code fileBytes} of it already. */
  public Tmpfs(Gauge gauge, int tables, long fileBytes) throws IOException {
    this.gauge = gauge;
    this.tables = tables;
    freeBytes = gauge.freeBytes();
    room = SharedCap.ofFiles(fileBytes + freeBytes, tables);
  }

  /** For a table with a file of this size, and for which {@code keptBytes} are always kept. */
  public Part newPart(long fileBytes, long keptBytes) {
    SharedCap.Share share = room.newShare(keptBytes);
    share.take(0, fileBytes);
    return new Part(share);
  }

  /** One table's part, which outlasts its writers in this process. */
  public final class Part {
    public final SharedCap.Share share;
    private volatile boolean moveDue;
    private volatile long nextMoveNanos = Long.MIN_VALUE;

    private Part(SharedCap.Share share) {
      this.share = share;
    }

    void measure() {
      try {
        freeBytes = gauge.freeBytes();
        room.setFree(freeBytes);
      } catch (IOException e) {
        // The folder is gone, which the writer finds out by itself.
      }
    }

    /** Claimed or not, as last measured. */
    public long freeBytes() {
      return freeBytes;
    }

    boolean isOneOfSeveral() {
      return tables > 1;
    }

    /** Its part of the addresses that a process has for files. */
    public long addressBytes() {
      return Space.BYTES / 8 * 7 / tables;
    }

    /** The most that a file from a time of fewer tables may keep. */
    public long mostAddressBytes() {
      return Math.max(addressBytes(), Space.FILE_BYTES / tables);
    }

    /** Has the next writer move the table to a new file, unless one has just tried to. */
    public boolean planMove(long nowNanos) {
      if (nowNanos < nextMoveNanos) {
        return false;
      }
      nextMoveNanos = nowNanos + MOVE_EVERY_NANOS;
      moveDue = true;
      return true;
    }

    public boolean takeMove() {
      boolean due = moveDue;
      moveDue = false;
      return due;
    }
  }
}
