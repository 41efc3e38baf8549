package io.tidemark.origin.writes;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Write;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.row.Made;
import io.tidemark.store.NotReadyException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Who opened each counter's window while the log's time was held, and when, which no row says. The
 * log marks those increments, so a new leader reads them from there. A put or {@code set_tags} with
 * a deadline opens one too, at no known time. It takes up to 64 bytes for a counter, off the heap,
 * until the hold ends. Safe on any thread.
 */
final class WindowOpeners {
  private static final int FIRST_SLOTS = 1024;

  /** Stands for the time of a put or {@code set_tags}. */
  private static final long SET = 0xFFFF_FFFFL;

  /** Marks what this leader has noted, which is later than all that it has to read. */
  private static final long OWN = 1;

  private final Executor workers;
  private final Supplier<Iterator<Batch>> heldLog;
  private final SequencedSet<Draft> proposed = new LinkedHashSet<>();
  private @Nullable Arena arena;

  /** Pairs of a counter's hash, or 0, and of its opener's time and sender. */
  private MemorySegment slots = MemorySegment.NULL;

  private long count;
  private long missedThrough;
  private @Nullable CompletableFuture<Void> reading;

  /** Changes whenever all is forgotten, which ends a reading of the log. */
  private int generation;

  WindowOpeners(Executor workers, Supplier<Iterator<Batch>> heldLog) {
    this.workers = workers;
    this.heldLog = heldLog;
  }

  /** Takes the last position that another leader may have saved, before a write is noted. */
  synchronized void missed(long through) {
    if (through != missedThrough) {
      forget();
      missedThrough = through;
    }
  }

  /** The windows that one write opens, if it is saved. For one thread at a time. */
  static final class Draft {
    private final Map<Long, Long> opened = new HashMap<>();

    static Draft of(List<Write> writes) {
      var draft = new Draft();
      writes.forEach(write -> write.changes().forEach(change -> draft.note(change, write)));
      return draft;
    }

    /** Takes its next change. */
    void note(Change change, Write write) {
      boolean sets = change.op() != Change.Op.INCREMENT && change.op().setsTags();
      for (TagCursor tag = change.tags().cursor();
          (sets || Made.isOpener(change)) && tag.next(); ) {
        if (!sets
            || (tag.valueLength() > 0
                && (change.ttl() != 0 || tag.deadline() != Deadlines.NEVER))) {
          opened.put(
              hash(change, tag), (sets ? SET : Made.of(change)) << Integer.SIZE | sender(write));
        }
      }
    }
  }

  /** Counts a write that has been proposed, until it is {@link #settle}d. */
  synchronized void proposed(Draft draft) {
    proposed.add(draft);
  }

  synchronized void settle(Draft draft, boolean saved) {
    if (proposed.remove(draft) && saved) {
      keep(draft, OWN);
    }
  }

  private void keep(Draft draft, long own) {
    draft.opened.forEach((hash, opener) -> {
      if (4 * count >= 3 * slots.byteSize() / (2 * Long.BYTES)) {
        grow();
      }
      put(hash, opener | own);
    });
  }

  /**
   * Whether another sender has opened a window of this increment's counter, and may have done so
   * after it was made.
   *
   * @param own the changes before it in its write
   * @throws NotReadyException until the log has been read
   */
  synchronized boolean overtook(Change increment, Write write, Draft own) {
    if (missedThrough > 0 && (reading == null || reading.isCompletedExceptionally())) {
      int begun = generation;
      reading = CompletableFuture.runAsync(() -> read(begun), workers);
    }
    if (reading != null && reading.state() != Future.State.SUCCESS) {
      throw new NotReadyException("the leader is reading which windows the log has opened");
    }
    TagCursor tag = increment.tags().cursor();
    tag.next();
    long opener = lastOpener(hash(increment, tag), own);
    long opened = opener >>> Integer.SIZE;
    // Writers that share a certificate have one name, but none sends an increment that late.
    boolean namesake = write.source().isEmpty() && opened != SET && opened >= tag.deadline();
    return opened > Made.of(increment)
        && (namesake || (int) (opener & ~OWN) != (int) sender(write));
  }

  private long lastOpener(long hash, Draft own) {
    Long opener = own.opened.get(hash);
    for (Iterator<Draft> before = proposed.reversed().iterator();
        opener == null && before.hasNext(); ) {
      opener = before.next().opened.get(hash);
    }
    return opener != null ? opener : count == 0 ? 0 : slots.getAtIndex(JAVA_LONG, find(hash) + 1);
  }

  private void read(int begun) {
    for (Iterator<Batch> log = heldLog.get(); log.hasNext(); ) {
      for (Write write : log.next().writes()) {
        synchronized (this) {
          if (generation != begun) {
            return;
          }
          keep(Draft.of(List.of(write)), 0);
        }
      }
    }
  }

  /** Also of the writes that are under way, which would take memory again as they end. */
  synchronized void clear() {
    proposed.clear();
    forget();
  }

  private void forget() {
    if (arena != null) {
      arena.close();
    }
    arena = null;
    slots = MemorySegment.NULL;
    count = 0;
    generation++;
    reading = null;
  }

  @SuppressWarnings("MustBeClosedChecker") // The next growth closes it, or forgetting does.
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
    if ((opener & OWN) >= (slots.getAtIndex(JAVA_LONG, at + 1) & OWN)) {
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

  private static long hash(Change change, TagCursor tag) {
    long name = Shards.hash(tag.array(), tag.nameOffset(), tag.nameLength());
    return (Shards.hash(change.key(), 0, change.key().length) + 31 * name) | 1;
  }

  private static long sender(Write write) {
    String name = write.source().isEmpty() ? write.writer() : write.source();
    return Integer.toUnsignedLong(name.hashCode() << 1);
  }
}
