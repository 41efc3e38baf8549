package io.tidemark.store;

import io.tidemark.store.memory.Pins;
import org.jspecify.annotations.Nullable;

/** Where views get their states: a table of this process, or a file that another one writes. */
sealed interface ViewSource permits LocalSource, FileSource {
  /** Null while there is no whole version to read. */
  @Nullable ViewState newest();

  /** Where views tell the writer their steps; null if they tell it nothing. */
  @Nullable Pins pins();

  /** Whether everything that this thread has read from the step so far was still the step's. */
  boolean stillValid(long step);

  Names names();

  /** A bit for each group of shards that is held. */
  long groups(ViewState state);

  /** As {@link TableView#surelyFreshAsOfNanos}. */
  long surelyFreshAsOfNanos(ViewState state);

  /** The time for a view of this state. */
  long seconds(ViewState state);

  /**
   * How much memory can be read. It may grow with {@link #onDamage}, and a read may then succeed.
   */
  long readableBytes();

  /** Is told that a read in a shard has failed its checks. */
  void onDamage(ViewState state, int shard);
}
