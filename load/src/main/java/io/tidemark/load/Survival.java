package io.tidemark.load;

import io.tidemark.api.write.LineMessage;
import io.tidemark.client.Saved;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * How much of what a run has saved came through a restore. A backup holds no finished bookmark, so
 * one that is gone does not say. Safe on any thread.
 */
final class Survival {
  enum Verdict {
    /** The log is the one that the run last saved in. */
    SAME_LOG,
    ALL,
    NONE,
    UNKNOWN
  }

  private @Nullable Saved range;
  private Verdict verdict = Verdict.SAME_LOG;

  synchronized Saved saved(Saved next) {
    range = new Saved(range == null ? next.first() : range.first(), next.last());
    verdict = Verdict.SAME_LOG;
    return next;
  }

  synchronized void moved(UUID from, LineMessage.Former former) {
    if (range == null || !former.logId().equals(from)) {
      verdict = Verdict.UNKNOWN;
    } else if (range.last() <= former.position()) {
      verdict = Verdict.ALL;
    } else {
      verdict = range.first() > former.position() ? Verdict.NONE : Verdict.UNKNOWN;
    }
    range = null;
  }

  synchronized Verdict verdict() {
    return verdict;
  }
}
