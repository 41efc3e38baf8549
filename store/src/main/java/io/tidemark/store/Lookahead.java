package io.tidemark.store;

import io.tidemark.core.codec.MalformedException;
import io.tidemark.store.memory.Pins;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Some rows whose next images other threads work out ahead of the writer. They only read the table:
 * the writer still allocates, links and publishes alone. It never waits for them, and works out by
 * itself whatever they have not finished, or did for a slot that has since changed.
 *
 * <p>It pins its step as a view does, so that no slot can be reused while it is open.
 */
final class Lookahead {
  /** A thread takes this many rows at a time. */
  static final int SHARE = 32;

  /** Bounds the images on the heap, as a small change to a wide row makes a wide image. */
  static final int MOST_BYTES = 8 << 20;

  /** What one thread works with. */
  record Tools(RowWriter rows, Prefetch prefetch, EditMerger merger) {
    /** Works out what the rows' changes make of their images in a stage. */
    void workOut(List<RowChanges> share, Shard[] staged) {
      prefetch.images(share, staged);
      for (RowChanges row : share) {
        if (!row.changes.isEmpty()) {
          row.staged = rows.workOut(row, staged[row.shard()].find(row.keyHash, row.key));
        }
      }
    }
  }

  private final Engine engine;
  private final BiConsumer<Tools, List<RowChanges>> work;
  private final long step;
  private final long era;
  private final long[] pin;
  private final AtomicInteger claimed = new AtomicInteger();
  private final AtomicLong imageBytes = new AtomicLong();

  /** The writer until it closes this, and each thread that is at work. */
  private final AtomicInteger users = new AtomicInteger(1);

  private volatile List<RowChanges> rows = List.of();
  private volatile boolean closed;
  private volatile boolean done;

  /** On the writer's thread. */
  Lookahead(Engine engine, BiConsumer<Tools, List<RowChanges>> work) {
    this.engine = engine;
    this.work = work;
    step = Math.max(1, engine.reclaimer.step() - 1);
    era = engine.dictionary.era();
    pin = engine.pins.pinAnywhere(step);
  }

  /** Gives it its rows, on any thread, before it is run. */
  Lookahead of(List<RowChanges> given) {
    given.forEach(row -> row.lookahead = this);
    rows = given;
    return this;
  }

  List<RowChanges> rows() {
    return rows;
  }

  /** Works out all the rows that no other thread has taken. */
  void run() {
    Tools tools = engine.borrowTools();
    while (runShare(tools)) {}
    engine.giveBack(tools);
    done = true;
  }

  /** Works out some rows, if any are left to take. */
  boolean runShare(Tools tools) {
    if (closed || isFull() || users.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
      return false;
    }
    try {
      int from = claimed.getAndAdd(SHARE);
      if (from < rows.size()) {
        workOut(tools, shareAt(from, rows));
      }
      return from < rows.size();
    } finally {
      leave();
    }
  }

  static <T> List<T> shareAt(int first, List<T> all) {
    return all.subList(first, Math.min(first + SHARE, all.size()));
  }

  private void workOut(Tools tools, List<RowChanges> share) {
    try {
      work.accept(tools, share);
    } catch (DivergedException | MalformedException e) {
      // The writer meets the same damage, and deals with it.
    } catch (RuntimeException e) {
      if (isValid()) {
        throw e;
      }
    }
  }

  /** A copy of an image for the writer, or null if there is no room and it must work that out. */
  @Nullable NextImage keep(NextImage image) {
    return imageBytes.addAndGet(image.length()) > MOST_BYTES ? null : image.copy();
  }

  private boolean isFull() {
    return imageBytes.get() > MOST_BYTES;
  }

  int unclaimed() {
    return closed || isFull() ? 0 : Math.max(0, rows.size() - claimed.get());
  }

  /** Whether a call of {@link #run} has ended. */
  boolean isDone() {
    return done;
  }

  /** Whether what has been worked out may be used. */
  boolean isValid() {
    return !closed && engine.pins.stillValid(step) && era == engine.dictionary.era();
  }

  void close() {
    if (!closed) {
      closed = true;
      leave();
    }
  }

  private void leave() {
    if (users.decrementAndGet() == 0) {
      Pins.unpin(pin, step);
    }
  }
}
