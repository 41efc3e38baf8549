package io.tidemark.publish.log;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchIndex;
import io.tidemark.publish.rows.ListedKeys;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Workers;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Which offsets of each source lie in each stretch of the log, so that a stamp is found without
 * reading the stretches between its ends. It is kept in memory, and what it lacks is read when it
 * is wanted. The same pass fills a {@link KeyIndex}. Safe on any thread.
 */
public final class OffsetIndex {
  /**
   * 48 hours at 20,000 changes a second are 6,600 stretches, of about 100 bytes for each source.
   */
  private static final int STRETCH = 1 << 19;

  /**
   * One axis of a {@link Stamp} in a stretch.
   *
   * @param least the lowest place of a change
   * @param most the highest, leaving out erasures that have no source
   * @param previous the lowest place that a write names as that of the change before it
   */
  record Places(long least, long most, long previous) {
    Places with(Places other) {
      return new Places(
          Math.min(least, other.least),
          Math.max(most, other.most),
          Math.min(previous, other.previous));
    }
  }

  /** The chains are those of the batches that hold its two ends. */
  record Stretch(long after, long through, long firstChain, long chain, Map<String, Places> axes) {}

  private final Log log;
  private final Workers workers;
  private final LongSupplier end;
  private final int size;
  private final ConcurrentSkipListMap<Long, Stretch> byEnd = new ConcurrentSkipListMap<>();

  private final KeyIndex keys;

  /** The ends of the stretches that {@link #follow} has tried. For the one thread that calls it. */
  private final NavigableSet<Long> followed = new TreeSet<>();

  /** {@code end} gives the last position that the log holds. */
  public OffsetIndex(Log log, Workers workers, LongSupplier end, Path scratch) {
    this(log, workers, end, scratch, STRETCH);
  }

  OffsetIndex(Log log, Workers workers, LongSupplier end, Path scratch, int size) {
    keys = new KeyIndex(scratch, size);
    this.log = log;
    this.workers = workers;
    this.end = end;
    this.size = size;
  }

  /** Stretches end at the multiples of this. */
  int size() {
    return size;
  }

  /**
   * Takes in the newest of the recent stretches that it has not tried. For a chore to call often.
   */
  public void follow() {
    if (log.isBeingCopied()) {
      return;
    }
    long last = end.getAsLong() / size * size;
    long first = Math.max(log.after() + size, last - (KeyIndex.STRETCHES - 1L) * size);
    byEnd.headMap(log.after() + size).clear();
    keys.dropBefore(first);
    followed.headSet(first).clear();
    for (long through = last; through >= first && through > log.after() + size; through -= size) {
      if (followed.add(through) && !keys.has(through)) {
        read(through, new Job());
        return;
      }
    }
  }

  /** See {@link KeyIndex#find}. */
  @Nullable BitSet find(long through, ListedKeys wanted) {
    return keys.has(through) && through <= end.getAsLong()
        ? keys.find(through, chainAt(through), wanted)
        : null;
  }

  /** The chain of the batch that holds a position. */
  long chainAt(long position) {
    return log.range(position - 1, position).next().chain();
  }

  /**
   * The stretch that ends here. The log must hold the position before it too.
   *
   * @param chain what {@link #chainAt} gives for its end, as a log that had forked may be mended
   */
  Stretch endingAt(long through, long chain, Job job) {
    Stretch known = byEnd.get(through);
    return known != null && known.chain() == chain ? known : read(through, job);
  }

  private Stretch read(long through, Job job) {
    long after = through - size;
    long firstChain = chainAt(after);
    long chain = chainAt(through);
    var axes = new HashMap<String, Places>();
    KeyIndex.Entries entries = keys.entries(through);
    workers.<Map<String, Places>>eachStretch(
        job,
        log,
        after,
        through,
        batches -> placesIn(batches, entries),
        more -> more.forEach((axis, places) -> axes.merge(axis.intern(), places, Places::with)));
    var stretch = new Stretch(after, through, firstChain, chain, Map.copyOf(axes));
    byEnd.put(through, stretch);
    if (end.getAsLong() - through < (long) KeyIndex.STRETCHES * size) {
      entries.file(chain);
    }
    return stretch;
  }

  /** A batch that spans the end of a stretch counts in both. */
  private static Map<String, Places> placesIn(List<Batch> batches, KeyIndex.Entries entries) {
    var axes = new HashMap<String, Places>();
    for (Batch batch : batches) {
      var whole = BatchIndex.of(batch);
      entries.add(whole);
      Placed.forEach(
          whole,
          write -> {
            long least = Long.MAX_VALUE;
            long most = Long.MIN_VALUE;
            for (int i = 0; i < write.count(); i++) {
              least = write.isSweep(i) ? least : Math.min(least, write.place(i));
              most = write.needsNoPlace(i) ? most : Math.max(most, write.place(i));
            }
            axes.merge(write.axis(), new Places(least, most, write.previous()), Places::with);
          });
    }
    return axes;
  }
}
