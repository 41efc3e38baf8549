package io.tidemark.publish.build;

import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.Span;
import java.util.List;
import java.util.Map;

/** What work on rows needs to know of the sources. */
public interface SourceState {
  /** See {@link Cursors#hasDeadlines}. */
  boolean hasDeadlines();

  /** By source, the offsets that have stood for two records. */
  Map<String, List<Span>> reusedOffsets();

  /** The time by the log's clock. */
  long nowMillis();

  /** Whether writes are still dated by a former log's time, after a restore or a takeover. */
  default boolean isTimeHeld() {
    return false;
  }
}
