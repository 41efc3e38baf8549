package io.tidemark.publish.build;

import io.tidemark.core.Batch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;

/**
 * Which offsets of each source lie in each stretch of the log, so that a stamp is found without
 * reading the stretches between its ends. It is kept in memory, and what it lacks is read when it
 * is wanted. Safe on any thread.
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

  /** For the one thread that calls {@link #follow}. */
  private long followed;

  /** {@code end} gives the last position that the log holds. */
  public OffsetIndex(Log log, Workers workers, LongSupplier end) {
    this(log, workers, end, STRETCH);
  }

  OffsetIndex(Log log, Workers workers, LongSupplier end, int size) {
    this.log = log;
    this.workers = workers;
    this.end = end;
    this.size = size;
  }

  /** Stretches end at the multiples of this. */
  int size() {
    return size;
  }

  /** Takes in the newest whole stretch, unless it has tried that. For a chore to call often. */
  public void follow() {
    long last = end.getAsLong() / size * size;
    if (last > followed && last - size > log.after()) {
      followed = last;
      read(last, new Job());
    }
    byEnd.headMap(log.after() + size).clear();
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
    workers.<Map<String, Places>>eachStretch(
        job,
        log,
        after,
        through,
        OffsetIndex::placesIn,
        more -> more.forEach((axis, places) -> axes.merge(axis.intern(), places, Places::with)));
    var stretch = new Stretch(after, through, firstChain, chain, Map.copyOf(axes));
    byEnd.put(through, stretch);
    return stretch;
  }

  /** A batch that spans the end of a stretch counts in both. */
  private static Map<String, Places> placesIn(List<Batch> batches) {
    var axes = new HashMap<String, Places>();
    for (Batch batch : batches) {
      Placed.forEach(
          batch,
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
