package io.tidemark.store;

import io.tidemark.core.BatchIndex;
import io.tidemark.core.Change;
import io.tidemark.store.Portions.Portion;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Replays a long stretch of the log on a stage shard by shard, and not in the order of time. So a
 * row is written once for many changes, and other threads can work on many shards side by side.
 *
 * <p>First the whole stretch is {@linkplain #sort sorted} and {@linkplain #add added}. After {@link
 * #endAt}, {@linkplain #nextTask tasks} work out rows and {@link #work} links them. That may begin
 * while a snapshot is still being loaded, on the shards that have come. Until {@link #finish} the
 * stage keeps its old position, holds no whole state, and takes no other changes.
 *
 * <p>Belongs to the table's writer, but for {@link #sort} and the tasks.
 */
public final class Replay {
  /** A small change to a row in a bucket, or to a new one, takes a header and a slot too. */
  private static final int GROWTH_BYTES_A_CHANGE = 64;

  /** A portion's rows, on their way from a task to the stage. */
  private static final class Share {
    final Portion portion;
    final Lookahead lookahead;
    int linked;

    Share(Portion portion, Lookahead lookahead) {
      this.portion = portion;
      this.lookahead = lookahead;
    }
  }

  private final Stage stage;
  private final Table table;
  private final Engine engine;
  private final LongPredicate concernsStage;
  private final SortedLog log = new SortedLog();
  private final Portions portions = new Portions();
  private final List<Share> shares = new ArrayList<>();

  /** One sweep at the end, by a shard's latest horizon, does what all along the way would. */
  private final TreeMap<Integer, Long> horizons = new TreeMap<>();

  private long through = -1;
  private long changes;
  private long linkedBytes;

  Replay(Stage stage, Table table, LongPredicate concernsStage) {
    this.stage = stage;
    this.table = table;
    this.engine = table.engine();
    this.concernsStage = concernsStage;
  }

  /** Takes what concerns the stage out of some batches. Safe on any thread. */
  public SortedLog.Run sort(List<BatchIndex> batches) {
    batches.forEach(stage::requireGroups);
    return log.sort(batches, concernsStage);
  }

  /** Takes the run that follows the last. */
  public void add(SortedLog.Run run) {
    Table.require(through < 0, "the replay has all its log");
    portions.add(run);
    changes += run.changes();
    engine.sortedLogBytes += run.memory().byteSize();
    for (Change sweep : run.sweeps()) {
      for (int shard = sweep.firstShard(); shard < sweep.endShard(); shard++) {
        if (table.groups().hasShard(shard)) {
          horizons.merge(shard, sweep.time(), Math::max);
        }
      }
    }
  }

  /** The memory that the log takes so far, or that the stage may gain by it if that is more. */
  public long bytes() {
    return Math.max(engine.sortedLogBytes, portions.totalBytes() + GROWTH_BYTES_A_CHANGE * changes);
  }

  /** How many of its changes concern the stage. */
  public long changes() {
    return changes;
  }

  /** The runs that have been added lead to this position, and no more will come. */
  public void endAt(long position) {
    stage.requireMayReach(position);
    through = position;
    portions.end();
    log.dropBuffers();
  }

  /** A task for another thread; null if there is none for now, or so many are out already. */
  public @Nullable Runnable nextTask(int most) {
    Portion portion = shares.size() < most ? portions.next(stage.placedShards()) : null;
    if (portion == null) {
      return null;
    }
    Shard[] shards = stage.shards();
    var lookahead = new Lookahead(engine, (tools, rows) -> tools.workOut(rows, shards));
    shares.add(new Share(portion, lookahead));
    return () -> {
      List<Change> own =
          log.read(portion.runs(), portion.firstShard(), portion.endShard(), portion.bytes());
      lookahead.of(RowChanges.group(own, table.groups())).run();
    };
  }

  /** Whether any task is out, or its rows have yet to be linked. */
  public boolean hasTasks() {
    return !shares.isEmpty();
  }

  /**
   * Links about {@code budget} rows of a task that is done, and tells whether there was one.
   *
   * @throws TableFullException if they do not fit. It may be called again, as may {@link #finish}
   */
  public boolean work(int budget) {
    for (Share share : shares) {
      if (share.lookahead.isDone()) {
        link(share, budget);
        return true;
      }
    }
    return false;
  }

  private void link(Share share, int budget) {
    List<RowChanges> all = share.lookahead.rows();
    List<RowChanges> rows = all.subList(share.linked, Math.min(share.linked + budget, all.size()));
    try {
      stage.replayAhead(rows);
    } catch (TableFullException e) {
      // What the tasks have pinned may be all that is in the way. The writer can do without them.
      shares.forEach(each -> each.lookahead.close());
      stage.replayAhead(rows);
    }
    share.linked += rows.size();
    if (share.linked == all.size()) {
      share.lookahead.close();
      shares.remove(share);
      portions.applied(share.portion);
      linkedBytes += share.portion.bytes();
    }
  }

  /** The share of its changes that have been linked, from 0 to 1. */
  public double progress() {
    return (double) linkedBytes / (double) Math.max(1, portions.totalBytes());
  }

  /** Whether all but {@link #finish} has been done. */
  public boolean isLinked() {
    return through >= 0 && shares.isEmpty() && !portions.anyWaits();
  }

  /**
   * Sweeps some shards, or else moves the stage to its new position and returns true. The stage
   * must have all its chunks.
   */
  public boolean finish(int budget) {
    Table.require(isLinked(), "the replay has rows left");
    stage.seal();
    Shard[] shards = stage.shards();
    for (int left = budget; !horizons.isEmpty(); ) {
      if (left <= 0) {
        return false;
      }
      var next = horizons.firstEntry();
      left -= 1 + shards[next.getKey()].rows;
      var sweep = Change.sweepShards(next.getKey(), next.getKey() + 1).at(next.getValue());
      stage.replayAhead(
          RowChanges.group(Sweep.expand(List.of(sweep), shards, shards), table.groups()));
      horizons.remove(next.getKey());
    }
    close();
    stage.onReplayed(through);
    return true;
  }

  void close() {
    shares.forEach(share -> share.lookahead.close());
    shares.clear();
    log.close();
    engine.sortedLogBytes = 0;
  }
}
