package io.tidemark.follow;

import io.tidemark.api.write.EvictedNames;
import io.tidemark.core.source.Cursors;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Queues the followed cluster's {@link EvictedNames}, as they can be too many for one copy. */
final class EvictedBuckets {
  private static final int PER_COPY = 250;

  private final Map<String, String> lastNotes = new HashMap<>();
  private final Map<String, Cursors.Bookmark> waiting = new LinkedHashMap<>();

  /** Notes one that this cluster has. */
  void have(Cursors.Bookmark bucket) {
    lastNotes.put(bucket.name(), bucket.note());
  }

  void offer(Cursors.Bookmark bucket) {
    if (!bucket.note().isEmpty() && !bucket.note().equals(lastNotes.get(bucket.name()))) {
      have(bucket);
      waiting.put(bucket.name(), bucket);
    }
  }

  boolean areDue() {
    return !waiting.isEmpty();
  }

  /** Those for the next copy. */
  List<Cursors.Bookmark> take() {
    List<Cursors.Bookmark> next = waiting.values().stream().limit(PER_COPY).toList();
    next.forEach(bucket -> waiting.remove(bucket.name()));
    return next;
  }
}
