package io.tidemark.publish;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.log.Logged;
import io.tidemark.simkit.LogHead;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** A log in memory, with each change also in a plain list for models to replay. */
final class MemoryLog implements Log {
  final List<Logged> changes = new ArrayList<>();
  final Map<String, Long> sources = new HashMap<>();
  private final NavigableMap<Long, Batch> batches = new ConcurrentSkipListMap<>();
  private final Map<String, Long> lastChanges = new HashMap<>();
  private final LogHead end = new LogHead();
  final AtomicLong batchesRead = new AtomicLong();
  long after;

  long head() {
    return changes.size();
  }

  /** A write from a source, whose offsets have gaps as Kafka's do. */
  Write from(String source, List<Change> own, RandomGenerator random) {
    var offsets = new ArrayList<Long>();
    own.forEach(_ -> offsets.add(sources.merge(source, (long) random.nextInt(1, 3), Long::sum)));
    return new Write(own, source, offsets);
  }

  Batch append(List<Write> writes) {
    var placed = new ArrayList<Write>();
    for (Write write : writes) {
      placed.add(withGap(write));
      for (int i = 0; i < write.changes().size(); i++) {
        long offset = write.source().isEmpty() ? head() + 1 : write.offsets().get(i);
        changes.add(new Logged(head() + 1, write.source(), offset, false, write.changes().get(i)));
        if (!write.source().isEmpty() || !write.onlyErasures()) {
          lastChanges.put(write.source(), offset);
        }
      }
    }
    Batch batch = end.append(0, placed);
    batches.put(batch.through(), batch);
    return batch;
  }

  /** As the ledger saves it. */
  private Write withGap(Write write) {
    long previous = lastChanges.getOrDefault(write.source(), write.source().isEmpty() ? 0L : -1L);
    long gap = write.changes().isEmpty() ? 0 : write.firstPlace(head()) - 1 - previous;
    return new Write(write.changes(), write.source(), write.offsets(), gap, write.writer());
  }

  Map<String, Long> lastChanges() {
    return Map.copyOf(lastChanges);
  }

  @Override
  public long timeAt(long position) {
    return Log.readTime(this, position);
  }

  @Override
  public long after() {
    return after;
  }

  @Override
  public Iterator<Batch> batches(long from, long through) {
    Iterator<Batch> rest = batches.tailMap(Math.max(from, after), false).values().iterator();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return rest.hasNext();
      }

      @Override
      public Batch next() {
        batchesRead.incrementAndGet();
        return rest.next();
      }
    };
  }
}
