package io.tidemark.client.watch;

import io.tidemark.core.Shards;
import io.tidemark.replica.Staleness;
import io.tidemark.store.DivergedException;
import io.tidemark.store.Table;
import io.tidemark.store.Tap;
import io.tidemark.store.TapScan;
import io.tidemark.store.ViewExpiredException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Turns a {@link Tap}'s entries into events, a little at a time, and never waits. */
final class TapReader {
  private static final long HEARTBEAT_NANOS = Duration.ofSeconds(1).toNanos();

  /** A walk through the shards of a scan. */
  private static final class Pass {
    final IntConsumer visit;
    final Tap.Mark mark;

    /** Whether the rows told are still known if it stops half way. */
    final boolean resumable;

    int nextShard;

    Pass(Tap.Mark mark, boolean resumable, IntConsumer visit) {
      this.mark = mark;
      this.resumable = resumable;
      this.visit = visit;
    }
  }

  final Queue<WatchEvent> events = new ArrayDeque<>();

  private final WatchSource source;
  private final WatchOptions options;
  private final Tap.Request request;
  private final WatchedRows rows;
  private volatile @Nullable Tap tap;
  private @Nullable Table tapped;
  private @Nullable Pass pass;

  /** The state that the rows have once none is pending. */
  private Tap.@Nullable Mark nearing;

  /** The last state of the run before, until the next has been compared with it. */
  private @Nullable TapScan former;

  /** Why the next run starts with a reset; null if it continues the rows told. */
  private @Nullable String resetReason = "the watch has started";

  private boolean inRun;
  private boolean awaitsRescan;
  private Tap.@Nullable Mark synced;
  private long heardNanos;

  TapReader(WatchSource source, WatchOptions options, Runnable wake) {
    this.source = source;
    this.options = options;
    request = new Tap.Request(options.prefix, options.memoryBytes() / 2, wake);
    rows = new WatchedRows(options.memoryBytes() / 2, events::add);
    heardNanos = source.clock().nanos();
  }

  /** Takes one entry or one shard, which may add events. Returns false if there was none. */
  boolean advance() {
    try {
      return takeNext();
    } catch (DivergedException | ViewExpiredException e) {
      dropTap(
          e instanceof DivergedException
              ? "the table's memory was damaged"
              : "the table's former rows were freed before the watcher had read them");
      return true;
    } catch (RuntimeException | Error e) {
      startOver("the watch has thrown an exception");
      events.clear();
      throw e;
    }
  }

  private boolean takeNext() {
    WatchSource.Written served = source.served();
    Tap current = tap;
    if (current == null) {
      if (served != null) {
        tapped = served.table();
        tap = tapped.tap(request, served.writer());
        return true;
      }
    } else if (current.whyEnded() != null || (served != null && !served.table().equals(tapped))) {
      dropTap("the table was reloaded");
      return true;
    } else if (read(current)) {
      return true;
    }
    if (!inRun && isHeartbeatDue()) {
      String reason = source.reason();
      events.add(new WatchEvent.Paused(reason.isEmpty() ? "waiting for the table" : reason));
      heardNanos = source.clock().nanos();
    }
    return false;
  }

  private boolean read(Tap current) {
    current.noteReading();
    while (rows.takePending()) {
      if (!events.isEmpty()) {
        return true;
      }
    }
    Tap.Mark reached = nearing;
    if (reached != null) {
      nearing = null;
      pass = null;
      reach(current, reached);
      return true;
    }
    Pass walk = pass;
    if (walk != null) {
      walk.visit.accept(walk.nextShard++);
      if (walk.nextShard == Shards.COUNT) {
        nearing = walk.mark;
      }
      return true;
    }
    switch (current.poll()) {
      case Tap.Begin(TapScan state, Tap.Mark mark) -> begin(state, mark);
      case Tap.Step step -> {
        // A change takes tags that have expired by its time for absent.
        rows.expireBy(timeOf(current, step.mark()));
        rows.step(step.rows());
        nearing = step.mark();
      }
      case Tap.Rescan(TapScan state, Tap.Mark mark) -> {
        long formerTime = rows.time();
        rows.restartAt(timeOf(current, mark));
        pass = new Pass(mark, false, shard -> rows.age(state, shard, formerTime));
        awaitsRescan = false;
      }
      case Tap.End end -> {
        former = end.state();
        inRun = false;
      }
      case null -> {
        Tap.Mark level = current.level();
        if (level != null && (isHeartbeatDue() || !isSynced(level))) {
          reach(current, level);
        }
        return false;
      }
    }
    return true;
  }

  private void begin(TapScan state, Tap.Mark mark) {
    TapScan before = former;
    former = null;
    inRun = true;
    if (resetReason == null) {
      pass = new Pass(mark, true, shard -> rows.compare(before, state, shard));
    } else {
      events.add(new WatchEvent.Reset(resetReason));
      resetReason = null;
      rows.restartAt(mark.time());
      pass = new Pass(mark, false, shard -> rows.load(state, shard, options.tellsFirstRows));
    }
  }

  /** The rows are this state's. They equal a view of it once they have its time too. */
  private void reach(Tap current, Tap.Mark mark) {
    long time = timeOf(current, mark);
    rows.expireBy(time);
    if (rows.time() == time) {
      events.add(
          new WatchEvent.Synced(
              mark.version(),
              mark.position(),
              time,
              () -> Staleness.of(current.surelyFreshAsOfNanos(mark), source.clock())));
      synced = mark;
      heardNanos = source.clock().nanos();
    } else if (!awaitsRescan) {
      // The time is past the deadlines that are known, or the log's has replaced a wrong clock's.
      awaitsRescan = true;
      current.requestRescan();
    }
  }

  /** The rows' time goes back only if that of views has. */
  private long timeOf(Tap current, Tap.Mark mark) {
    return Math.min(Math.max(mark.time(), rows.time()), current.time());
  }

  private boolean isSynced(Tap.Mark mark) {
    return synced != null
        && synced.version() == mark.version()
        && synced.position() == mark.position()
        && synced.time() == mark.time()
        && mark.freshAsOfNanos() <= synced.freshAsOfNanos() + HEARTBEAT_NANOS;
  }

  private boolean isHeartbeatDue() {
    return source.clock().nanos() - heardNanos >= HEARTBEAT_NANOS;
  }

  /** The next tap's first state is compared with the rows told, if they are all known. */
  private void dropTap(String why) {
    Tap current = tap;
    String ended = current == null ? null : current.whyEnded();
    if (ended != null) {
      startOver(ended);
    } else if (rows.knowsAllRows() && (pass == null || pass.resumable)) {
      forgetTap();
    } else {
      startOver(why);
    }
  }

  private void startOver(String why) {
    resetReason = resetReason == null ? why : resetReason;
    rows.restartAt(0);
    forgetTap();
  }

  private void forgetTap() {
    closeTap();
    tap = null;
    tapped = null;
    rows.dropPending();
    nearing = null;
    pass = null;
    former = null;
    inRun = false;
    awaitsRescan = false;
  }

  /** Safe on any thread. */
  void closeTap() {
    Tap current = tap;
    if (current != null) {
      current.close();
    }
  }
}
