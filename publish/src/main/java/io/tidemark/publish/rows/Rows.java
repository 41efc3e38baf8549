package io.tidemark.publish.rows;

import io.tidemark.api.publish.Partitions;
import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.HeldChunk;
import io.tidemark.core.row.HeldRow;
import io.tidemark.core.row.RowComparer;
import io.tidemark.core.row.RowEditor;
import io.tidemark.core.row.RowSplicer;
import io.tidemark.publish.work.Weight;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One partition's rows in memory: all of them, or those of some keys. */
public final class Rows {
  /** With more changes than this, spelling a row out costs less than splicing each in. */
  private static final int MAX_SPLICED = 32;

  private final RowSet rows = new RowSet();
  private final RowEditor editor = new RowEditor();
  private final RowComparer comparer = new RowComparer();

  private @Nullable RowSplicer splicer;
  private final Encoder scratch = new Encoder(0);
  private @Nullable Keys scope;

  public Rows() {
    this(null);
  }

  /** It knows nothing of keys outside the scope, and passes over their changes. Null for all. */
  public Rows(@Nullable Keys scope) {
    this.scope = scope;
  }

  public @Nullable Keys scope() {
    return scope;
  }

  /** Whether it has this key's row if there is one. */
  public boolean knows(EncodedRow key) {
    return scope == null || scope.contains(key);
  }

  /** Takes the rows outside its scope from a whole table at the same position. */
  public void widen(Rows whole) {
    if (scope != null) {
      whole.all().stream().filter(row -> !knows(row)).forEach(this::add);
      scope = null;
    }
  }

  /**
   * Takes a partition's rows from snapshot chunks that may reach beyond it.
   *
   * @param inMemory whether their names are those of a table in service
   */
  public static Rows of(
      int partition, List<HeldChunk> chunks, boolean inMemory, @Nullable Keys scope) {
    var rows = new Rows(scope);
    for (HeldChunk chunk : chunks) {
      boolean narrow = chunk.endShard() - chunk.firstShard() <= Partitions.SHARDS;
      EncodedRow.Names names =
          inMemory
              ? EncodedRow.Names.LIVE
              : narrow ? EncodedRow.Names.OWN : EncodedRow.Names.SHARED;
      for (HeldRow held : chunk.rows()) {
        long hash = held.keyHash();
        int own = Partitions.of(hash);
        if (own > partition) {
          break;
        } else if (own == partition && (scope == null || scope.mayContain(hash))) {
          var row = new EncodedRow(held, names);
          if (rows.knows(row)) {
            rows.add(row);
          }
        }
      }
    }
    return rows;
  }

  /** Adds a row, unless its key is there already. */
  public boolean add(EncodedRow row) {
    return rows.add(row);
  }

  /** Gives a key this row, or with null none. */
  public void set(EncodedRow key, @Nullable EncodedRow row) {
    rows.set(key, row);
  }

  /** The row with the same key. */
  public @Nullable EncodedRow get(EncodedRow key) {
    return rows.get(key);
  }

  /** That row as it reads at a time. */
  public @Nullable EncodedRow at(EncodedRow key, long time) {
    EncodedRow row = rows.get(key);
    return row == null ? null : row.at(time);
  }

  /** Whether this table has the row just so. */
  public boolean has(EncodedRow row) {
    EncodedRow own = rows.get(row);
    return own != null && own.sameTags(row, comparer);
  }

  /** Drops from this table and its base the rows that both have just so. */
  public void dropShared(Rows base) {
    rows.removePairs(base.rows, (row, old) -> old.sameTags(row, base.comparer));
  }

  /** Applies changes in their order, copying each row that they touch once. */
  public void apply(List<Change> changes) {
    apply(changes, (_, _) -> {});
  }

  /** Also tells of each change that goes amiss, as the last of its row's changes so far. */
  public void apply(List<Change> changes, BiConsumer<List<Change>, RowEditor.Outcome> amiss) {
    var byKey = HashMap.<EncodedRow, List<Change>>newHashMap(Math.min(changes.size(), 256));
    for (Change change : changes) {
      byKey.computeIfAbsent(EncodedRow.ofKey(change.key()), _ -> new ArrayList<>()).add(change);
    }
    byKey.forEach((key, own) -> {
      if (!knows(key)) {
        return;
      }
      EncodedRow old = rows.get(key);
      EncodedRow spliced = old == null || own.size() > MAX_SPLICED ? null : splice(old, own);
      if (spliced != null) {
        rows.set(key, spliced);
        return;
      } else if (old == null) {
        editor.loadAbsent(own.getFirst().key());
      } else {
        editor.load(old.array(), old.offset(), old.length());
      }
      for (int i = 0; i < own.size(); i++) {
        RowEditor.Outcome outcome = editor.apply(own.get(i));
        if (outcome != RowEditor.Outcome.APPLIED) {
          amiss.accept(own.subList(0, i + 1), outcome);
        }
      }
      rows.set(
          key,
          editor.exists()
              ? EncodedRow.of(Arrays.copyOf(editor.array(), editor.length()), 0, editor.length())
              : null);
    });
  }

  private @Nullable EncodedRow splice(EncodedRow row, List<Change> changes) {
    splicer = splicer == null ? new RowSplicer() : splicer;
    return row.spliced(changes, splicer, scratch);
  }

  /** Drops the tags that have expired by each row's horizon. */
  public void sweep(ToLongFunction<EncodedRow> horizon) {
    for (EncodedRow row :
        all().stream().filter(each -> each.expiresBy(horizon.applyAsLong(each))).toList()) {
      set(row, row.at(horizon.applyAsLong(row)));
    }
  }

  /** The rows of each of the partition's shards. */
  public List<List<EncodedRow>> byShard() {
    var shards = new ArrayList<List<EncodedRow>>();
    for (int i = 0; i < Partitions.SHARDS; i++) {
      shards.add(new ArrayList<>());
    }
    rows.forEach(row -> shards.get(Shards.of(row.hash()) % Partitions.SHARDS).add(row));
    return shards;
  }

  /** What they take of the heap now. */
  public Weight weight() {
    long bytes = 0;
    for (EncodedRow row : rows) {
      bytes += row.heldBytes();
    }
    return new Weight(bytes, rows.size());
  }

  public Collection<EncodedRow> all() {
    return rows;
  }
}
