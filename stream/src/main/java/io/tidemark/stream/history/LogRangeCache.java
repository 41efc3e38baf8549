package io.tidemark.stream.history;

import io.tidemark.core.Batch;
import io.tidemark.core.io.Loop;
import io.tidemark.stream.log.Batches;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Stretches of old log that were read lately, so that a crowd costs one read. */
final class LogRangeCache {
  private static final Duration UNREAD = Duration.ofMillis(500);

  private final Loop loop;
  private final LongSupplier limitBytes;
  private final LongSupplier heapShareBytes;
  private final TreeMap<Long, List<Batch>> byAfter = new TreeMap<>();
  private final ArrayDeque<Long> oldestFirst = new ArrayDeque<>();
  private long bytes;
  private boolean watched;
  private boolean readLately;

  /** One stretch may pass the limit, but stays past the share of the heap only while it is read. */
  LogRangeCache(Loop loop, LongSupplier limitBytes, LongSupplier heapShareBytes) {
    this.loop = loop;
    this.heapShareBytes = heapShareBytes;
    this.limitBytes = limitBytes;
  }

  void put(List<Batch> batches) {
    long after = batches.getFirst().after();
    if (byAfter.putIfAbsent(after, batches) == null) {
      oldestFirst.add(after);
      bytes += Batches.weight(batches);
    }
    while (bytes > limitBytes.getAsLong() && oldestFirst.size() > 1) {
      bytes -= Batches.weight(Objects.requireNonNull(byAfter.remove(oldestFirst.remove())));
    }
    readLately = watched;
    watch();
  }

  private void watch() {
    if (!watched && bytes > heapShareBytes.getAsLong()) {
      watched = true;
      loop.schedule(UNREAD, this::dropIfUnread);
    }
  }

  private void dropIfUnread() {
    if (!readLately) {
      clear();
    }
    watched = false;
    readLately = false;
    watch();
  }

  /** Some batches after the position; none if it is not cached. */
  List<Batch> read(long after, long through) {
    Map.Entry<Long, List<Batch>> stretch = byAfter.floorEntry(after);
    List<Batch> found =
        stretch == null
            ? List.of()
            : Batches.take(Batches.after(stretch.getValue(), after), through, Batches.READ_BYTES);
    readLately |= !found.isEmpty();
    return found;
  }

  /** Where the next cached stretch starts. */
  long next(long after) {
    return Objects.requireNonNullElse(byAfter.higherKey(after), Long.MAX_VALUE);
  }

  void clear() {
    byAfter.clear();
    oldestFirst.clear();
    bytes = 0;
  }
}
