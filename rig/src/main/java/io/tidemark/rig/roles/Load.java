package io.tidemark.rig.roles;

import io.tidemark.core.Change;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Saved;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * Open-loop traffic through an {@link Outlet}. Changes fall due at a fixed rate whatever the
 * cluster does, and each keeps its due time, so time spent waiting to be sent counts against
 * freshness.
 */
final class Load {
  private static final int MAX_PER_WRITE = 1000;
  private static final long PAUSE_NANOS = 1_000_000;

  private final Outlet outlet;
  private final Ledger ledger;
  private final AtomicLong unanswered = new AtomicLong();
  private final Thread thread = Thread.ofPlatform().daemon().name("load").unstarted(this::run);
  private volatile int perSecond;
  private volatile boolean atRandom;
  private volatile boolean stopping;

  Load(Outlet outlet, Ledger ledger, int perSecond) {
    this.outlet = outlet;
    this.ledger = ledger;
    this.perSecond = perSecond;
  }

  void start() {
    thread.start();
  }

  /** Sets the rate, and returns the one before. */
  int rate(int changesPerSecond) {
    int before = perSecond;
    perSecond = changesPerSecond;
    return before;
  }

  /** Sets whether changes fall due one by one at random times, as those of a quiet table do. */
  void atRandom(boolean value) {
    atRandom = value;
  }

  /** Stops, and returns whether every write was answered in time. */
  boolean stop(Duration patience) {
    stopping = true;
    return Waits.until(patience, () -> !thread.isAlive() && unanswered.get() == 0);
  }

  /** Writes the row that tells subscribers that the run is over. */
  void markEnd() {
    send(Workload.END, 1, Event.now(), Event.now());
  }

  private void run() {
    double due = (double) Event.now();
    var random = new SplittableRandom(ledger.workload().seed());
    while (!stopping) {
      double gap = 1e6 / perSecond;
      if (atRandom) {
        long waitMicros = (long) due - Event.now();
        if (waitMicros > 0) {
          LockSupport.parkNanos(waitMicros * 1000);
        } else {
          send(ledger.take(1), 1, (long) due, (long) due);
          due += gap * random.nextExponential();
        }
        continue;
      }
      int count = (int) Math.min(MAX_PER_WRITE, Math.floor((Event.now() - due) / gap) + 1);
      if (count > 0) {
        send(ledger.take(count), count, (long) due, (long) (due + (count - 1) * gap));
        due += count * gap;
      }
      if (count < MAX_PER_WRITE) {
        LockSupport.parkNanos(PAUSE_NANOS);
      }
    }
  }

  private void send(long operation, int count, long firstDue, long lastDue) {
    List<Change> changes =
        LongStream.range(operation, operation + count)
            .mapToObj(number -> Changes.of(ledger.workload(), number))
            .toList();
    unanswered.incrementAndGet();
    outlet
        .write(changes)
        .whenComplete((saved, failure) -> {
          if (failure == null) {
            ledger.saved(
                new Saved(
                    saved.micros(),
                    operation,
                    count,
                    saved.first(),
                    saved.last(),
                    firstDue,
                    lastDue));
          } else {
            var _ = ledger.stall("a write failed: " + failure);
          }
          unanswered.decrementAndGet();
        });
  }
}
