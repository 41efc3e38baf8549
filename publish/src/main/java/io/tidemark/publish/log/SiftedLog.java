package io.tidemark.publish.log;

import io.tidemark.core.Batch;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Workers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The log for work that concerns only some keys: {@link #read} passes over the changes of all
 * others. It remembers one range, which a build and its audit then read once between them.
 */
public final class SiftedLog implements Log {
  private static final long MAX_KEPT_BYTES = 32 << 20;

  /** What a decoded change takes beside its text. */
  private static final int OBJECT_BYTES = 150;

  private final Log whole;
  private final LongPredicate keys;
  private final long keptAfter;
  private final long keptThrough;
  private final List<Logged> kept;

  private SiftedLog(Log whole, LongPredicate keys, long after, long through, List<Logged> kept) {
    this.whole = whole;
    this.keys = keys;
    this.kept = kept;
    keptAfter = after;
    keptThrough = through;
  }

  /**
   * Remembers as much of a range as fits, from its start.
   *
   * @param keys goes by their hashes, and is safe on any thread
   */
  public static Log of(RowSite site, LongPredicate keys, long after, long through, Job job) {
    var kept = new ArrayList<Logged>();
    var bytes = new long[1];
    long reached = through;
    try {
      site.log()
          .<List<Logged>>read(
              site.workers(),
              job,
              new Range(after, through, keys),
              Entries::toList,
              changes -> {
                for (Logged logged : changes) {
                  kept.add(logged);
                  bytes[0] += logged.change().size() + OBJECT_BYTES;
                  if (bytes[0] > MAX_KEPT_BYTES) {
                    throw new FullException();
                  }
                }
              });
    } catch (FullException e) {
      reached = kept.getLast().position();
    }
    return new SiftedLog(site.log(), keys, after, reached, kept);
  }

  private static final class FullException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @Override
  public <T> void read(
      Workers workers, Job job, Range range, Function<Entries, T> task, Consumer<T> results) {
    long from = Math.clamp(keptAfter, range.after(), Math.max(range.after(), range.through()));
    long to = Math.clamp(keptThrough, from, Math.max(from, range.through()));
    LongPredicate wanted = keys.and(range.keys());
    whole.read(workers, job, new Range(range.after(), from, wanted), task, results);
    if (from < to) {
      var remembered = new Range(from, to, range.keys());
      results.accept(
          task.apply(
              visitor -> kept.stream().filter(one -> has(remembered, one)).forEach(visitor)));
    }
    whole.read(workers, job, new Range(to, range.through(), wanted), task, results);
  }

  private static boolean has(Range range, Logged logged) {

    return logged.position() > range.after()
        && logged.position() <= range.through()
        && (logged.isSweep() || range.keys().test(logged.keyHash()));
  }

  @Override
  public boolean covers(@Nullable Keys wanted) {
    return wanted != null && wanted.all().stream().allMatch(key -> keys.test(key.hash()));
  }

  @Override
  public Log unsifted() {
    return whole.unsifted();
  }

  @Override
  public long after() {
    return whole.after();
  }

  @Override
  public long timeAt(long position) {
    return whole.timeAt(position);
  }

  @Override
  public @Nullable OffsetIndex offsets() {
    return whole.offsets();
  }

  @Override
  public boolean isBeingCopied() {
    return whole.isBeingCopied();
  }

  @Override
  public Iterator<Batch> batches(long after, long through) {
    return whole.batches(after, through);
  }
}
