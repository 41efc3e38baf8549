package io.tidemark.store;

import java.util.BitSet;

/** One chunk on its way into a stage's shards, a few rows at a time. */
sealed interface Placing permits Filling, ImageFilling {
  /** Places about {@code budget} rows, and says whether any are left. */
  boolean advance(int budget);

  /** Takes the shards that it has yet to finish out of a set. */
  void clearUnplaced(BitSet shards);
}
