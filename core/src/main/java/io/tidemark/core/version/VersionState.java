package io.tidemark.core.version;

import java.util.Locale;

/** What has become of a version. The order of the constants is stored, so add only at the end. */
public enum VersionState {
  /** Later than the catalog, or so old that the origins no longer record it. */
  UNKNOWN,
  QUEUED,
  ROLLING,
  LIVE,
  /** Replaced by a later version, with nothing against it. */
  RETIRED,
  /** Stopped on its way out, and some hosts may still serve it. */
  HALTED,
  /** Taken from the queue, or halted and since replaced everywhere. */
  WITHDRAWN,
  /** It went live, and a rollback has undone it or is undoing it. */
  ROLLED_BACK;

  /** Whether it was stopped or rolled back. */
  public boolean undone() {
    return this == HALTED || this == WITHDRAWN || this == ROLLED_BACK;
  }

  public String words() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
