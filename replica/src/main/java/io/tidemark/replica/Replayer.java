package io.tidemark.replica;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Decoder;
import io.tidemark.core.Groups;
import io.tidemark.store.Replay;
import io.tidemark.store.Stage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Replays the log on a stage. Workers unpack it, pick out the changes to staged rows and work out
 * those rows, a few stretches ahead. That leaves the loop only the copying.
 */
final class Replayer {
  private static final int MOST_UNDER_WAY = 6;

  /** A stretch is to have about so many changes that concern the stage. */
  private static final int PICKED_CHANGES = 300;

  private static final int MOST_CHANGES = 8000;

  /** Bounds the heap that the stretches under way take. */
  private static final int MOST_RAW_BYTES = 4 << 20;

  private record Stretch(
      List<Batch> batches, long rawBytes, Replay replay, CompletableFuture<Void> prepared) {
    long through() {
      return batches.getLast().through();
    }
  }

  private final ReplicaParts parts;
  private final Runnable wake;
  private final LogReader reader;
  private final Deque<Stretch> underWay = new ArrayDeque<>();
  private int stretchChanges = PICKED_CHANGES;

  /** Whether the last stretch ended where the goal was then. */
  private boolean closing;

  private long chain;
  private long bytes;

  Replayer(ReplicaParts parts, Runnable wake) {
    this.parts = parts;
    this.wake = wake;
    reader = new LogReader(parts.env(), parts.feed(), wake);
  }

  /** The stage has this hash chain, and nothing has been replayed. */
  void startAt(long firstChain) {
    chain = firstChain;
  }

  /** Brings the stage closer to a position, and tells whether it could. */
  boolean advance(Stage staged, long goal) {
    boolean advanced = step(staged, goal);
    if (underWay.isEmpty()) {
      reader.turn().release();
    }
    return advanced;
  }

  private boolean step(Stage staged, long goal) {
    Stretch first = underWay.peek();
    if (first != null && first.batches.getFirst().after() != staged.position()) {
      close();
    }
    // The table moves on while a worker is at it, so only the loop itself can take the last step.
    if (closing && underWay.isEmpty()) {
      start(staged, goal, MOST_CHANGES, Runnable::run);
    }
    // Handing a stretch to a worker may have to start a thread.
    long endNanos = parts.env().clock().nanos() + Staging.SLICE_NANOS;
    boolean outOfTime = false;
    while (!outOfTime && hasRoom() && start(staged, goal, stretchChanges, parts.budget()::work)) {
      outOfTime = parts.env().clock().nanos() > endNanos;
    }
    if (underWay.isEmpty() || !underWay.element().prepared.isDone()) {
      return outOfTime;
    }
    replay(staged, underWay.remove());
    return true;
  }

  private boolean hasRoom() {
    return !closing
        && underWay.size() < MOST_UNDER_WAY
        && underWay.stream().mapToLong(Stretch::rawBytes).sum() < MOST_RAW_BYTES
        && (underWay.isEmpty() || !reader.turn().isOver())
        && reader.turn().take();
  }

  private boolean start(Stage staged, long goal, int changes, Executor thread) {
    Stretch last = underWay.peekLast();
    long through = last == null ? staged.position() : last.through();
    long linked = last == null ? chain : last.batches.getLast().chain();
    var batches = new ArrayList<Batch>();
    var limit = new UnpackLimit(changes);
    for (Batch batch; !limit.full() && through < goal && (batch = reader.next(through)) != null; ) {
      Decoder.require(batch.chainBefore() == linked, "the log does not continue its snapshot");
      Decoder.require(batch.through() <= goal, Staging.OFF_THE_TABLE);
      limit.add(batch);
      batches.add(batch);
      linked = batch.chain();
      through = batch.through();
    }
    closing = through == goal;
    if (batches.isEmpty()) {
      return false;
    }
    Replay replay = staged.newReplay();
    Groups groups = parts.table().groups();
    var prepared =
        CompletableFuture.runAsync(() -> replay.prepare(changesOf(batches, groups)), thread);
    prepared.whenCompleteAsync((_, _) -> wake.run(), parts.env().loop());
    underWay.add(new Stretch(batches, limit.rawBytes(), replay, prepared));
    return true;
  }

  private static List<Change> changesOf(List<Batch> batches, Groups groups) {
    var changes = new ArrayList<Change>();
    batches.forEach(batch -> changes.addAll(batch.changes(groups)));
    return changes;
  }

  private void replay(Stage staged, Stretch stretch) {
    long changes = stretch.through() - staged.position();
    try (Replay replay = stretch.replay) {
      if (stretch.prepared.isCompletedExceptionally()) {
        rethrow(stretch.prepared.exceptionNow());
      }
      staged.replay(replay, stretch.through());
      stretchChanges =
          Math.clamp(
              changes * PICKED_CHANGES / (replay.changes() + 1), PICKED_CHANGES, MOST_CHANGES);
    }
    chain = stretch.batches.getLast().chain();
    bytes += stretch.batches.stream().mapToLong(batch -> batch.packed().length).sum();
  }

  private static void rethrow(Throwable failure) {
    if (failure instanceof Error error) {
      throw error;
    }
    throw (RuntimeException) failure;
  }

  /** The hash chain at the position to which it has brought the stage. */
  long chain() {
    return chain;
  }

  /** The size of the log that it has replayed. */
  long bytes() {
    return bytes;
  }

  /** Whether it waits for log that cannot be had. */
  boolean lacksLog() {
    return reader.failing();
  }

  /** Drops what is under way. It can go on afterwards. */
  void close() {
    underWay.forEach(stretch -> stretch.replay.close());
    underWay.clear();
    reader.turn().leave();
    closing = false;
  }
}
