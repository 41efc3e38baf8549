package io.tidemark.store;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.OperatingSystemMXBean;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.util.BitSet;

/**
 * The one range of addresses that all tables of a process share, handed out in huge-page units.
 *
 * <p>It is always readable and never unmapped, so a stale or rotted address reads wrong bytes or
 * zeros instead of faulting. An address is an offset into {@link #MEMORY}; 0 is never handed out.
 */
final class Space {
  static final int UNIT_BITS = 21;
  static final int UNIT_BYTES = 1 << UNIT_BITS;

  private static final int PROT_READ = 1;
  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = 0x4022;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_NOHUGEPAGE = 15;
  private static final int MADV_DONTDUMP = 16;

  private static final MethodHandle MADVISE =
      libc("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle MPROTECT =
      libc("mprotect", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle MEMSET =
      libc("memset", JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG);

  /**
   * Addresses are below this power of two. It is far more than the memory, as a small table leaves
   * most of each unit untouched.
   */
  static final long BYTES =
      Long.highestOneBit(Math.clamp(16 * machineBytes(), 1L << 38, Slot.ADDRESS_LIMIT));

  /** Readable zeros after the last address, so that no length that a header can hold leads out. */
  private static final long MARGIN_BYTES = 1L << 32;

  /** A constant, so that the compiler folds its base and bounds into each access. */
  static final MemorySegment MEMORY = reserve();

  private static final BitSet TAKEN = new BitSet();
  private static int writableUnits = 1;

  private Space() {}

  /** The container's memory limit, or else the machine's memory. */
  static long machineBytes() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getTotalMemorySize();
  }

  /** Takes a run of units. They cost nothing until they are written. */
  static synchronized long take(int units) {
    int first = TAKEN.nextClearBit(1);
    for (int next; (next = TAKEN.nextSetBit(first)) >= 0 && next < first + units; ) {
      first = TAKEN.nextClearBit(next);
    }
    int end = first + units;
    if (end > writableUnits) {
      // Only writable memory counts against a host that does not overcommit.
      if (bytes(end) > BYTES
          || call(MPROTECT, base(bytes(writableUnits)), bytes(end - writableUnits), PROT_READ_WRITE)
              != 0) {
        throw new OutOfMemoryError("the system gives the table no more memory");
      }
      writableUnits = end;
    }
    TAKEN.set(first, end);
    return bytes(first);
  }

  /** Takes one unit and makes it resident, as a huge page if the system has one to give. */
  static long takeHuge() {
    long address = take(1);
    call(MADVISE, base(address), UNIT_BYTES, MADV_HUGEPAGE);
    try {
      // A fault in Java code would keep a collection waiting, and with it every other thread.
      long _ = (long) MEMSET.invokeExact(base(address), 0, (long) UNIT_BYTES);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call memset", e);
    }
    return address;
  }

  static void giveBackHuge(long address) {
    call(MADVISE, base(address), UNIT_BYTES, MADV_NOHUGEPAGE);
    giveBack(address, 1);
  }

  /** Returns a run's memory to the system. Runs are short, as the call blocks other mappings. */
  static void giveBack(long address, int units) {
    call(MADVISE, base(address), bytes(units), MADV_DONTNEED);
    int first = (int) (address >>> UNIT_BITS);
    synchronized (Space.class) {
      TAKEN.clear(first, first + units);
    }
  }

  private static long bytes(int units) {
    return (long) units << UNIT_BITS;
  }

  private static long base(long address) {
    return MEMORY.address() + address;
  }

  private static MemorySegment reserve() {
    long size = BYTES + MARGIN_BYTES;
    var mmap =
        libc("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    long start;
    try {
      start =
          (long)
              mmap.invokeExact(
                  0L, size + UNIT_BYTES, PROT_READ, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call mmap", e);
    }
    if (start == -1) {
      throw new OutOfMemoryError("cannot reserve " + size + " bytes of addresses: raise ulimit -v");
    }
    long aligned = (start + UNIT_BYTES - 1) & -UNIT_BYTES;
    call(MADVISE, aligned, size, MADV_NOHUGEPAGE);
    call(MADVISE, aligned, size, MADV_DONTDUMP);
    return MemorySegment.ofAddress(aligned).reinterpret(size);
  }

  private static int call(MethodHandle function, long start, long length, int argument) {
    try {
      return (int) function.invokeExact(start, length, argument);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C library", e);
    }
  }

  private static MethodHandle libc(String name, MemoryLayout result, MemoryLayout... arguments) {
    var linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
  }
}
