package io.tidemark.stream.history;

import io.tidemark.core.Failures;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.log.BatchLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the retained log that an origin lacks from before its tables' snapshots, while it serves.
 * It goes a block at a time, newest first, as builds mostly need the newest and the oldest is about
 * to be dropped. Used on the loop.
 */
public final class OldLogCopy {
  private static final Logger LOG = LoggerFactory.getLogger(OldLogCopy.class);

  /** The first block, which takes about a second at a gigabit. */
  private static final int STRETCHES_A_BLOCK = 32;

  /**
   * The link idles for three round trips between two blocks, so they double up to so many times the
   * first. A restart ends its block before it serves, so they grow no further.
   */
  private static final int MOST_GROWTH = 8;

  private final BatchLog log;
  private final History history;
  private final Refill refill;
  private final long blockChanges;

  /** The log is still to be copied through this position; 0 if none is. */
  private volatile long through;

  private volatile long after;
  private boolean running;
  private int growth = 1;

  public OldLogCopy(BatchLog log, History history, Refill refill, StreamSettings settings) {
    this.log = log;
    this.history = history;
    this.refill = refill;
    this.blockChanges = STRETCHES_A_BLOCK * settings.sealedChanges();
  }

  /**
   * Takes on the start of the retained log, up to what is needed at once, and returns where that
   * ends. It takes on nothing that follows log on the disk: only closing the gap shows that to be
   * of this history.
   */
  public long defer(long retainedAfter, long neededAfter) {
    long end = log.held().through() == 0 ? neededAfter : Math.min(neededAfter, log.held().after());
    after = retainedAfter;
    through = end - retainedAfter > blockChanges ? end : 0;
    return Math.max(retainedAfter, through);
  }

  /** Through where the retained log is still to be copied; 0 if none is. Safe on any thread. */
  public long through() {
    return through;
  }

  /** Where that starts. Safe on any thread. */
  public long after() {
    return after;
  }

  /** Goes on, unless it is under way or done, with the log that is kept after this position. */
  public void resume(long droppedThrough) {
    after = Math.max(Math.max(after, droppedThrough), history.logAfter());
    if (running || through == 0) {
      return;
    }
    running = true;
    long end = through;
    long start = Math.max(after, end - growth * blockChanges);
    refill
        .fill(start, end)
        .thenCompose(_ -> log.sync())
        .whenComplete((_, failure) -> {
          running = false;
          if (failure != null) {
            LOG.debug(
                "the log after position {} is not copied yet: {}",
                start,
                Failures.describe(failure));
          } else if (through == end && start <= after) {
            through = 0;
            LOG.info("this origin has copied all of the retained log");
          } else if (through == end) {
            through = start;
            growth = Math.min(MOST_GROWTH, 2 * growth);
            resume(after);
          }
        });
  }
}
