package io.tidemark.store;

/** A run of memory cut into equal cells. Which cells are taken is kept here, on the heap. */
final class Slab {
  private static final int PAGE_BYTES = 4096;

  final long address;
  final int units;
  final int cellBytes;
  final int cells;

  /** Whether it is one huge page, all of it resident. */
  final boolean huge;

  private final Cells books;
  private int used;
  private long residentBytes;

  /** Set once its blocks are being moved out. It gets no new ones. */
  boolean draining;

  /** A slab on small pages, which become resident as cells are taken. */
  Slab(int cellBytes, int cells) {
    this.cellBytes = cellBytes;
    this.cells = cells;
    books = new Cells(cells);
    huge = false;
    units = Math.ceilDiv(cellBytes * cells, Space.UNIT_BYTES);
    address = Space.take(units);
  }

  Slab(int cellBytes, Spares from) {
    this.cellBytes = cellBytes;
    cells = Space.UNIT_BYTES / cellBytes;
    books = new Cells(cells);
    huge = true;
    units = 1;
    address = from.take();
    residentBytes = Space.UNIT_BYTES;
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

  static long wholePages(long bytes) {
    return (bytes + PAGE_BYTES - 1) & -PAGE_BYTES;
  }

  boolean wants(long block) {
    int offset = (int) (block - address);
    return offset % cellBytes == 0 && books.wanted(offset / cellBytes);
  }

  void unwant(long block) {
    books.unwant((int) (block - address) / cellBytes);
  }

  void free(long block) {
    books.free((int) (block - address) / cellBytes);
    used--;
  }

  /** The first wanted block that starts at or after the address, or 0. */
  long blockFrom(long from) {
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
