package io.tidemark.replica;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Change;
import io.tidemark.core.CursorMove;
import io.tidemark.core.Failures;
import io.tidemark.core.Groups;
import io.tidemark.core.HeapShare;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.LogRoom;
import io.tidemark.core.io.Turn;
import io.tidemark.stream.Feed;
import io.tidemark.stream.InsideBatchException;
import io.tidemark.stream.log.Batches;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Hands out a feed's batches one by one, fetching more in the background when it runs out. */
final class LogReader {
  private static final Duration RETRY = Duration.ofMillis(250);

  /** A read this large is part of a backlog, so the next is started at once. */
  private static final int LARGE_READ_CHANGES = 4000;

  /** A worker is given so many changes to unpack. */
  private static final int TASK_CHANGES = 1000;

  /** Origins vote on the marks of the last second. */
  private static final long VOTING_MILLIS = 1500;

  /** What a batch does to a table that holds some groups, and to the cursors. */
  record Unpacked(List<Change> changes, CursorMove move) {
    static Unpacked of(BatchIndex index, Groups groups) {
      return new Unpacked(index.changes(groups), index.move());
    }
  }

  private final Env env;
  private final Feed feed;
  private final Runnable wake;
  private final Turn turn;
  private final ArrayDeque<Batch> fetched = new ArrayDeque<>();

  /** Batches that workers have been asked to unpack, and the contents of those that they have. */
  private final IdentityHashMap<Batch, AtomicReference<@Nullable Unpacked>> unpacked =
      new IdentityHashMap<>();

  /** The read that follows the fetched batches, if it has been started. */
  private @Nullable CompletableFuture<List<Batch>> ahead;

  private long aheadAfter;
  private boolean busy;
  private boolean renewing;
  private boolean failing;
  private long insideBatch = -1;

  /** Runs {@code wake} whenever asking again may give more. */
  LogReader(Env env, Feed feed, Runnable wake) {
    this.env = env;
    this.feed = feed;
    this.wake = wake;
    turn = new Turn(env, Turn.Work.UNPACK_LOG, wake);
  }

  /** It takes this to hand out a large batch. Its user releases it once that is off the heap. */
  Turn turn() {
    return turn;
  }

  /** The batch straight after the position, or null if it is not here yet. */
  @Nullable Batch next(long after) {
    while (!fetched.isEmpty() && fetched.getFirst().after() != after) {
      fetched.removeFirst();
    }
    if (feed.head() <= after) {
      failing = false;
      insideBatch = -1;
    } else if (fetched.isEmpty() && !busy) {
      fetch(after);
    }
    return nextIf(after, _ -> true);
  }

  /** As {@link #next}, but only a batch that is at hand and passes the test. */
  @Nullable Batch nextIf(long after, Predicate<Batch> test) {
    Batch first = fetched.peekFirst();
    if (first == null || first.after() != after || !test.test(first)) {
      return null;
    } else if (UnpackLimit.isLarge(first) && !turn.take()) {
      keepRoomFor(first);
      return null;
    }
    return fetched.removeFirst();
  }

  /** For as long as its user goes on asking for it. */
  private void keepRoomFor(Batch waiting) {
    env.loop().logRoom().keep(waiting.packed().length, env.clock().nanos());
    if (!renewing && waiting.packed().length > LogRoom.SMALL_BYTES) {
      renewing = true;
      env.loop()
          .schedule(
              LogRoom.ASK_EVERY,
              () -> {
                renewing = false;
                wake.run();
              });
    }
  }

  /** Whether so much later log is at hand that origins no longer vote on this batch's end. */
  boolean isPastVoting(Batch batch) {
    Batch newest = fetched.peekLast();
    return newest != null && newest.savedAtMillis() - batch.savedAtMillis() > VOTING_MILLIS;
  }

  /** Has workers unpack the next few slices of this many changes, if so many are waiting. */
  void unpackAhead(int sliceChanges, Groups groups) {
    var all = new UnpackLimit(4 * sliceChanges);
    var tasks = new ArrayList<Batch>();
    int changes = 0;
    for (Batch batch : fetched) {
      all.add(batch);
      if (all.tooLarge() || (UnpackLimit.isLarge(batch) && !turn.isFree())) {
        return;
      }
      if (!unpacked.containsKey(batch)) {
        tasks.add(batch);
        changes += batch.count();
      }
      if (changes >= TASK_CHANGES) {
        unpack(List.copyOf(tasks), groups);
        tasks.clear();
        changes = 0;
      }
      if (all.full()) {
        return;
      }
    }
  }

  private void unpack(List<Batch> batches, Groups groups) {
    List<AtomicReference<@Nullable Unpacked>> results =
        batches.stream()
            .map(batch -> unpacked.computeIfAbsent(batch, _ -> new AtomicReference<>()))
            .toList();
    env.computers()
        .execute(() -> {
          try {
            for (int i = 0; i < batches.size(); i++) {
              results.get(i).set(Unpacked.of(BatchIndex.of(batches.get(i)), groups));
            }
          } catch (MalformedException e) {
            // The loop finds the same.
          }
        });
  }

  /** The contents of a batch that it has handed out. It never waits for a worker. */
  Unpacked contents(Batch batch, Groups groups) {
    var result = unpacked.isEmpty() ? null : unpacked.remove(batch);
    Unpacked ready = result == null ? null : result.get();
    return ready == null ? Unpacked.of(BatchIndex.of(batch), groups) : ready;
  }

  private void fetch(long after) {
    CompletableFuture<List<Batch>> read =
        ahead != null && aheadAfter == after ? ahead : feed.read(after);
    ahead = null;
    if (!unpacked.isEmpty()) {
      unpacked.clear();
    }
    boolean immediate = read.isDone();
    busy = true;
    read.whenComplete((batches, error) -> {
      boolean inside = error != null && Failures.cause(error) instanceof InsideBatchException;
      insideBatch = inside ? after : -1;
      if (error != null || batches.isEmpty() || batches.getFirst().after() != after) {
        backOff();
        return;
      }
      busy = false;
      failing = false;
      // Each of a node's tables may have such a read, and wait for its turn to use it.
      long mostBytes = HeapShare.LOG_OPENING.bytes() / Math.max(1, turn.waiting());
      boolean crowded = !turn.isHeld() && mostBytes < 2L * Batches.READ_BYTES;
      fetched.addAll(crowded ? Batches.take(batches, Long.MAX_VALUE, (int) mostBytes) : batches);
      aheadAfter = fetched.getLast().through();
      if (!crowded
          && batches.size() > 1
          && aheadAfter - after >= LARGE_READ_CHANGES
          && aheadAfter < feed.head()) {
        ahead = feed.read(aheadAfter);
      }
      if (!immediate) {
        wake.run();
      }
    });
  }

  /** Drops what was fetched, as it was of no use, and fetches nothing for a while. */
  void backOff() {
    fetched.clear();
    busy = true;
    failing = true;
    env.loop()
        .schedule(
            env.jitter(RETRY),
            () -> {
              busy = false;
              wake.run();
            });
  }

  /** Whether the last attempt to read found that no batch ends at this position. */
  boolean foundInsideBatch(long position) {
    return insideBatch == position;
  }

  /** Whether the last attempt to read gave nothing usable. */
  boolean failing() {
    return failing;
  }
}
