package io.tidemark.store.memory;

import io.tidemark.store.Table;
import io.tidemark.store.TableFullException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One table's memory: slabs in eight size classes to each doubling. Belongs to the writer. */
public final class Allocator {
  /** A block past this size has a slab to itself. */
  static final int LARGE_BYTES = 256 << 10;

  /** A smaller table stays on small pages: each class's last huge page would be mostly waste. */
  private static final long HUGE_FROM_BYTES = 128 << 20;

  /** Free cells are left alone while they are under this share of the memory. */
  private static final int TOLERATED_WASTE_PERCENT = 4;

  private static final int SPARES = 4;
  private static final int SPARES_WHILE_STAGING = 16;

  private static final class SizeClass {
    final Deque<Slab> withRoom = new ArrayDeque<>();

    /** Those whose blocks were moved out, but are still held. Used again before any new one. */
    final Deque<Slab> drained = new ArrayDeque<>();

    int slabs;
    long freeCells;
  }

  public final SlabSource source;
  private final LongSupplier capBytes;
  private final SizeClass[] classes = new SizeClass[classOf(LARGE_BYTES) + 1];
  private @Nullable Slab[] slabsByUnit = new Slab[0];
  private long residentBytes;
  private long usedBytes;
  private long retiredBytes;
  private long expectedBytes;
  private boolean staging;
  private @Nullable Slab draining;

  /** Freed since a search last found nothing to drain. */
  private long freedBytes;

  public Allocator(SlabSource source, LongSupplier capBytes) {
    this.source = source;
    this.capBytes = capBytes;
    Arrays.setAll(classes, _ -> new SizeClass());
  }

  /** Numbers the sizes of cell, by their highest bit and the three below it. */
  private static int classOf(int cellBytes) {
    int shift = Integer.SIZE - 4 - Integer.numberOfLeadingZeros(cellBytes);
    return 8 * shift + (cellBytes >>> shift);
  }

  /** Says that a stage is loading, and how large it is, so that it starts on huge pages if due. */
  public void expect(long bytes) {
    expectedBytes = bytes;
    staging = true;
    boundSpares();
  }

  public void endStaging() {
    expectedBytes = 0;
    staging = false;
    boundSpares();
  }

  public boolean isStaging() {
    return staging;
  }

  private boolean huge() {
    return Math.max(residentBytes, expectedBytes) >= HUGE_FROM_BYTES;
  }

  private void boundSpares() {
    int wanted = !huge() ? 0 : staging ? SPARES_WHILE_STAGING : SPARES;
    // One unit is left for small pages, which fill between two looks at the cap.
    int most = Math.clamp((capBytes.getAsLong() - residentBytes) / Space.UNIT_BYTES - 1, 0, wanted);
    source.keepSpares(most);
  }

  private static int cellBytes(int bytes) {
    int step = Math.max(8, Integer.highestOneBit(bytes - 1) >>> 3);
    return bytes > LARGE_BYTES ? bytes : (bytes + step - 1) & -step;
  }

  private boolean opensHuge(SizeClass sizeClass) {
    return huge() && sizeClass.slabs > 0;
  }

  /** What {@link #allocate} would add to the resident bytes: nothing, if it has a free cell. */
  public long growthFor(int bytes) {
    if (bytes > LARGE_BYTES) {
      return source.growthFor(bytes, false);
    }
    SizeClass sizeClass = classes[classOf(cellBytes(bytes))];
    if (!sizeClass.withRoom.isEmpty()) {
      return sizeClass.withRoom.getFirst().growth();
    }
    Slab drained = reusable(sizeClass);
    return drained != null
        ? drained.growth()
        : source.growthFor(cellBytes(bytes), opensHuge(sizeClass));
  }

  /** None while another of its size is being drained, or blocks could move back and forth. */
  private @Nullable Slab reusable(SizeClass sizeClass) {
    Slab last = sizeClass.drained.peekLast();
    return last == null || (draining != null && draining.cellBytes == last.cellBytes) ? null : last;
  }

  private void addSlab(SizeClass sizeClass, int cellBytes) {
    Slab slab = reusable(sizeClass);
    if (slab != null) {
      sizeClass.drained.removeLast().draining = false;
    } else {
      slab = open(source.open(cellBytes, opensHuge(sizeClass)));
      residentBytes += slab.residentBytes();
      boundSpares();
    }
    sizeClass.withRoom.add(slab);
    sizeClass.slabs++;
    sizeClass.freeCells += slab.cells - slab.used();
  }

  /** Throws {@link TableFullException}, having changed nothing, if a shared file cannot grow. */
  public long allocate(int bytes) {
    int cellBytes = cellBytes(bytes);

    if (bytes > LARGE_BYTES) {
      Slab own = open(source.open(cellBytes, false));
      usedBytes += cellBytes;
      long block = own.take();
      residentBytes += own.residentBytes();
      boundSpares();
      return block;
    }
    SizeClass sizeClass = classes[classOf(cellBytes)];
    if (sizeClass.withRoom.isEmpty()) {
      addSlab(sizeClass, cellBytes);
    }
    Slab slab = sizeClass.withRoom.getFirst();
    residentBytes -= slab.residentBytes();
    long block = slab.take();
    usedBytes += cellBytes;
    sizeClass.freeCells--;
    if (slab.full()) {
      sizeClass.withRoom.remove(slab);
    }
    preferFreedCells(sizeClass);
    residentBytes += slab.residentBytes();
    return block;
  }

  /** Untouched cells come last, or a table at its cap could not use the ones that it has freed. */
  private static void preferFreedCells(SizeClass sizeClass) {
    if (sizeClass.withRoom.size() > 1 && sizeClass.withRoom.getFirst().growth() > 0) {
      sizeClass.withRoom.addLast(sizeClass.withRoom.removeFirst());
    }
  }

  private Slab open(Slab slab) {
    int unit = unit(slab.address);
    if (unit + slab.units > slabsByUnit.length) {
      slabsByUnit = Arrays.copyOf(slabsByUnit, 2 * (unit + slab.units));
    }
    list(slab, slab);
    return slab;
  }

  private void list(Slab slab, @Nullable Slab listed) {
    Arrays.fill(slabsByUnit, unit(slab.address), unit(slab.address) + slab.units, listed);
  }

  private Stream<Slab> slabs() {
    return Arrays.stream(slabsByUnit).filter(Objects::nonNull).distinct();
  }

  /**
   * Takes another writer's slabs. Their blocks are then claimed, and lastly {@link #claimUnfreed}.
   */
  public void inherit(List<Slab> slabs) {
    slabs.forEach(this::open);
  }

  /** Notes that a block of an inherited slab is in use, and says whether it can be. */
  public boolean claim(long block) {
    Slab slab = unit(block) < slabsByUnit.length ? slabsByUnit[unit(block)] : null;
    return slab != null && slab.claim(block);
  }

  /**
   * Claims and hands over the blocks that the other writer had yet to free, and opens the books.
   */
  public void claimUnfreed(LongConsumer garbage) {
    for (Slab slab : slabs().toList()) {
      for (int cell = 0; cell < slab.cells && !slab.full(); cell++) {
        long block = slab.address + (long) cell * slab.cellBytes;
        if (!slab.wants(block) && Block.word(block) != 0 && slab.claim(block)) {
          garbage.accept(block);
        }
      }
      if (slab.used() == 0) {
        list(slab, null);
        source.giveBack(slab);
        continue;
      }
      residentBytes += slab.residentBytes();
      usedBytes += (long) slab.used() * slab.cellBytes;
      if (slab.cellBytes <= LARGE_BYTES) {
        SizeClass sizeClass = classes[classOf(slab.cellBytes)];
        sizeClass.slabs++;
        sizeClass.freeCells += slab.cells - slab.used();
        if (!slab.full()) {
          sizeClass.withRoom.add(slab);
        }
      }
    }
  }

  private int unit(long block) {
    return source.unit(block);
  }

  /** Whether this is a block of this table's that is in use. If not, its address is rot. */
  public boolean inUse(long block) {
    Slab slab = unit(block) < slabsByUnit.length ? slabsByUnit[unit(block)] : null;
    return slab != null && slab.wants(block);
  }

  /** Loads a block's place in the books, with no branch on it. The caller keeps the result. */
  public long readAhead(long block) {
    Slab slab = unit(block) < slabsByUnit.length ? slabsByUnit[unit(block)] : null;
    return slab == null ? 0 : slab.readAhead(block);
  }

  /** The cell in which an address lies, or 0. */
  public long blockAround(long address) {
    Slab slab = unit(address) < slabsByUnit.length ? slabsByUnit[unit(address)] : null;
    return slab == null ? 0 : address - (address - slab.address) % slab.cellBytes;
  }

  /** The first block at or after the address that is in use or waits to be freed, or 0. */
  public long takenFrom(long address) {
    for (int unit = address == 0 ? 0 : unit(address); unit < slabsByUnit.length; unit++) {
      Slab slab = slabsByUnit[unit];
      long block = slab == null ? 0 : slab.takenFrom(address);
      if (block != 0) {
        return block;
      }
    }
    return 0;
  }

  public long usedBytes() {
    return usedBytes;
  }

  /** The part of the used bytes that waits to be freed. */
  public long retiredBytes() {
    return retiredBytes;
  }

  /** Takes a block that is {@link #inUse} out of use, to be freed later. */
  public void retire(long block) {
    Slab slab = slabOf(block);
    Table.require(slab.wants(block), "a block is retired twice");
    slab.unwant(block);
    retiredBytes += slab.cellBytes;
  }

  private Slab slabOf(long block) {
    return Objects.requireNonNull(slabsByUnit[unit(block)]);
  }

  /** Frees a retired block, and says whether that took a call to the system. */
  public boolean free(long block) {
    Slab slab = slabOf(block);
    slab.free(block);
    source.onFreed(block, slab.cellBytes);
    retiredBytes -= slab.cellBytes;
    usedBytes -= slab.cellBytes;
    freedBytes += slab.cellBytes;
    if (!slab.draining && slab.cellBytes <= LARGE_BYTES) {
      SizeClass sizeClass = classes[classOf(slab.cellBytes)];
      sizeClass.freeCells++;
      if (slab.used() == slab.cells - 1) {
        sizeClass.withRoom.add(slab);
        preferFreedCells(sizeClass);
      }
      if (slab.used() == 0) {
        withdraw(sizeClass, slab);
      }
    }
    if (slab.used() > 0) {
      return false;
    }
    if (slab.draining) {
      classes[classOf(slab.cellBytes)].drained.remove(slab);
    }
    list(slab, null);
    residentBytes -= slab.residentBytes();
    boolean called = source.giveBack(slab);
    boundSpares();
    return called;
  }

  /** Picks a slab whose blocks should move elsewhere, if that would save memory worth saving. */
  public @Nullable Slab startDraining() {
    if (freedBytes < LARGE_BYTES
        || (residentBytes - usedBytes) * 100 <= residentBytes * TOLERATED_WASTE_PERCENT) {
      return null;
    }
    SizeClass worst = null;
    long most = 0;
    for (SizeClass sizeClass : classes) {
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
    draining = emptiest;
    return emptiest;
  }

  /** All that could be moved out of that slab has been. */
  public void endDraining() {
    if (draining != null && draining.used() > 0) {
      classes[classOf(draining.cellBytes)].drained.add(draining);
    }
    draining = null;
  }

  /** Gives back the free cells at the ends of slabs, and says whether there were any. */
  public boolean trim() {
    long before = residentBytes;
    for (SizeClass sizeClass : classes) {
      sizeClass.withRoom.forEach(slab -> residentBytes -= slab.trim());
    }
    return residentBytes < before;
  }

  /** What a block takes. */
  public int cellBytesOf(long block) {
    return slabOf(block).cellBytes;
  }

  private long gain(SizeClass sizeClass) {
    if (sizeClass.withRoom.isEmpty()) {
      return 0;
    }
    Slab first = sizeClass.withRoom.getFirst();
    if (sizeClass.slabs == 1) {
      // Its successor starts on small pages, and touches only what it needs.
      return first.wastedBytes() > Math.max(LARGE_BYTES, first.residentBytes() / 2)
              && source.growthFor(first.cellBytes, false) < first.residentBytes()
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

  /** What the slabs take. Spares come on top, and give way as this nears the cap. */
  public long residentBytes() {
    return residentBytes;
  }

  /**
   * Gives everything back. Also runs on the cleaner's thread, for a table that was never closed.
   */
  public synchronized void close() {
    // Should this fail part-way and run again, a unit may be another table's by then.
    source.close(slabs().peek(slab -> list(slab, null)));
    slabsByUnit = new Slab[0];
    Arrays.setAll(classes, _ -> new SizeClass());
    residentBytes = 0;
    usedBytes = 0;
  }
}
