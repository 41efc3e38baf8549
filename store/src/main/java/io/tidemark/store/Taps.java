package io.tidemark.store;

import io.tidemark.core.Change;
import io.tidemark.core.io.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The writer's side of a table's {@linkplain Tap taps}.
 *
 * <p>Whatever cannot be told row by row ends a tap's run: a switch, shards that refuse reads, and a
 * step that is too large to copy. Its next run begins once the table is sound and its queue has
 * room.
 */
final class Taps {
  /** How long a reader may do nothing while its tap holds rows. */
  static final Duration PATIENCE = Duration.ofMinutes(1);

  /** What a scan takes of the heap. */
  private static final int SCAN_BYTES = 400 << 10;

  private static final String TOO_SLOW = "the watcher was too slow";

  private final Table table;
  private final Clock clock;
  private final List<Tap> open = new ArrayList<>();

  /** A run that began during a step would have the step neither in its scan nor in its queue. */
  private boolean stepping;

  Taps(Table table, Clock clock) {
    this.table = table;
    this.clock = clock;
  }

  boolean isEmpty() {
    return open.isEmpty();
  }

  void add(Tap tap) {
    tap.unreadSinceNanos = clock.nanos();
    open.add(tap);
    tend();
  }

  /** Runs the step that applies these changes, and queues the rows that it replaces. */
  void around(List<Change> changes, Runnable apply) {
    open.removeIf(Taps::release);
    var step = new TappedStep(table, running(), changes);
    endRuns(step.copyBefore());
    stepping = true;
    try {
      apply.run();
    } finally {
      stepping = false;
    }
    boolean sound = step.copyAfter();
    Tap.Mark mark = mark();
    for (TappedStep.Share share : step.shares()) {
      Tap tap = share.tap;
      if (!sound) {
        endRun(tap, null);
      } else if (share.bytes > tap.roomBytes() && !tap.holdsScans()) {
        tap.end(TOO_SLOW);
      } else {
        if (share.bytes > 0) {
          tap.reached = null; // The reader may take the step before the next line runs.
          tap.add(new Tap.Step(share.rows(), mark), share.bytes);
        }
        tap.reached = mark;
        // A reader that is busy with a scan is not slow, and would never finish if it started over.
        if (tap.roomBytes() < tap.limitBytes / 2 && tap.holdsScans()) {
          endRuns(List.of(tap));
        }
      }
    }
    beginRuns();
  }

  private List<Tap> running() {
    return open.stream().filter(tap -> tap.reached != null).toList();
  }

  /** Comes before a switch, and when shards start to refuse reads. */
  void endRuns() {
    endRuns(running());
  }

  private void endRuns(List<Tap> taps) {
    List<LocalScan> scans = scans(taps.size());
    for (int i = 0; i < taps.size(); i++) {
      endRun(taps.get(i), scans.get(i));
    }
  }

  private static void endRun(Tap tap, @Nullable LocalScan last) {
    tap.reached = null;
    tap.add(new Tap.End(last == null ? null : tap.hold(last)), 0);
  }

  private void beginRuns() {
    List<Tap> due =
        open.stream()
            .filter(tap -> tap.reached == null && tap.roomBytes() >= tap.limitBytes / 4 * 3)
            .toList();
    if (due.isEmpty() || !table.isSound()) {
      return;
    }
    List<LocalScan> scans = scans(due.size());
    Tap.Mark mark = mark();
    for (int i = 0; i < due.size(); i++) {
      Tap tap = due.get(i);
      tap.add(new Tap.Begin(tap.hold(scans.get(i)), mark), scanBytes(tap));
      tap.reached = mark;
    }
  }

  private static long scanBytes(Tap tap) {
    return Math.min(2 * SCAN_BYTES, tap.limitBytes / 8);
  }

  private List<LocalScan> scans(int count) {
    var scans = new ArrayList<LocalScan>();
    while (scans.size() < count) {
      scans.add(scans.isEmpty() ? table.localScan() : scans.getFirst().duplicate());
    }
    return scans;
  }

  private Tap.Mark mark() {
    State state = Objects.requireNonNull(table.state());
    return new Tap.Mark(
        state.version(),
        state.position(),
        table.engine().viewClock.seconds(),
        state.freshAsOfNanos());
  }

  /** Ends the taps whose readers have stopped, and gives the others the scans that are due. */
  void tend() {
    if (stepping || open.isEmpty() || !table.loaded() || table.torn()) {
      return;
    }
    long now = clock.nanos();
    for (Tap tap : open) {
      boolean holdsRows = tap.holdsScans() || tap.roomBytes() < tap.limitBytes;
      if (tap.read || !holdsRows) {
        tap.read = false;
        tap.unreadSinceNanos = now;
      } else if (now - tap.unreadSinceNanos > PATIENCE.toNanos()) {
        tap.end(TOO_SLOW);
      }
    }
    open.removeIf(Taps::release);
    beginRuns();
    for (Tap tap : running()) {
      if (tap.wantsRescan) {
        tap.wantsRescan = false;
        tap.add(new Tap.Rescan(tap.hold(table.localScan()), mark()), 0);
      }
    }
  }

  /** A tap that its reader closed may have been given more at that moment. */
  private static boolean release(Tap tap) {
    boolean ended = tap.whyEnded() != null;
    if (ended) {
      tap.close();
    }
    return ended;
  }

  /** Takes back the memory that their scans hold. */
  void closeScans() {
    open.forEach(Tap::closeScans);
  }

  void close() {
    open.forEach(Tap::closeScans);
    running().forEach(tap -> endRun(tap, null));
    open.clear();
  }
}
