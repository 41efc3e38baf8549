package io.tidemark.peers;

import io.tidemark.core.Change;
import io.tidemark.rig.history.Event.Built;
import io.tidemark.rig.history.Event.Saved;
import io.tidemark.rig.model.Model;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The writer. Changes fall due at a fixed rate whatever the peer does. At every tick it sends those
 * that are due, with a refresh's next rows unless the peer is behind with its answers.
 */
final class Source {
  private static final int CHANGES_PER_MILLI = 2;
  private static final long MILLI_NANOS = 1_000_000;
  private static final int BEHIND_MILLIS = 100;

  private final Workload workload;
  private final Peer peer;
  private final int tickMillis;
  private final double rowsPerTick;
  private final Table served;
  private final List<Built> builds = new ArrayList<>();
  private final long startNanos;
  private @Nullable Refresh refresh;
  private boolean publishing;
  private boolean ended;
  private double rowsOwed;
  private int writes;
  private int lastRefreshed;
  private long position;

  Source(Workload workload, Peer peer, Duration tick, int refreshRowsPerSecond) {
    this.workload = workload;
    this.peer = peer;
    tickMillis = (int) tick.toMillis();
    rowsPerTick = refreshRowsPerSecond * tickMillis / 1000.0;
    served = Table.initial(workload);
    record(Churn.NONE);
    startNanos = System.nanoTime();
    Thread.ofPlatform().daemon().name("source").start(this::run);
  }

  private void run() {
    for (int write = 1; ; write++) {
      long lastDue = dueNanos(write + 1) - MILLI_NANOS / CHANGES_PER_MILLI;
      while (lastDue - System.nanoTime() > 0) {
        LockSupport.parkNanos(lastDue - System.nanoTime());
      }
      peer.send(nextWrite());
    }
  }

  /** When a write's first change was due, so that its wait for the tick counts. */
  long dueNanos(int write) {
    return startNanos + (write - 1) * MILLI_NANOS * tickMillis;
  }

  private synchronized List<Change> nextWrite() {
    var changes = new ArrayList<Change>();
    writes++;
    for (int i = 0; i < tickMillis * CHANGES_PER_MILLI && !ended; i++) {
      Change change = Changes.of(workload, position++);
      changes.add(change);
      served.apply(change);
      if (refresh != null) {
        refresh.note(change);
      }
    }
    boolean behind = (writes - peer.acknowledged() - 1) * tickMillis > BEHIND_MILLIS;
    if (publishing && refresh != null && !behind) {
      for (rowsOwed += rowsPerTick; rowsOwed >= 1 && !refresh.sent(); rowsOwed--) {
        List<Change> edits = refresh.nextRow(served);
        changes.addAll(edits);
        edits.forEach(served::apply);
        lastRefreshed = writes;
      }
    }
    return changes;
  }

  /** The number of the last write so far. */
  synchronized int writes() {
    return writes;
  }

  /** The number of the last write that held a refresh's row. */
  synchronized int lastRefreshed() {
    return lastRefreshed;
  }

  /** Takes a cut, and rebuilds this share of the rows as the rig's pipeline does. */
  void build(double share, boolean whole) {
    Refresh next;
    Churn churn;
    synchronized (this) {
      if (refresh != null) {
        throw new IllegalArgumentException("a script must publish each table that it builds");
      }
      churn = new Churn(builds.size(), Math.round(share * 1e6) / 1e6, whole);
      next = new Refresh(served.copy());
      refresh = next;
      record(churn);
    }
    next.build(workload, churn);
  }

  private void record(Churn churn) {
    long base = builds.size();
    long perMillion = Math.round(churn.share() * 1e6);
    int whole = churn.whole() ? 1 : 0;
    builds.add(new Built(0, 0, base + 1, base, position, churn.night(), perMillion, whole, 0, 0));
  }

  /** Starts to send the table that was last built. */
  synchronized void publish() {
    Objects.requireNonNull(refresh, "a script must build before it publishes");
    publishing = true;
    rowsOwed = 0;
  }

  /** Returns whether the refresh has been sent, and if so forgets it. */
  synchronized boolean finishRefresh() {
    if (refresh != null && refresh.sent()) {
      refresh = null;
      publishing = false;
    }
    return !publishing;
  }

  /** Makes all further writes empty, and returns the number of the last one that was not. */
  synchronized int end() {
    ended = true;
    return writes;
  }

  /** After the end, the rows by the rig's model, which shares no code with the tables here. */
  Map<String, Map<String, String>> expected() {
    var model = new Model(workload, List.of(new Saved(0, 0, position, 1, position, 0, 0)), builds);
    var rows = new HashMap<String, Map<String, String>>();
    for (int key = 0; key < workload.keys(); key++) {
      Map<String, String> row = model.row(key, model.last());
      if (row != null) {
        rows.put(workload.key(key), row);
      }
    }
    return rows;
  }
}
