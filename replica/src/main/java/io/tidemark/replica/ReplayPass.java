package io.tidemark.replica;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.CursorMove;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.store.Replay;
import io.tidemark.store.SortedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link Replay}: reads the log for it, and gives its tasks to workers. It takes as much
 * log as it has memory for, and stops short of any that cannot be had or does not continue the
 * rest.
 */
final class ReplayPass {
  private static final int MOST_TASKS =
      Math.clamp(Runtime.getRuntime().availableProcessors() + 2, 3, 12);

  /** Beside reads there are few cores for it, and less heap to spare. */
  private static final int FEW_TASKS = 3;

  private static final int RUN_BYTES = 1 << 20;

  /** Reading and sorting take about this share of the work. */
  private static final double SORTING_SHARE = 0.2;

  /** Whom it tells of the log that it takes. */
  interface Witness {
    /** Whether a batch may be taken. Safe on any thread. */
    boolean admits(CursorMove move);

    void taken(Batch batch, CursorMove move);
  }

  /** Some batches, of which those that have a move are in the run. */
  private record Sorted(List<Batch> batches, List<CursorMove> moves, SortedLog.Run run) {}

  private record Sorting(long rawBytes, CompletableFuture<Sorted> result) {}

  private final ReplicaParts parts;
  private final Replay replay;
  private final LogReader reader;
  private final Witness witness;
  private final Runnable wake;
  private final long start;
  private final long mostBytes;
  private final Deque<Sorting> sorting = new ArrayDeque<>();
  private final AtomicLong workerNanos = new AtomicLong();
  private List<Batch> stretch = new ArrayList<>();
  private long stretchBytes;

  // Of the last batch that was read.
  private long readThrough;
  private long readChain;

  /** The end of the last batch that was added. */
  private long through;

  private Phase phase = Phase.READING;
  private boolean reachedGoal;
  private @Nullable Throwable failure;

  private enum Phase {
    READING,
    /** It reads no more, and waits for the last runs. */
    SORTING,
    LINKING
  }

  /** Starts after this position and chain, and runs {@code wake} whenever more can be done. */
  ReplayPass(
      ReplicaParts parts,
      Replay replay,
      LogReader reader,
      long position,
      long chain,
      long mostBytes,
      Witness witness,
      Runnable wake) {
    this.parts = parts;
    this.replay = replay;
    this.reader = reader;
    this.witness = witness;
    this.wake = wake;
    this.mostBytes = mostBytes;
    start = position;
    through = position;
    readThrough = position;
    readChain = chain;
  }

  /** Does one piece, going no further than the goal, and tells whether another can follow. */
  boolean advance(long goal) {
    if (failure instanceof Error error) {
      throw error;
    } else if (failure != null) {
      throw (RuntimeException) failure;
    }
    boolean advanced = phase == Phase.LINKING ? link() : addSorted() || read(goal);
    if (sorting.isEmpty() && !replay.hasTasks()) {
      reader.turn().release();
    }
    return advanced;
  }

  private boolean read(long goal) {
    if (phase == Phase.SORTING
        || !mayStartTask(!sorting.isEmpty())
        || sorting.size() >= mostTasks()) {
      return false;
    }
    long roomBytes =
        mostBytes - replay.bytes() - sorting.stream().mapToLong(Sorting::rawBytes).sum();
    while (phase == Phase.READING && stretchBytes < RUN_BYTES) {
      Batch batch = readThrough < goal ? reader.next(readThrough) : null;
      if (batch == null && readThrough < goal && !reader.failing()) {
        return false;
      }
      reachedGoal = readThrough >= goal || (batch != null && batch.through() > goal);
      if (batch == null || reachedGoal || !continues(batch, roomBytes - stretchBytes)) {
        phase = Phase.SORTING;
      } else {
        stretch.add(batch);
        stretchBytes += batch.rawLength();
        readThrough = batch.through();
        readChain = batch.chain();
      }
    }
    List<Batch> batches = stretch;
    sorting.add(new Sorting(stretchBytes, onWorker(() -> sort(batches))));
    stretch = new ArrayList<>();
    stretchBytes = 0;
    return true;
  }

  private boolean continues(Batch batch, long roomBytes) {
    try {
      return batch.chainBefore() == readChain && batch.rawLength() <= roomBytes;
    } catch (MalformedException e) {
      return false;
    }
  }

  private Sorted sort(List<Batch> batches) {
    var indexes = new ArrayList<BatchIndex>(batches.size());
    var moves = new ArrayList<CursorMove>(batches.size());
    try {
      for (Batch batch : batches) {
        BatchIndex index = BatchIndex.of(batch);
        Decoder.require(
            index.selection().groups().hasAll(parts.table().groups()), "it lacks groups");
        CursorMove move = index.move();
        if (!witness.admits(move)) {
          break;
        }
        indexes.add(index);
        moves.add(move);
      }
    } catch (MalformedException e) {
      // Whoever goes on from there meets the same, and deals with it.
    }
    return new Sorted(batches, moves, replay.sort(indexes));
  }

  private boolean addSorted() {
    if (sorting.isEmpty() || sorting.element().result.state() != CompletableFuture.State.SUCCESS) {
      return false;
    }
    Sorted sorted = sorting.remove().result.resultNow();
    replay.add(sorted.run);
    for (int i = 0; i < sorted.moves.size(); i++) {
      witness.taken(sorted.batches.get(i), sorted.moves.get(i));
      through = sorted.batches.get(i).through();
    }
    boolean cutShort = sorted.moves.size() < sorted.batches.size();
    if (cutShort || (phase == Phase.SORTING && sorting.isEmpty())) {
      reachedGoal &= !cutShort;
      sorting.clear();
      replay.endAt(through);
      phase = Phase.LINKING;
    }
    return true;
  }

  private boolean link() {
    Runnable task = mayStartTask(replay.hasTasks()) ? replay.nextTask(mostTasks()) : null;
    if (task == null) {
      return replay.work(StageBuilder.FILL_PIECE);
    }
    var _ =
        onWorker(() -> {
          task.run();
          return true;
        });
    return true;
  }

  private boolean mayStartTask(boolean anyOut) {
    return !(anyOut && reader.turn().isOver()) && reader.turn().take();
  }

  private int mostTasks() {
    return parts.budget().unlimited() && !reader.turn().isWanted() ? MOST_TASKS : FEW_TASKS;
  }

  private <T> CompletableFuture<T> onWorker(Supplier<T> work) {
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(
            () -> {
              long before = parts.env().clock().threadNanos();
              T value = work.get();
              workerNanos.addAndGet(parts.env().clock().threadNanos() - before);
              return value;
            },
            parts.budget()::work);
    result.whenCompleteAsync(
        (_, error) -> {
          failure = error == null ? failure : result.exceptionNow();
          wake.run();
        },
        parts.env().loop());
    return result;
  }

  boolean isReading() {
    return phase == Phase.READING;
  }

  Replay replay() {
    return replay;
  }

  /** A position that moves steadily to its end, though the stage's jumps there. */
  long progress() {
    double share = SORTING_SHARE + (1 - SORTING_SHARE) * replay.progress();
    return start + (long) (share * (double) (through - start));
  }

  /** Whether it ended where the goal then was. */
  boolean reachedGoal() {
    return reachedGoal;
  }

  long workerNanos() {
    return workerNanos.get();
  }
}
