package io.tidemark.store.memory;

import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Slabs in the process's own memory. Each is one huge page, or takes small ones as it fills. */
public final class PrivateSlabs implements SlabSource {
  private final Spares spares = new Spares();

  @Override
  public int unit(long address) {
    return (int) (address >>> Space.UNIT_BITS);
  }

  @Override
  public long growthFor(int cellBytes, boolean huge) {
    return huge ? Space.UNIT_BYTES : Slab.wholePages(cellBytes);
  }

  @Override
  public Slab open(int cellBytes, boolean huge) {
    int units = Math.ceilDiv(cellBytes, Space.UNIT_BYTES);
    int cells = cellBytes > Allocator.LARGE_BYTES ? 1 : Space.UNIT_BYTES / cellBytes;
    return new Slab(
        cellBytes,
        cells,
        units,
        huge ? Space.UNIT_BYTES : 0,
        () -> huge ? spares.take() : Space.take(units));
  }

  @Override
  public void onFreed(long block, int cellBytes) {}

  @Override
  public boolean giveBack(Slab slab) {
    if (slab.whole) {
      spares.put(slab.address);
    } else {
      Space.giveBack(slab.address, slab.units);
    }
    return !slab.whole;
  }

  @Override
  public void helpedBy(Executor workers) {
    spares.helpedBy(workers);
  }

  @Override
  public void keepSpares(int most) {
    spares.keep(most / 2, most);
  }

  @Override
  public void fillSpares() {
    spares.fill();
  }

  @Override
  public long spareBytes() {
    return spares.bytes();
  }

  @Override
  public void close(Stream<Slab> slabs) {
    spares.close();
    slabs.forEach(this::giveBack);
  }
}
