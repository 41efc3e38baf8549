package io.tidemark.api.write;

/**
 * What a restored cluster does with a change to a key that was erased after the backup, if nothing
 * says whether the change is older than that erasure. Stored by its ordinal.
 */
public enum Erased {
  /** Refuses the write, with {@code key_erased}. */
  ASK,
  /** Saves a change that does nothing in its place. */
  SKIP,
  /** Saves it, as the sender knows it to be newer. */
  SAVE
}
