package io.tidemark.client.watch;

import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.row.RowUnpacker;
import io.tidemark.store.RowCopy;
import io.tidemark.store.Tap;
import io.tidemark.store.TapScan;
import io.tidemark.store.ViewExpiredException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a watcher has been told of: those of one state of the table, less the tags that
 * have expired by one {@link #time}. Each method moves either the state or the time, and tells the
 * difference. Those that read the table throw as {@link TapScan} does.
 *
 * <p>A row that is spelled out can take a hundred times its packed size, so methods that take many
 * rows leave them to {@link #takePending}, which must finish before the next is called.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole key.
final class WatchedRows {
  private final KeptRows kept;
  private final Consumer<WatchEvent> events;
  private final RowUnpacker unpacker = new RowUnpacker();
  private final Encoder buffer = new Encoder();

  /** Each takes one more row, or says that it has none left. */
  private final Queue<BooleanSupplier> pending = new ArrayDeque<>();

  private long time;

  WatchedRows(long limitBytes, Consumer<WatchEvent> events) {
    this.events = events;
    kept = new KeptRows(limitBytes);
  }

  long time() {
    return time;
  }

  /** Whether it can tell how any state differs, with no scan of its own state. */
  boolean knowsAllRows() {
    return kept.isWhole();
  }

  /**
   * Forgets the rows. Every shard must then be {@linkplain #load loaded} or {@linkplain #age aged}.
   */
  void restartAt(long newTime) {
    kept.clear();
    time = newTime;
  }

  /** Takes a shard's first rows. */
  void load(TapScan state, int shard, boolean tells) {
    boolean all = tells || kept.isWhole();
    inTurn(
        all ? state.rows(shard) : state.rowsExpiring(shard, time, kept.horizon()),
        row -> {
          Tags tags = spell(row);
          kept.put(row.key(), tags, time);
          if (tells) {
            tell(row.key(), null, liveAt(tags, time));
          }
        });
  }

  /** Takes a shard of the same state again, whose rows were last told as of another time. */
  void age(TapScan state, int shard, long former) {
    long through = Math.max(former, kept.horizon());
    List<RowCopy> rows =
        kept.isWhole()
            ? state.rows(shard)
            : state.rowsExpiring(shard, Math.min(former, time), through);
    inTurn(
        rows,
        row -> {
          Tags tags = spell(row);
          kept.put(row.key(), tags, time);
          tell(row.key(), liveAt(tags, former), liveAt(tags, time));
        });
  }

  /** Moves a shard to a later state. {@code before} is a scan of its own, if there is one. */
  void compare(@Nullable TapScan before, TapScan after, int shard) {
    if (before != null && before.digest(shard).equals(after.digest(shard))) {
      after.skip(shard);
    } else if (kept.isWhole()) {
      Map<ByteBuffer, Tags> former = kept.rowsOf(shard);
      inTurn(
          after.rows(shard),
          row -> replace(row.key(), former.remove(ByteBuffer.wrap(row.key())), spell(row)));
      then(() ->
          inTurn(former.entrySet(), row -> replace(row.getKey().array(), row.getValue(), null)));
    } else if (before != null) {
      compare(after.rowsSince(before, shard));
    } else {
      throw new ViewExpiredException(
          "the table was reloaded or repaired, and its former rows are gone");
    }
    if (before != null) {
      before.skip(shard);
    }
  }

  private void compare(TapScan.Sides sides) {
    var former = new LinkedHashMap<ByteBuffer, RowCopy>();
    sides.before().forEach(row -> former.put(ByteBuffer.wrap(row.key()), row));
    inTurn(
        sides.after(),
        row -> replace(new Tap.Replaced(former.remove(ByteBuffer.wrap(row.key())), row)));
    then(() -> inTurn(former.values(), row -> replace(new Tap.Replaced(row, null))));
  }

  /** Moves the state on by one step. */
  void step(List<Tap.Replaced> rows) {
    inTurn(rows, this::replace);
  }

  /** Takes at most one row, and returns false if nothing was pending. */
  boolean takePending() {
    BooleanSupplier first = pending.peek();
    if (first != null && !first.getAsBoolean()) {
      pending.remove();
    }
    return first != null;
  }

  /** The pending rows stay as they were last told. */
  void dropPending() {
    pending.clear();
  }

  private <T> void inTurn(Iterable<T> rows, Consumer<T> take) {
    Iterator<T> left = rows.iterator();
    if (left.hasNext()) {
      pending.add(() -> {
        take.accept(left.next());
        return left.hasNext();
      });
    }
  }

  private void then(Runnable task) {
    inTurn(List.of(task), Runnable::run);
  }

  private void replace(Tap.Replaced row) {
    RowCopy before = row.before();
    RowCopy after = row.after();
    if (before == null && after != null) {
      replace(after.key(), null, spell(after));
    } else if (before != null && (after == null || !before.isPackedLike(after))) {
      replace(before.key(), spell(before), after == null ? null : spell(after));
    }
  }

  private void replace(byte[] key, @Nullable Tags before, @Nullable Tags after) {
    if (!Objects.equals(before, after)) {
      kept.put(key, after, time);
      tell(key, liveAt(before, time), liveAt(after, time));
    }
  }

  /** Moves the time on, as far towards this one as it knows which rows expire. */
  void expireBy(long wanted) {
    long next = Math.max(time, Math.min(wanted, kept.horizon()));
    for (KeptRows.Kept row; (row = kept.dueBy(next)) != null; ) {
      kept.put(row.key().array(), row.tags(), next);
      tell(row.key().array(), liveAt(row.tags(), time), liveAt(row.tags(), next));
    }
    time = next;
  }

  private Tags spell(RowCopy row) {
    return row.tags(unpacker, buffer);
  }

  private void tell(byte[] key, @Nullable Tags before, @Nullable Tags after) {
    if (!Objects.equals(before, after)) {
      events.accept(new WatchEvent.Changed(key, before, after));
    }
  }

  /** What a view of this time shows of a row. */
  private static @Nullable Tags liveAt(@Nullable Tags tags, long time) {
    if (tags == null || Deadlines.earliest(tags.encoded(), 0, tags.encoded().length) > time) {
      return tags;
    }
    byte[] live = tags.encoded().clone();
    int end = Deadlines.sweep(live, 0, live.length, time);
    return end == 0 ? null : Tags.fromEncoded(Arrays.copyOf(live, end));
  }
}
