package io.tidemark.replica;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Change;
import io.tidemark.core.MalformedException;
import io.tidemark.core.Tick;
import io.tidemark.core.io.Env;
import io.tidemark.store.Table;
import io.tidemark.store.TableFullException;
import io.tidemark.stream.Feed;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The state that reads see, and its way along the log: batches applied and ticks accepted. */
final class Served {
  /** About a millisecond of applying, after which other work gets its turn on the loop. */
  static final int SLICE_CHANGES = 1000;

  /** Why the log cannot be followed. */
  enum Block {
    NONE,
    /** The origins have this log's id but not the history that was applied here. */
    FORKED,
    MEMORY_FULL
  }

  private final Env env;
  private final Feed feed;
  private final Table table;
  private final LogReader reader;
  private final Trail trail = new Trail();
  private @Nullable UUID logId;
  private long chain;
  private Block block = Block.NONE;
  private long holdAt = Long.MAX_VALUE;
  private long freshAsOfNanos = Table.UNKNOWN;
  private long appliedBytes;
  private long appliedChanges;

  Served(Env env, Feed feed, Table table, Runnable wake) {
    this.env = env;
    this.feed = feed;
    this.table = table;
    this.reader = new LogReader(env, feed, wake);
  }

  /** Starts again from the state that the table has just switched to. */
  void switched(UUID newLogId, long newChain, boolean sameHistory) {
    logId = newLogId;
    chain = newChain;
    block = Block.NONE;
    holdAt = Long.MAX_VALUE;
    freshAsOfNanos = sameHistory ? freshAsOfNanos : Table.UNKNOWN;
    trail.clear();
    record();
  }

  /**
   * Applies one slice of the batches at hand, and returns their changes.
   *
   * @param afterEach run once reads show a batch
   */
  List<Change> follow(Runnable afterEach) {
    var applied = new ArrayList<Change>();
    if (!onOfferedLog()) {
      return applied;
    }
    while (applied.size() < SLICE_CHANGES && table.position() < holdAt) {
      Batch batch = reader.next(table.position());
      if (batch == null || !apply(batch, applied)) {
        break;
      }
      afterEach.run();
    }
    if (reader.foundInsideBatch(table.position())) {
      block = Block.FORKED;
    }
    acceptTick();
    return applied;
  }

  private boolean apply(Batch batch, List<Change> applied) {
    if (batch.chainBefore() != chain) {
      return stop(Block.FORKED);
    }
    List<Change> changes;
    try {
      changes = batch.changes();
    } catch (MalformedException e) {
      return stop(block);
    }
    try {
      table.apply(changes, batch.through());
    } catch (TableFullException e) {
      return stop(Block.MEMORY_FULL);
    }
    block = Block.NONE;
    chain = batch.chain();
    appliedBytes += batch.packed().length;
    appliedChanges += batch.count();
    record();
    applied.addAll(changes);
    return true;
  }

  private boolean stop(Block why) {
    block = why;
    reader.backOff();
    return false;
  }

  private void record() {
    trail.add(
        new Trail.Point(
            table.version(), table.position(), chain, table.digest(), env.clock().nanos()));
  }

  private void acceptTick() {
    Tick tick = feed.tickAt(table.position());
    if (tick == null) {
      return;
    }
    Trail.Point same = trail.at(tick.position());
    Trail.Point next = trail.after(tick.position());
    // A true tick comes before whatever was saved past it, and so before that was applied here.
    boolean wentBack = next != null && tick.atNanos() > next.reachedAtNanos();
    if (wentBack || (same != null && same.chain() != tick.chain())) {
      block = Block.FORKED;
    } else if (same != null && tick.atNanos() > freshAsOfNanos) {
      freshAsOfNanos = tick.atNanos();
      table.freshAsOf(freshAsOfNanos);
      block = block == Block.FORKED && next == null ? Block.NONE : block;
    }
  }

  /** Applies nothing past this position; {@link Long#MAX_VALUE} lifts the hold. */
  void holdAt(long position) {
    holdAt = position;
  }

  private boolean onOfferedLog() {
    Catalog catalog = feed.catalog();
    return catalog != null && catalog.logId().equals(logId);
  }

  /** Whether the origins offer another history than the one that is served. */
  boolean foreign() {
    return logId != null && feed.catalog() != null && (!onOfferedLog() || block == Block.FORKED);
  }

  /** Whether the next batch cannot be had and the origins have dropped it. */
  boolean logIsGone(Catalog catalog) {
    return reader.failing() && table.position() < catalog.logAfter();
  }

  /** Whether nothing keeps it from following the log. */
  boolean moving() {
    return onOfferedLog() && block == Block.NONE && !reader.failing();
  }

  Block block() {
    return block;
  }

  @Nullable UUID logId() {
    return logId;
  }

  long freshAsOfNanos() {
    return freshAsOfNanos;
  }

  long chain() {
    return chain;
  }

  Trail trail() {
    return trail;
  }

  /** The size of the log between two positions, by the changes seen so far. */
  long logBytes(long after, long through) {
    double bytesPerChange = (appliedBytes + 100.0) / (appliedChanges + 1);
    return (long) (Math.max(0, through - after) * bytesPerChange);
  }
}
