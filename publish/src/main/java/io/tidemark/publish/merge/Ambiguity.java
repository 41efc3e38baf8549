package io.tidemark.publish.merge;

/** Why the origins cannot tell what a job did to a counter from what expired. */
public enum Ambiguity {
  /** Nothing shows what the counter was before the first increment that the build lacks. */
  PAST,
  /** The job saw other windows than the log's, so a late record looks like a correction. */
  WINDOW,
  /** The job left the counter out, and may have reset it or have dropped it as expired. */
  EXPIRY,
  /** An hourly job deleted a row that the log has since written, and may have seen it expired. */
  DELETION,
  /** A row has no tags, and a build of release 0.4.1 may have removed the last or let it expire. */
  BARE,
  /** An hourly job gave no time, and may have left out a tag that has expired since its stamp. */
  REMOVAL
}
