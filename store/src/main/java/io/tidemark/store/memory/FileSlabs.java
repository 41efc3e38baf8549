package io.tidemark.store.memory;

import static io.tidemark.store.memory.Space.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidemark.store.TableFullException;
import io.tidemark.store.file.FileLayout;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Slabs in a shared file. A file with readers never shrinks, and has no holes, so its units are
 * small, or a small table would pay a huge page for each size of cell.
 *
 * <p>A slab's first word gives the size of its cells, and a free cell is all zeros. From those, and
 * from the indexes, a successor knows what is taken.
 */
public final class FileSlabs implements SlabSource {
  private static final int UNIT_BITS = 16;
  private static final int FIRST_UNIT = FileLayout.SLABS >>> UNIT_BITS;

  /** A slab is long enough that no more than one byte in this many is in no cell. */
  private static final int WASTE_SHARE = 64;

  private static final int MAX_UNITS = 32;

  public final MappedFile file;

  private final BitSet taken = new BitSet();
  private final AtomicBoolean helping = new AtomicBoolean();
  private volatile WeakReference<Executor> helper = new WeakReference<>(null);
  private volatile @Nullable Allowance allowance;
  private volatile long takenBytes;
  private volatile long wantedSpareBytes;

  /** Huge pages have been asked for up to here. */
  private volatile long collapsedBytes;

  public FileSlabs(MappedFile file) {
    this.file = file;
  }

  public void limitBy(Allowance limit) {
    allowance = limit;
  }

  private void requireAllowance() throws IOException {
    Allowance limit = allowance;
    if (limit != null && !limit.letsFileGrow()) {
      throw new IOException(
          limit.isLimitedByTmpfs()
              ? "the tmpfs has no more room for it"
              : "the memory cap has no more room for it");
    }
  }

  @Override
  public int unit(long address) {
    return (int) Math.min((address - file.origin) >>> UNIT_BITS, Integer.MAX_VALUE);
  }

  private static long bytes(int units) {
    return (long) units << UNIT_BITS;
  }

  private static int unitsFor(int cellBytes) {
    int units = (int) Math.ceilDiv(Long.BYTES + (long) cellBytes, bytes(1));
    while (cellBytes <= Allocator.LARGE_BYTES
        && units < MAX_UNITS
        && (bytes(units) - Long.BYTES) % cellBytes > bytes(units) / WASTE_SHARE) {
      units++;
    }
    return units;
  }

  @Override
  public long growthFor(int cellBytes, boolean huge) {
    return bytes(unitsFor(cellBytes));
  }

  @Override
  public Slab open(int cellBytes, boolean huge) {
    int units = unitsFor(cellBytes);
    int first = Space.firstClearRun(taken, FIRST_UNIT, units);
    try {
      while (file.bytes() < bytes(first + units)) {
        requireAllowance();
        file.grow();
      }
    } catch (IOException e) {
      throw new TableFullException(
          "the table's shared file cannot grow past %d bytes: %s"
              .formatted(file.bytes(), e.getMessage()));
    }
    FileLayout.store(file.origin + FileLayout.SIZE, file.bytes());
    FileLayout.store(file.origin + bytes(first), (long) first << 32 | cellBytes);
    return claim(first, cellBytes);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  private Slab claim(int first, int cellBytes) {
    int units = unitsFor(cellBytes);
    int cells = (int) ((bytes(units) - Long.BYTES) / cellBytes);
    taken.set(first, first + units);
    takenBytes += bytes(units);
    return new Slab(
        cellBytes, cells, units, bytes(units), () -> file.origin + bytes(first) + Long.BYTES);
  }

  /** The slabs that the last writer left, with no cell taken yet. */
  public List<Slab> inherit() {
    var slabs = new ArrayList<Slab>();
    for (int unit = FIRST_UNIT; bytes(unit) < file.bytes(); unit = taken.nextClearBit(unit + 1)) {
      long word = FileLayout.loadUnchecked(file.origin + bytes(unit));
      int cellBytes = (int) word;
      if (word >>> 32 == unit
          && cellBytes >= Block.HEADER_BYTES
          && bytes(unit + unitsFor(cellBytes)) <= file.bytes()) {
        slabs.add(claim(unit, cellBytes));
      }
    }
    return slabs;
  }

  /** The first word goes last, as it says whether the rest may hold anything. */
  @Override
  public void onFreed(long block, int cellBytes) {
    MEMORY.asSlice(block + Long.BYTES, cellBytes - Long.BYTES).fill((byte) 0);
    VarHandle.storeStoreFence();
    MEMORY.set(JAVA_LONG, block, 0);
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate")
  public boolean giveBack(Slab slab) {
    MEMORY.set(JAVA_LONG, slab.address - Long.BYTES, 0);
    taken.clear(unit(slab.address), unit(slab.address) + slab.units);
    takenBytes -= bytes(slab.units);
    return false;
  }

  /** Cuts off the end of a file that has never had a reader, if most of it lies unused there. */
  public synchronized void trim() {
    long used =
        Math.ceilDiv(bytes(Math.max(taken.length(), FIRST_UNIT)), Space.UNIT_BYTES)
            * Space.UNIT_BYTES;
    if (file.bytes() > 2 * used) {
      FileLayout.store(file.origin + FileLayout.SIZE, used);
      file.shrinkTo(used);
      if (collapsedBytes > used) {
        collapsedBytes = used;
      }
    }
  }

  @Override
  public void helpedBy(Executor workers) {
    helper = new WeakReference<>(workers);
  }

  @Override
  public void keepSpares(int most) {
    wantedSpareBytes = (long) most * Space.UNIT_BYTES;
    if (most > 0
        && (spareBytes() < wantedSpareBytes / 2 || collapsedBytes < file.bytes())
        && helping.compareAndSet(false, true)) {
      Objects.requireNonNullElse(helper.get(), (Executor) Runnable::run).execute(this::help);
    }
  }

  /** Any number of threads may, as a load waits for little else. */
  @Override
  public void fillSpares() {
    try {
      for (long offset; (offset = claimToCollapse()) >= 0; ) {
        file.collapse(offset);
      }
    } catch (IOException e) {
      // The writer reports that, if it comes to need the memory.
    }
  }

  /** The offset of the next huge page to ask for, or -1. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  private synchronized long claimToCollapse() throws IOException {
    if (wantedSpareBytes == 0) {
      return -1;
    }
    if (collapsedBytes == file.bytes()) {
      if (spareBytes() >= wantedSpareBytes) {
        return -1;
      }
      requireAllowance();
      file.growUntouched();
    }
    collapsedBytes += Space.UNIT_BYTES;
    return collapsedBytes - Space.UNIT_BYTES;
  }

  private void help() {
    try {
      fillSpares();
    } finally {
      helping.set(false);
    }
  }

  @Override
  public long spareBytes() {
    return file.isClosed() ? 0 : file.bytes() - takenBytes;
  }

  @Override
  public void close(Stream<Slab> slabs) {
    wantedSpareBytes = 0;
    file.close();
  }
}
