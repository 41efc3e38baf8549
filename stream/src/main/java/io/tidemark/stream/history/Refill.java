package io.tidemark.stream.history;

import io.tidemark.core.Failures;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.log.BatchLog;
import io.tidemark.stream.log.Live;
import io.tidemark.stream.log.LogRanges;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes gaps in the log on disk, from memory or from upstream. */
public final class Refill {
  private static final Logger LOG = LoggerFactory.getLogger(Refill.class);

  private final Live live;
  private final BatchLog log;
  private final History history;
  private final ReadAhead ahead;
  private boolean mending;
  private long previousHead;
  private volatile @Nullable LostLog lost;

  public Refill(Env env, Live live, BatchLog log, History history, StreamSettings settings) {
    this.ahead = new ReadAhead(env, history, settings.heapShareBytes());
    this.live = live;
    this.log = log;
    this.history = history;
  }

  /**
   * Completes once the range is written, but for what the origins drop meanwhile. Fails when it
   * gets stuck.
   */
  public CompletableFuture<Void> fill(long after, long through) {
    var done = new CompletableFuture<Void>();
    ReadAhead.Reader reader = ahead.new Reader();
    step(after, through, reader, done);
    done.whenComplete((_, _) -> reader.stop());
    return done;
  }

  /**
   * Fills in the background, up to the head at the previous call: the stream is still writing the
   * rest.
   */
  public void mend(long after) {
    long through = Math.min(live.head(), Math.max(previousHead, live.window().after()));
    previousHead = live.head();
    if (!mending && log.problem() == null && log.held().firstGap(after, through) != null) {
      mending = true;
      fill(after, through)
          .whenComplete((_, failure) -> {
            mending = false;
            if (failure != null) {
              LOG.debug("the log after position {} still has a gap", after, failure);
            }
          });
    }
  }

  /**
   * The gap that a fill last found on every source too, while it is still there. Safe on any
   * thread.
   */
  public @Nullable LostLog lost() {
    LostLog last = lost;
    return last == null || log.held().hasAfter(last.after()) ? null : last;
  }

  private void noteIfLost(LogRanges.Stretch gap, Throwable failure) {
    if (failure instanceof HistoryFetch.MissingEverywhere missing
        && log.problem() == null
        && !log.isQueued(gap.after())) {
      lost = new LostLog(gap.after(), Math.min(gap.through(), missing.through), missing.sources);
    }
  }

  private void step(
      long after, long through, ReadAhead.Reader reader, CompletableFuture<Void> done) {
    LogRanges.Stretch gap = log.held().firstGap(Math.max(after, history.logAfter()), through);
    if (gap == null) {
      done.complete(null);
      return;
    }
    int era = history.era();
    // A relay's reads are shared with its children's, and paced by its parents.
    (history.role() == Role.ORIGIN
            ? reader.read(gap.after(), gap.through())
            : history.read(gap.after(), gap.through()))
        .thenCompose(batches -> {
          if (era == history.era()) {
            log.add(batches);
          }
          return log.flush();
        })
        .whenComplete((_, failure) -> {
          if (failure != null && era == history.era() && history.logAfter() > gap.after()) {
            step(after, through, reader, done);
          } else if (failure != null) {
            noteIfLost(gap, Failures.cause(failure));
            done.completeExceptionally(failure);
          } else if (era != history.era() || !log.held().hasAfter(gap.after())) {
            done.completeExceptionally(
                new IOException("the log after position " + gap.after() + " was not stored"));
          } else {
            // From the start, as what came may have shown the log before it to be of another
            // history.
            step(after, through, reader, done);
          }
        });
  }
}
