package io.tidemark.store;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One table's memory: slabs in eight size classes to each doubling. Belongs to the writer. */
final class Allocator {
  /** A block past this size has a slab to itself. */
  private static final int LARGE_BYTES = 256 << 10;

  /** A smaller table stays on small pages: each class's last huge page would be mostly waste. */
  private static final long HUGE_FROM_BYTES = 128 << 20;

  /** Free cells are left alone while they are under this share of the memory. */
  private static final int TOLERATED_WASTE_PERCENT = 4;

  private static final class SizeClass {
    final Deque<Slab> withRoom = new ArrayDeque<>();
    int slabs;
    long freeCells;
  }

  private final Map<Integer, SizeClass> classes = new LinkedHashMap<>();
  private @Nullable Slab[] slabsByUnit = new Slab[0];
  private long residentBytes;
  private long usedBytes;
  private long expectedBytes;

  /** Freed since a search last found nothing to drain. */
  private long freedBytes;

  /** Says how large the table is about to be, so that it starts on huge pages if it should. */
  void expect(long bytes) {
    expectedBytes = bytes;
  }

  long allocate(int bytes) {
    int step = Math.max(8, Integer.highestOneBit(bytes - 1) >>> 3);
    int cellBytes = bytes > LARGE_BYTES ? bytes : (bytes + step - 1) & -step;
    usedBytes += cellBytes;
    if (bytes > LARGE_BYTES) {
      Slab own = open(cellBytes, 1);
      long block = own.take();
      residentBytes += own.residentBytes();
      return block;
    }
    SizeClass sizeClass = classes.computeIfAbsent(cellBytes, _ -> new SizeClass());
    boolean huge = Math.max(residentBytes, expectedBytes) >= HUGE_FROM_BYTES;
    if (sizeClass.withRoom.isEmpty()) {
      Slab fresh = open(cellBytes, Space.UNIT_BYTES / cellBytes);
      if (huge && sizeClass.slabs > 0) {
        fresh.makeHuge();
        residentBytes += fresh.residentBytes();
      }
      sizeClass.withRoom.add(fresh);
      sizeClass.slabs++;
      sizeClass.freeCells += fresh.cells;
    }
    Slab slab = sizeClass.withRoom.getFirst();
    residentBytes -= slab.residentBytes();
    long block = slab.take();
    sizeClass.freeCells--;
    if (slab.full()) {
      sizeClass.withRoom.remove(slab);
      if (huge) {
        slab.makeHuge();
      }
    }
    residentBytes += slab.residentBytes();
    return block;
  }

  private Slab open(int cellBytes, int cells) {
    var slab = new Slab(cellBytes, cells);
    int unit = unit(slab.address);
    if (unit >= slabsByUnit.length) {
      slabsByUnit = Arrays.copyOf(slabsByUnit, 2 * unit);
    }
    slabsByUnit[unit] = slab;
    return slab;
  }

  private static int unit(long block) {
    return (int) (block >>> Space.UNIT_BITS);
  }

  /** Whether this is a block of this table's that is in use. If not, its address is rot. */
  boolean inUse(long block) {
    Slab slab = unit(block) < slabsByUnit.length ? slabsByUnit[unit(block)] : null;
    return slab != null && slab.wants(block);
  }

  /** Takes a block that is {@link #inUse} out of use, to be freed later. */
  void retire(long block) {
    Slab slab = slabOf(block);
    Table.require(slab.wants(block), "a block is retired twice");
    slab.unwant(block);
  }

  private Slab slabOf(long block) {
    return Objects.requireNonNull(slabsByUnit[unit(block)]);
  }

  /** Frees a retired block, and says whether memory went back to the system. */
  boolean free(long block) {
    Slab slab = slabOf(block);
    slab.free(block);
    usedBytes -= slab.cellBytes;
    freedBytes += slab.cellBytes;
    SizeClass sizeClass = slab.draining ? null : classes.get(slab.cellBytes);
    if (sizeClass != null) {
      sizeClass.freeCells++;
      if (slab.used() == slab.cells - 1) {
        sizeClass.withRoom.add(slab);
      }
      if (slab.used() == 0) {
        withdraw(sizeClass, slab);
      }
    }
    if (slab.used() > 0) {
      return false;
    }
    slabsByUnit[unit(block)] = null;
    residentBytes -= slab.residentBytes();
    Space.giveBack(slab.address, slab.units);
    return true;
  }

  /** Picks a slab whose blocks should move elsewhere, if that would save memory worth saving. */
  @Nullable Slab startDraining() {
    if (freedBytes < LARGE_BYTES
        || (residentBytes - usedBytes) * 100 <= residentBytes * TOLERATED_WASTE_PERCENT) {
      return null;
    }
    SizeClass worst = null;
    long most = 0;
    for (SizeClass sizeClass : classes.values()) {
      long gain = gain(sizeClass);
      if (gain > most) {
        most = gain;
        worst = sizeClass;
      }
    }
    if (worst == null) {
      freedBytes = 0;
      return null;
    }
    Slab emptiest = Collections.min(worst.withRoom, Comparator.comparingInt(Slab::used));
    withdraw(worst, emptiest);
    emptiest.draining = true;
    return emptiest;
  }

  private static long gain(SizeClass sizeClass) {
    if (sizeClass.withRoom.isEmpty()) {
      return 0;
    }
    Slab first = sizeClass.withRoom.getFirst();
    if (sizeClass.slabs == 1) {
      // Its successor starts on small pages, and touches only what it needs.
      return first.wastedBytes() > Math.max(LARGE_BYTES, first.residentBytes() / 2)
          ? first.wastedBytes()
          : 0;
    }
    return sizeClass.freeCells > first.cells ? sizeClass.freeCells * first.cellBytes : 0;
  }

  private static void withdraw(SizeClass sizeClass, Slab slab) {
    sizeClass.withRoom.remove(slab);
    sizeClass.slabs--;
    sizeClass.freeCells -= slab.cells - slab.used();
  }

  long residentBytes() {
    return residentBytes;
  }

  /**
   * Gives everything back. Also runs on the cleaner's thread, for a table that was never closed.
   */
  synchronized void close() {
    for (Slab slab : slabsByUnit) {
      if (slab != null) {
        Space.giveBack(slab.address, slab.units);
      }
    }
    slabsByUnit = new Slab[0];
    classes.clear();
    residentBytes = 0;
    usedBytes = 0;
  }
}
