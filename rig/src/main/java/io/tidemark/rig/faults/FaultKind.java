package io.tidemark.rig.faults;

import java.util.Set;

/** What can befall a member in a round. */
enum FaultKind {
  KILL,
  STOP,
  FREEZE,
  /** All members of the victim's kind are killed at once. */
  KILL_ALL,
  WIPE,
  /** It returns with the folder that it had some rounds ago. */
  RESTORE,
  TRUNCATE,
  CORRUPT,
  /** Its disk fills to the last byte while it runs. */
  FULL,
  /** It is cut off from all other members. */
  ISOLATE,
  /** It hears the others, but they do not hear it. */
  MUTE,
  /** It is cut off along with a random half of the others. */
  SPLIT,
  /** It loses its link to one origin or relay. */
  CUT_LINK,
  /**
   * A byte of the table changes in the memory of an origin or a subscriber. It has a round to
   * itself.
   */
  ROT;

  boolean damagesDisk() {
    return Set.of(WIPE, RESTORE, TRUNCATE, CORRUPT).contains(this);
  }

  boolean mayEndVictim() {
    return damagesDisk() || Set.of(KILL, STOP, FULL).contains(this);
  }

  boolean needsNamespaces() {
    return this == FULL || partitions();
  }

  boolean partitions() {
    return Set.of(ISOLATE, MUTE, SPLIT, CUT_LINK).contains(this);
  }
}
