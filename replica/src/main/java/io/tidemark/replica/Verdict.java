package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.version.VersionState;
import io.tidemark.core.version.VersionStates;
import org.jspecify.annotations.Nullable;

/** Whether a host may serve a version. Readiness, planning and the switch all go by {@link #of}. */
enum Verdict {
  /** The host may start on it, or switch to it. */
  SERVE,

  /** A host that serves it already goes on, and may repair it. No other serves it for now. */
  KEEP,

  /** The host does not even fetch it. */
  REFUSE;

  /**
   * What a host's disk says of the history that a version belongs to.
   *
   * @param served the last version that the host served, or was about to
   * @param states as the host last heard them
   */
  record Note(Kind kind, long served, VersionStates states) {
    static final Note MISSING = new Note(Kind.MISSING, 0, VersionStates.NONE);
    static final Note UNUSABLE = new Note(Kind.UNUSABLE, 0, VersionStates.NONE);

    enum Kind {
      WHOLE,
      /** The folder is new, or of a release that kept no note. */
      MISSING,
      /** It is damaged, may have missed a switch, or is of another history. */
      UNUSABLE
    }
  }

  /**
   * All that a host knows of one version.
   *
   * @param catalog null if it has none of the version's history, as when the origins have lost that
   * @param confirmed whether the origins have been heard from since the host started. Until then
   *     the catalog may be older than the note
   * @param vetoed whether the host's review has refused the version
   */
  record Evidence(
      String host, @Nullable Catalog catalog, boolean confirmed, Note note, boolean vetoed) {}

  static Verdict of(long version, Evidence known) {
    if (known.vetoed()) {
      return REFUSE;
    }
    Catalog catalog = known.catalog();
    Note note = known.note();
    if ((catalog == null || !known.confirmed()) && !noteVouches(version, known)) {
      return KEEP;
    }
    if (catalog == null) {
      return SERVE;
    }
    boolean hadItsTurn = version <= note.served();
    return switch (catalog.state(version)) {
      case LIVE, RETIRED -> SERVE;
      case HALTED, WITHDRAWN, ROLLED_BACK -> KEEP;
      // A rollback of the live version is open to all, as those who lack that have no other.
      case ROLLING ->
          hadItsTurn || catalog.undoesLive() || catalog.versionFor(known.host()) == version
              ? SERVE
              : KEEP;
      case QUEUED -> hadItsTurn ? SERVE : REFUSE;
      case UNKNOWN -> noteVouches(version, known) ? SERVE : KEEP;
    };
  }

  /** Whether the disk shows that the host has not known the version to be undone. */
  private static boolean noteVouches(long version, Evidence known) {
    Note note = known.note();
    VersionState state = note.states().get(version);
    return switch (note.kind()) {
      case WHOLE ->
          version >= note.served()
              ? !state.undone()
              : state == VersionState.LIVE || state == VersionState.RETIRED;
      case MISSING ->
          known.catalog() == null || version >= known.catalog().versionFor(known.host());
      case UNUSABLE -> false;
    };
  }

  /** Whether the host may serve the version now. */
  boolean permits(boolean servesItAlready) {
    return this == SERVE || (this == KEEP && servesItAlready);
  }
}
