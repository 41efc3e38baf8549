package io.tidemark.store.memory;

import io.tidemark.store.TableFullException;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Where an {@link Allocator} gets its memory: the process's own, or a shared file. */
public sealed interface SlabSource permits PrivateSlabs, FileSlabs {
  /** The number of the unit in which an address lies. A slab is a run of units. */
  int unit(long address);

  /** What {@link #open} and the first cell would add to the resident bytes. */
  long growthFor(int cellBytes, boolean huge);

  /**
   * A slab for cells of this size.
   *
   * @param huge whether it is worth a huge page of its own
   * @throws TableFullException if there is no memory for it
   */
  Slab open(int cellBytes, boolean huge);

  /** Is told of each cell that is freed. */
  void onFreed(long block, int cellBytes);

  /** Takes back a slab that has no cell taken, and says whether that took a call to the system. */
  boolean giveBack(Slab slab);

  /** Has these threads get memory ready. The caller keeps them reachable. */
  void helpedBy(Executor workers);

  /** Has them keep up to this many huge pages ready. */
  void keepSpares(int most);

  /** Gets them all ready, on the caller's thread. Safe on any. */
  void fillSpares();

  /** What it holds beside its slabs. */
  long spareBytes();

  /** Lets go of everything, given the slabs that are open. */
  void close(Stream<Slab> slabs);
}
