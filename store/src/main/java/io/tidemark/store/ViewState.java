package io.tidemark.store;

/** What a view reads: the rows that were the newest at the end of one of the writer's steps. */
sealed interface ViewState permits State, FileState {
  long step();

  long version();

  long position();

  long rows();

  /** When it was known to be the head, on this process's clock, or {@link Table#UNKNOWN}. */
  long freshAsOfNanos();

  /**
   * A shard's index.
   *
   * @throws DivergedException if the shard refuses reads
   */
  long index(int shard);

  /** A shard's buckets, to be asked for after its index. */
  long buckets(int shard);

  static DivergedException refusal() {
    return new DivergedException("this copy of the row cannot be vouched for; it awaits repair");
  }
}
