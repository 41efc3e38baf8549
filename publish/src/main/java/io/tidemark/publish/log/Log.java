package io.tidemark.publish.log;

import io.tidemark.core.Batch;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.ListedKeys;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Workers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The origin's log, as workers read it. Calls block. */
public interface Log {
  /** The changes between two positions to the keys whose hashes pass, and every sweep there. */
  record Range(long after, long through, LongPredicate keys) {}

  /** Some of the log's changes, in order. */
  interface Entries {
    void forEach(Consumer<LazyLogged> visitor);

    default List<Logged> toList() {
      var all = new ArrayList<Logged>();
      forEach(entry -> all.add(entry.decoded()));
      return all;
    }
  }

  /** Nothing at or before this position is held. */
  long after();

  /** Batches in order, starting with the one that contains {@code after + 1}. */
  Iterator<Batch> batches(long after, long through);

  /** Null if it has none. */
  default @Nullable OffsetIndex offsets() {
    return null;
  }

  /** Whether some of it is still to be copied here, and would be read from other origins. */
  default boolean isBeingCopied() {
    return false;
  }

  /** Gives each stretch of a range to a task on the workers, and takes the results in order. */
  default <T> void read(
      Workers workers, Job job, Range range, Function<Entries, T> task, Consumer<T> results) {
    OffsetIndex index = offsets();
    workers.eachStretch(
        job,
        index != null && range.keys() instanceof ListedKeys few
            ? new FoundBatches(this, index, few, range.after(), range.through())
            : range(range.after(), range.through()),
        range.after(),
        range.through(),
        batches ->
            task.apply(
                visitor -> batches.forEach(batch -> BatchEntry.forEach(batch, range, visitor))),
        results);
  }

  /** Whether {@link #read} gives the changes to these keys, or with null to all. */
  default boolean covers(@Nullable Keys keys) {
    return true;
  }

  /** The same log, which covers all keys. */
  default Log unsifted() {
    return this;
  }

  /** Visits exactly the changes to rows in a range, whose ends may fall inside batches. */
  default void forEach(long after, long through, Consumer<Logged> visitor) {
    for (var batches = range(after, through); batches.hasNext(); ) {
      Logged.forEach(batches.next(), after, through, visitor);
    }
  }

  /**
   * The Unix second of the write at a position; 0 if that was stored undated, or is no longer held.
   * Throws rather than guess. It has no default, as some logs lack other groups' changes.
   */
  long timeAt(long position);

  /** {@link #timeAt} for a log that has every group's changes. */
  static long readTime(Log log, long position) {
    if (position <= log.after()) {
      return 0;
    }
    var found = new ArrayList<Logged>();
    Logged.forEachWithSweeps(
        log.range(position - 1, position).next(), position - 1, position, found::add);
    if (found.isEmpty()) {
      throw new IllegalStateException("this log lacks the change at position " + position);
    }
    return found.getFirst().change().time();
  }

  /** The batches that overlap a range. Throws rather than skip any or end early. */
  default Iterator<Batch> range(long after, long through) {
    Iterator<Batch> batches =
        after < through ? batches(after, through) : Collections.emptyIterator();
    return new Iterator<>() {
      private long reached = after;

      @Override
      public boolean hasNext() {
        return reached < through;
      }

      @Override
      public Batch next() {
        Batch batch = batches.hasNext() ? batches.next() : null;
        if (batch == null || batch.after() > reached || batch.through() <= reached) {
          throw new IllegalStateException("this origin's log lacks position " + (reached + 1));
        }
        reached = batch.through();
        return batch;
      }
    };
  }
}
