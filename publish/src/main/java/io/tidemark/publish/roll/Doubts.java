package io.tidemark.publish.roll;

import io.tidemark.core.source.Span;
import io.tidemark.publish.build.SourceState;
import io.tidemark.publish.log.Logged;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The logged changes that a job may never have read, though its stamp lies past their offsets: a
 * replay, and either of two records under one offset. Safe on any thread.
 */
final class Doubts {
  private final SourceState sources;
  private volatile @Nullable Map<String, List<Span>> reused;

  Doubts(SourceState sources) {
    this.sources = sources;
  }

  boolean cover(Logged change) {
    return change.late()
        || reused().getOrDefault(change.source(), List.of()).stream()
            .anyMatch(offsets -> offsets.contains(change.offset()));
  }

  /** Read at the first use, which comes after the upload. */
  private Map<String, List<Span>> reused() {
    Map<String, List<Span>> known = reused;
    return known != null ? known : read();
  }

  private synchronized Map<String, List<Span>> read() {
    Map<String, List<Span>> known = reused;
    if (known == null) {
      known = sources.reusedOffsets();
      reused = known;
    }
    return known;
  }
}
