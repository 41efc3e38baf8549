package io.tidemark.publish.remote;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.core.Shards;
import io.tidemark.origin.parts.ServerRows;
import io.tidemark.publish.build.Lead;
import io.tidemark.publish.build.Question;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Workers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * The log of a share's groups, on a table server. It is read only once it is known to be the
 * origin's.
 */
record ServerLog(
    ServerRows.PartLog server, Groups groups, Supplier<Facts> facts, Lead lead, Job job)
    implements Log {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration POLL = Duration.ofMillis(2);

  @Override
  public long after() {
    return facts.get().catalog().logAfter();
  }

  @Override
  public Iterator<Batch> batches(long after, long through) {
    for (long start = System.nanoTime(); !reaches(through); LockSupport.parkNanos(POLL.toNanos())) {
      job.check();
      if (System.nanoTime() - start > PATIENCE.toNanos()) {
        throw new UncheckedIOException(
            new IOException(
                "its stream has not brought the origin's log up to position " + through));
      }
    }
    return server.batches(after, through);
  }

  private boolean reaches(long position) {
    Catalog followed = server.catalog();
    Catalog origin = facts.get().catalog();
    return followed != null
        && followed.logId().equals(origin.logId())
        && (!origin.history().hasIndex()
            || followed.history().hasEpoch(origin.history().head().epoch()))
        && !followed.history().forksFrom(origin.history())
        && server.head() >= position;
  }

  @Override
  public <T> void read(
      Workers workers, Job reader, Range range, Function<Entries, T> task, Consumer<T> results) {
    LongPredicate own = hash -> groups.hasShard(Shards.of(hash));
    Log.super.read(
        workers,
        reader,
        new Range(range.after(), range.through(), own.and(range.keys())),
        task,
        results);
  }

  /** The change there may be another group's. */
  @Override
  public long timeAt(long position) {
    return lead.ask(new Question.TimeAt(position), job);
  }
}
