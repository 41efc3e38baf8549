package io.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.codec.Utf8;
import io.tidemark.core.io.Clock;
import io.tidemark.replica.Staleness;
import io.tidemark.store.Row;
import io.tidemark.store.TableView;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One whole state of the table: one version at one position, for any number of reads.
 *
 * <p>A view and its rows belong to one thread at a time. Reads take no lock and touch no network.
 * They throw {@link io.tidemark.store.ViewExpiredException} once the view is closed, or has kept
 * replaced rows alive for longer than its lifetime, and {@link io.tidemark.store.DivergedException}
 * for a row that the subscriber cannot vouch for until it has repaired itself. A key outside the
 * slice that it holds throws {@link io.tidemark.store.NotHeldException}.
 *
 * <p>{@link #get(byte[])} allocates the row's handle, about 40 bytes. For no garbage, keep one view
 * and one row a thread, and use {@link #reopen} and {@link #get(byte[], int, int, Row)}.
 */
public final class View implements AutoCloseable {
  private final UnaryOperator<TableView> reopening;
  private final Clock clock;
  private final Reads reads;
  private TableView view;

  // Kept here, so that a lookup writes to no memory that threads share.
  private long lookups;
  private long misses;

  View(TableView view, Clock clock) {
    this(view, TableView::open, clock);
  }

  /** One whose lookups count for no table. The benchmarks call it by reflection. */
  View(TableView view, UnaryOperator<TableView> reopening, Clock clock) {
    this(view, reopening, clock, new Reads());
  }

  /**
   * @param reopening opens the view again, or one of a table that has taken its table's place
   */
  View(TableView view, UnaryOperator<TableView> reopening, Clock clock, Reads reads) {
    this.reads = reads;
    this.view = view.unlessEmptied();
    this.reopening = reopening;
    this.clock = clock;
  }

  /** The key's row, valid until the view closes, or null if there is none. */
  public @Nullable Row get(byte[] key) {
    Row row = view.get(key);
    count(1, row == null ? 0 : 1);
    return row;
  }

  /** As {@link #get(byte[])}, for the key's UTF-8 bytes. */
  public @Nullable Row get(String key) {
    return Utf8.isText(key) ? get(key.getBytes(UTF_8)) : null;
  }

  /** Points the caller's own row at the key's, and says whether there is one. */
  public boolean get(byte[] key, int offset, int length, Row into) {
    return count(1, view.get(key, offset, length, into) ? 1 : 0) > 0;
  }

  /**
   * The rows of many keys, in their order, with null for each key that has none. Faster than one by
   * one, as their cache misses overlap.
   */
  public List<@Nullable Row> getAll(List<byte[]> keys) {
    List<@Nullable Row> rows = view.getAll(keys);
    count(rows.size(), rows.size() - Collections.frequency(rows, null));
    return rows;
  }

  /**
   * The same with no garbage, for the first {@code count} keys. It points the caller's own rows at
   * theirs, and returns how many {@linkplain Row#exists exist}.
   */
  public int getAll(byte[][] keys, int count, Row[] into) {
    return count(count, view.getAll(keys, count, into));
  }

  /** Brings these keys' rows into the processor's cache, for reads to come. It counts as none. */
  public void prefetch(List<byte[]> keys) {
    var _ = view.getAll(keys);
  }

  private int count(int asked, int found) {
    lookups += asked;
    misses += asked - found;
    return found;
  }

  private void report() {
    if (lookups > 0) {
      reads.add(lookups, misses);
      lookups = 0;
      misses = 0;
    }
  }

  /**
   * Visits the key and the row of each row in one of the 4,096 shards, in the order of their keys.
   * A shard outside the slice has none.
   */
  public void forEachRow(int shard, BiConsumer<byte[], Row> visitor) {
    view.forEachRow(shard, visitor);
  }

  public long version() {
    return view.version();
  }

  /** The position of the last change that it shows. */
  public long position() {
    return view.position();
  }

  /** The Unix second by which it hides expired tags. It is the same for all its reads. */
  public long time() {
    return view.time();
  }

  /** How many rows it has. One that has expired counts until it is swept, within an hour. */
  public long rows() {
    return view.rows();
  }

  /**
   * How old this view's state may be, as of this call. That covers the lag of continuous feeds, and
   * any time for which the subscriber has been left on an old version.
   */
  public Staleness staleness() {
    return Staleness.of(view.surelyFreshAsOfNanos(), clock);
  }

  /** Moves to the current state, whether it was open or closed. Its earlier rows expire. */
  public View reopen() {
    report();
    view = reopening.apply(view).unlessEmptied();
    return this;
  }

  @Override
  public void close() {
    report();
    view.close();
  }
}
