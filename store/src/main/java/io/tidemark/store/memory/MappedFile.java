package io.tidemark.store.memory;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * A file that only grows once it has readers, mapped into a region of the {@link Space}. Safe on
 * any thread.
 *
 * <p>Only what the file has is mapped, and it has no holes. The rest of the region reads as zeros.
 * So no address can fault, however full the file system is.
 */
public final class MappedFile implements AutoCloseable {
  private static final int SEEK_END = 2;
  private static final int F_DUPFD_CLOEXEC = 1030;
  private static final ConcurrentSkipListMap<Long, MappedFile> BY_ORIGIN =
      new ConcurrentSkipListMap<>();

  /** The address of its first byte. */
  public final long origin;

  /** The size past which it never grows. */
  public final long limitBytes;

  private final int descriptor;
  private final boolean writable;
  private volatile long bytes;
  private volatile boolean closed;

  private MappedFile(int descriptor, boolean writable, long limitBytes) throws IOException {
    this.descriptor = descriptor;
    this.writable = writable;
    this.limitBytes = limitBytes;
    origin = Space.takeRegion(limitBytes);
    BY_ORIGIN.put(origin, this);
  }

  /** Maps an open file, and closes the descriptor when it is closed itself, or if this fails. */
  public static MappedFile map(int descriptor, boolean writable, long limitBytes)
      throws IOException {
    MappedFile file = null;
    try {
      file = new MappedFile(descriptor, writable, limitBytes);
      file.mapAll();
      return file;
    } catch (IOException e) {
      if (file == null) {
        FileCalls.attempt("close", descriptor);
      } else {
        file.close();
      }
      throw e;
    }
  }

  /** As {@link #catchUp()}, for the file in which an address lies, if it lies in one. */
  public static void catchUpAround(long address) {
    Map.Entry<Long, MappedFile> file = BY_ORIGIN.floorEntry(address);
    if (file != null) {
      file.getValue().catchUp();
    }
  }

  /** Another descriptor of the file, which the caller must close. */
  public int duplicate() throws IOException {
    return (int) FileCalls.call("fcntl", descriptor, F_DUPFD_CLOEXEC, 0);
  }

  /** How much of it is mapped. */
  public long bytes() {
    return bytes;
  }

  public boolean isClosed() {
    return closed;
  }

  /** Maps what another process has added. */
  public void catchUp() {
    try {
      mapAll();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot map more of a shared table", e);
    }
  }

  private synchronized void mapAll() throws IOException {
    if (closed) {
      return;
    }
    long size =
        Math.min(FileCalls.call("lseek", descriptor, 0, SEEK_END), limitBytes) & -Space.UNIT_BYTES;
    if (size > bytes) {
      long start = Space.pointer(origin + bytes);
      FileCalls.call(
          "mmap",
          start,
          size - bytes,
          writable ? FileCalls.PROT_READ_WRITE : FileCalls.PROT_READ,
          FileCalls.MAP_SHARED | FileCalls.MAP_FIXED,
          descriptor,
          bytes);
      FileCalls.attempt("madvise", start, size - bytes, FileCalls.MADV_DONTDUMP);
      bytes = size;
    }
  }

  /** Adds a huge page's worth, whose memory is then certain. */
  public synchronized void grow() throws IOException {
    growUntouched();
    touch(bytes - Space.UNIT_BYTES);
  }

  /** The same, for a caller that will {@link #collapse} it. */
  synchronized void growUntouched() throws IOException {
    if (closed || bytes + Space.UNIT_BYTES > limitBytes) {
      throw new IOException(closed ? "it is closed" : "that is its largest size");
    }
    FileCalls.call("fallocate", descriptor, 0, bytes, Space.UNIT_BYTES);
    mapAll();
  }

  /** Only while no other process can have it mapped. */
  synchronized void shrinkTo(long size) {
    long cut = bytes - size;
    bytes = size;
    Space.blank(origin + size, cut);
    FileCalls.attempt("ftruncate", descriptor, size);
  }

  /** Asks for a huge page at this offset, also for readers. Takes up to some milliseconds. */
  void collapse(long offset) {
    if (!closed) {
      try {
        FileCalls.call(
            "madvise", Space.pointer(origin + offset), Space.UNIT_BYTES, FileCalls.MADV_COLLAPSE);
      } catch (IOException e) {
        touch(offset);
      }
    }
  }

  private void touch(long offset) {
    FileCalls.attempt(
        "madvise", Space.pointer(origin + offset), Space.UNIT_BYTES, FileCalls.MADV_POPULATE_WRITE);
  }

  /** Leaves the file as it is. Its addresses read as zeros, until another file has them. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      BY_ORIGIN.remove(origin);
      Space.giveBackRegion(origin);
      FileCalls.attempt("close", descriptor);
    }
  }
}
