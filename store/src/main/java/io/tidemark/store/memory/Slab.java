package io.tidemark.store.memory;

import java.util.function.LongSupplier;

/** A run of memory cut into equal cells. Which cells are taken is kept here, on the heap. */
public final class Slab {
  private static final int PAGE_BYTES = 4096;

  public final long address;
  final int units;
  public final int cellBytes;
  final int cells;

  /** Whether all of it is resident. Otherwise small pages become so as cells are taken. */
  final boolean whole;

  private final Cells books;
  private int used;
  private long residentBytes;

  /** Set once its blocks are being moved out. It gets no new ones. */
  boolean draining;

  /** Takes its memory last, so that none is lost if the heap has no room for the books. */
  Slab(int cellBytes, int cells, int units, long residentBytes, LongSupplier memory) {
    this.cellBytes = cellBytes;
    this.cells = cells;
    this.units = units;
    this.residentBytes = residentBytes;
    whole = residentBytes > 0;
    books = new Cells(cells);
    address = memory.getAsLong();
  }

  /** Takes the cell at an address, and says whether there is one that was free. */
  boolean claim(long block) {
    int offset = (int) (block - address);
    int cell = offset / cellBytes;
    if (offset < 0 || offset != cell * cellBytes || cell >= cells || books.wanted(cell)) {
      return false;
    }
    books.take(cell);
    used++;
    return true;
  }

  /** Takes the lowest free cell, so that a slab on small pages touches as few as it can. */
  long take() {
    int cell = books.take();
    used++;
    residentBytes = Math.max(residentBytes, wholePages((cell + 1L) * cellBytes));
    return address + (long) cell * cellBytes;
  }

  /** What {@link #take} would add to the resident bytes. */
  long growth() {
    return Math.max(0, wholePages((used + 1L) * cellBytes) - residentBytes);
  }

  /** Gives back the small pages after its last taken cell, and returns their bytes. */
  long trim() {
    if (whole || wastedBytes() < PAGE_BYTES) {
      return 0;
    }
    int end = used;
    for (int cell; end < cells && (cell = books.nextTaken(end)) >= 0; ) {
      end = cell + 1;
    }
    long kept = wholePages((long) end * cellBytes);
    long trimmed = residentBytes - kept;
    if (trimmed > 0) {
      FileCalls.attempt("madvise", Space.pointer(address + kept), trimmed, FileCalls.MADV_DONTNEED);
      residentBytes = kept;
    }
    return trimmed;
  }

  static long wholePages(long bytes) {
    return (bytes + PAGE_BYTES - 1) & -PAGE_BYTES;
  }

  boolean wants(long block) {
    int offset = (int) (block - address);
    return offset % cellBytes == 0 && books.wanted(offset / cellBytes);
  }

  long readAhead(long block) {
    return books.wordOf(Math.max(0, (int) (block - address)) / cellBytes);
  }

  void unwant(long block) {
    books.unwant((int) (block - address) / cellBytes);
  }

  void free(long block) {
    books.free((int) (block - address) / cellBytes);
    used--;
  }

  /** The first wanted block that starts at or after the address, or 0. */
  public long blockFrom(long from) {
    int cell = books.nextWanted(Math.ceilDiv((int) (from - address), cellBytes));
    return cell < 0 ? 0 : address + (long) cell * cellBytes;
  }

  /** As {@link #blockFrom}, counting blocks that wait to be freed. */
  long takenFrom(long from) {
    int cell = books.nextTaken(Math.ceilDiv((int) Math.max(0, from - address), cellBytes));
    return cell < 0 ? 0 : address + (long) cell * cellBytes;
  }

  int used() {
    return used;
  }

  boolean full() {
    return used == cells;
  }

  long residentBytes() {
    return residentBytes;
  }

  long wastedBytes() {
    return residentBytes - (long) used * cellBytes;
  }
}
