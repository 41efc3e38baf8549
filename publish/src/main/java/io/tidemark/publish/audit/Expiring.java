package io.tidemark.publish.audit;

import io.tidemark.core.Change;
import io.tidemark.core.Deadlines;
import io.tidemark.core.TagCursor;
import java.time.Duration;
import java.time.Instant;

/** Tells which tags prove nothing about a stamp, as expiry may explain what a build has of them. */
final class Expiring {
  /** A job may drop what will have expired by the time that its build is live. */
  private static final Duration MARGIN = Duration.ofDays(1);

  private Expiring() {}

  /**
   * A counter's window may have opened before any change that the audit reads, and end any time.
   */
  static boolean test(Change change, TagCursor tag) {
    return tag.deadline() != Deadlines.NEVER
        && (change.op() == Change.Op.INCREMENT
            || tag.deadline()
                <= Math.max(change.time(), Instant.now().getEpochSecond()) + MARGIN.toSeconds());
  }
}
