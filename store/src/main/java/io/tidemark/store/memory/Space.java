package io.tidemark.store.memory;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The one range of addresses that all tables of a process share, handed out in huge-page units.
 *
 * <p>It is always readable and never unmapped, so a stale or rotted address reads wrong bytes or
 * zeros instead of faulting. An address is an offset into {@link #MEMORY}; 0 is never handed out.
 */
public final class Space {
  static final int UNIT_BITS = 21;
  public static final int UNIT_BYTES = 1 << UNIT_BITS;

  /** Readable zeros after the last address, so that no length that a header can hold leads out. */
  private static final long MARGIN_BYTES = 1L << 32;

  private static final long MIN_BYTES = 1L << 38;

  /** A constant, so that the compiler folds its base and bounds into each access. */
  public static final MemorySegment MEMORY = reserve();

  /**
   * Addresses are below this power of two. It is far more than the memory, as a small table leaves
   * most of each unit untouched, and a file needs addresses for the largest size that it may reach.
   */
  public static final long BYTES = MEMORY.byteSize() - MARGIN_BYTES;

  /** How many of them files may take. */
  static final long FILE_BYTES = BYTES - MIN_BYTES / 4;

  private static final BitSet TAKEN = new BitSet();
  private static int writableUnits = 1;

  /** The start and the size of each region. They lie at the top, and units at the bottom. */
  private static final NavigableMap<Long, Long> REGIONS = new TreeMap<>(Map.of(BYTES, 0L));

  private Space() {}

  /** The container's memory limit, or else the machine's memory. */
  public static long machineBytes() {
    if (ModuleLayer.boot().findModule("jdk.management").isEmpty()) {
      throw new IllegalStateException(
          "Tidemark needs the JDK's module jdk.management, to learn the memory limit: add it to --add-modules");
    }
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getTotalMemorySize();
  }

  /** Takes a run of units. They cost nothing until they are written. */
  static synchronized long take(int units) {
    int first = firstClearRun(TAKEN, 1, units);
    int end = first + units;
    if (end > writableUnits) {
      if (bytes(end) > REGIONS.firstKey()) {
        throw new OutOfMemoryError("the tables have no addresses left");
      }
      try {
        // Only writable memory counts against a host that does not overcommit.
        FileCalls.call(
            "mprotect",
            pointer(bytes(writableUnits)),
            bytes(end - writableUnits),
            FileCalls.PROT_READ_WRITE);
      } catch (IOException e) {
        throw new OutOfMemoryError("the system gives the table no more memory");
      }
      writableUnits = end;
    }
    TAKEN.set(first, end);
    return bytes(first);
  }

  static int firstClearRun(BitSet taken, int from, int length) {
    int first = taken.nextClearBit(from);
    for (int next; (next = taken.nextSetBit(first)) >= 0 && next < first + length; ) {
      first = taken.nextClearBit(next);
    }
    return first;
  }

  /** Takes one unit and makes it resident, as a huge page if the system has one to give. */
  static long takeHuge() {
    long address = take(1);
    FileCalls.attempt("madvise", pointer(address), UNIT_BYTES, FileCalls.MADV_HUGEPAGE);
    // A fault in Java code would keep a collection waiting, and with it every other thread.
    try {
      FileCalls.call("madvise", pointer(address), UNIT_BYTES, FileCalls.MADV_POPULATE_WRITE);
    } catch (IOException _) {
      FileCalls.attempt("memset", pointer(address), 0, UNIT_BYTES); // Linux before 5.14.
    }
    return address;
  }

  static void giveBackHuge(long address) {
    FileCalls.attempt("madvise", pointer(address), UNIT_BYTES, FileCalls.MADV_NOHUGEPAGE);
    giveBack(address, 1);
  }

  /** Returns a run's memory to the system. Runs are short, as the call blocks other mappings. */
  static void giveBack(long address, int units) {
    FileCalls.attempt("madvise", pointer(address), bytes(units), FileCalls.MADV_DONTNEED);
    int first = (int) (address >>> UNIT_BITS);
    synchronized (Space.class) {
      TAKEN.clear(first, first + units);
    }
  }

  /** Takes addresses for a {@link MappedFile}, in whole units. */
  public static synchronized long takeRegion(long size) throws IOException {
    for (long end : REGIONS.descendingKeySet()) {
      Map.Entry<Long, Long> below = REGIONS.lowerEntry(end);
      if (end - size
          >= (below == null
              ? Math.max(bytes(writableUnits), BYTES - FILE_BYTES)
              : below.getKey() + below.getValue())) {
        REGIONS.put(end - size, size);
        return end - size;
      }
    }
    throw new NoAddressesException();
  }

  public static final class NoAddressesException extends IOException {
    private static final long serialVersionUID = 1L;

    NoAddressesException() {
      super(
          "this process has no addresses left for another shared table: lower the tables' memory caps");
    }
  }

  /** Puts zeros in the place of whatever is mapped in a region. */
  public static synchronized void giveBackRegion(long start) {
    blank(start, Objects.requireNonNull(REGIONS.remove(start)));
  }

  /** Has part of a region read as zeros. */
  static void blank(long start, long size) {
    FileCalls.attempt(
        "mmap",
        pointer(start),
        size,
        FileCalls.PROT_READ,
        FileCalls.MAP_PRIVATE_ANONYMOUS_NORESERVE | FileCalls.MAP_FIXED,
        -1,
        0);
    keepSmall(pointer(start), size);
  }

  private static long bytes(int units) {
    return (long) units << UNIT_BITS;
  }

  /** An address as the system knows it. */
  static long pointer(long address) {
    return MEMORY.address() + address;
  }

  /** Takes fewer addresses where the process may not have them all. */
  private static MemorySegment reserve() {
    for (long bytes = Slot.ADDRESS_LIMIT; ; bytes /= 2) {
      long size = bytes + MARGIN_BYTES;
      try {
        long start =
            FileCalls.call(
                "mmap",
                0,
                size + UNIT_BYTES,
                FileCalls.PROT_READ,
                FileCalls.MAP_PRIVATE_ANONYMOUS_NORESERVE,
                -1,
                0);
        long aligned = (start + UNIT_BYTES - 1) & -UNIT_BYTES;
        keepSmall(aligned, size);
        return MemorySegment.ofAddress(aligned).reinterpret(size);
      } catch (IOException e) {
        if (bytes == MIN_BYTES) {
          throw new OutOfMemoryError(
              "cannot reserve " + size + " bytes of addresses: raise ulimit -v");
        }
      }
    }
  }

  private static void keepSmall(long pointer, long size) {
    FileCalls.attempt("madvise", pointer, size, FileCalls.MADV_NOHUGEPAGE);
    FileCalls.attempt("madvise", pointer, size, FileCalls.MADV_DONTDUMP);
  }
}
