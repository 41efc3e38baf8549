package io.tidemark.origin.writes;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Made;
import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Write;
import io.tidemark.store.NotReadyException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Who opened each counter's window while the log's time was held, and when, which no row says. The
 * log marks those increments, so a new leader reads them from there. It takes up to 64 bytes for a
 * counter, off the heap, until the hold ends. Safe on any thread.
 */
final class WindowOpeners {
  private static final int FIRST_SLOTS = 1024;

  private final Executor workers;
  private final Supplier<Iterator<Batch>> heldLog;
  private @Nullable Arena arena;

  /** Pairs of a counter's hash, or 0, and of its opener's time and sender. */
  private MemorySegment slots = MemorySegment.NULL;

  private long count;
  private CompletableFuture<Long> readThrough = CompletableFuture.completedFuture(0L);

  /** Changes whenever all is forgotten, which ends a reading of the log. */
  private int generation;

  WindowOpeners(Executor workers, Supplier<Iterator<Batch>> heldLog) {
    this.workers = workers;
    this.heldLog = heldLog;
  }

  /** The opener that was made last counts, so they may be noted in any order. */
  synchronized void note(Change opener, String source) {
    if (4 * count >= 3 * slots.byteSize() / (2 * Long.BYTES)) {
      grow();
    }
    put(hash(opener), Made.of(opener) << Integer.SIZE | sender(source));
  }

  /**
   * Whether another sender has opened a window of this increment's counter after it was made.
   *
   * @param missedThrough the last position that another leader may have saved
   * @throws NotReadyException until the log has been read that far
   */
  synchronized boolean overtook(Change increment, String source, long missedThrough) {
    if (readThrough.isCompletedExceptionally()
        || (readThrough.isDone() && readThrough.join() < missedThrough)) {
      int begun = generation;
      readThrough = CompletableFuture.supplyAsync(() -> read(begun, missedThrough), workers);
    }
    if (readThrough.state() != Future.State.SUCCESS) {
      throw new NotReadyException("the leader is reading which windows the log has opened");
    }
    long opener = count == 0 ? 0 : slots.getAtIndex(JAVA_LONG, find(hash(increment)) + 1);
    return opener >>> Integer.SIZE > Made.of(increment) && (int) opener != (int) sender(source);
  }

  private long read(int begun, long through) {
    long reached = 0;
    for (Iterator<Batch> log = heldLog.get(); reached < through && log.hasNext(); ) {
      Batch batch = log.next();
      reached = batch.through();
      for (Write write : batch.writes()) {
        synchronized (this) {
          if (generation != begun) {
            return 0;
          }
          write.changes().stream().filter(Made::isOpener).forEach(one -> note(one, write.source()));
        }
      }
    }
    return through;
  }

  synchronized void forget() {
    if (arena != null) {
      arena.close();
    }
    arena = null;
    slots = MemorySegment.NULL;
    count = 0;
    generation++;
    readThrough = CompletableFuture.completedFuture(0L);
  }

  private void grow() {
    MemorySegment old = slots;
    try (Arena _ = arena) {
      arena = Arena.ofShared();
      slots = arena.allocate(JAVA_LONG, Math.max(2 * FIRST_SLOTS, 2 * old.byteSize() / Long.BYTES));
      count = 0;
      for (long i = 0; i < old.byteSize() / Long.BYTES; i += 2) {
        if (old.getAtIndex(JAVA_LONG, i) != 0) {
          put(old.getAtIndex(JAVA_LONG, i), old.getAtIndex(JAVA_LONG, i + 1));
        }
      }
    }
  }

  private void put(long hash, long opener) {
    long at = find(hash);
    count += slots.getAtIndex(JAVA_LONG, at) == 0 ? 1 : 0;
    slots.setAtIndex(JAVA_LONG, at, hash);
    if (Long.compareUnsigned(opener, slots.getAtIndex(JAVA_LONG, at + 1)) > 0) {
      slots.setAtIndex(JAVA_LONG, at + 1, opener);
    }
  }

  private long find(long hash) {
    long mask = slots.byteSize() / Long.BYTES - 2;
    long at = hash & mask;
    while (slots.getAtIndex(JAVA_LONG, at) != 0 && slots.getAtIndex(JAVA_LONG, at) != hash) {
      at = (at + 2) & mask;
    }
    return at;
  }

  private static long hash(Change increment) {
    TagCursor tag = increment.tags().cursor();
    tag.next();
    long name = Shards.hash(tag.array(), tag.nameOffset(), tag.nameLength());
    return (Shards.hash(increment.key(), 0, increment.key().length) + 31 * name) | 1;
  }

  private static long sender(String source) {
    return Integer.toUnsignedLong(source.hashCode());
  }
}
