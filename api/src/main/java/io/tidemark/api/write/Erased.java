package io.tidemark.api.write;

/**
 * What a restored cluster does with a bookmarked change to a key that was erased after the backup.
 * Nothing says whether a file's line is older than that erasure. Stored by its ordinal.
 */
public enum Erased {
  /** Refuses the write, with {@code key_erased}. */
  ASK,
  /** Saves a change that does nothing in its place. */
  SKIP,
  /** Saves it, as the sender knows it to be newer. */
  SAVE
}
