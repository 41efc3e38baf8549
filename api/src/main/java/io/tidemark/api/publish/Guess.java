package io.tidemark.api.publish;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/**
 * A check that a right build can fail, and so has a word for {@code --force=}. Entries store the
 * ordinals.
 */
public enum Guess {
  /** The rows or bytes differ much from the newest version's. */
  SIZE,
  /** Few keys, or no tag names, are the newest version's. */
  TABLE,
  /** An evenly filled folder lacks a numbered part. */
  PARTS,
  /** The build fits another place in the log. */
  SEAM,
  /** The stamp is not the cut that was read. */
  CUT,
  /** The stamp is behind the newest version's. */
  OLDER,
  /** The offsets are Kafka's committed ones, each one too high. */
  OFFSETS,
  /** The build holds changes with no source, which its stamp leaves out. */
  SOURCELESS,
  /** An offset is one that its source lost and used again. */
  REUSED,
  /** An offset lies before records that the log passed unread. */
  GAP,
  /** The offsets lie past a record that was set aside and replayed. */
  REPLAYED,
  /** The build may lack changes with no source that a former log saved. */
  FORMER,
  /** The origins cannot tell what the job did to a counter from what expired. */
  WINDOW,

  /** In most rows a tag vanishes, loses its deadline, or falls from many values to one. */
  CONTENT,

  /** The job may have read changes that have been reverted. */
  REVERTED;

  /**
   * What a bare {@code --force} sends. Every release reads these, and together they pass the checks
   * that came later too.
   */
  public static final Set<Guess> ALL = Set.copyOf(EnumSet.range(SIZE, FORMER));

  public boolean passedBy(Set<Guess> forced) {
    return forced.contains(this) || forced.containsAll(ALL);
  }

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String flag() {
    return "--force=" + word();
  }
}
