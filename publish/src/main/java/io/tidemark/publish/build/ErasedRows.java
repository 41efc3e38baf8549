package io.tidemark.publish.build;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.KeyHash;
import io.tidemark.publish.erasure.StoredErasures;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a new version from bringing back what erased keys held. Such a key's row is what was logged
 * since its erasure, and so is the same in every version: the new one takes it from its base,
 * however old the erasure is and wherever the stamp lies. Safe on any thread.
 */
public final class ErasedRows {
  /** Corrects nothing. */
  static final ErasedRows NONE = new ErasedRows(null, 0);

  private final @Nullable ErasureList list;

  /** The position of the latest erasure that has been lifted; 0 if there is none. */
  private final long lastLifted;

  /** The given rows already reflect every erasure up to this position. */
  private final long settled;

  private ErasedRows(@Nullable ErasureList list, long settled) {
    this.settled = settled;
    lastLifted =
        list == null
            ? 0
            : list.entries()
                .filter(ErasureList.Entry::lifted)
                .mapToLong(ErasureList.Entry::position)
                .max()
                .orElse(0);
    this.list = list == null || (list.size() == 0 && !seeding(list)) ? null : list;
  }

  /** Whether a seed's table is older than some erasures, as no other can be at position 0. */
  private static boolean seeding(ErasureList list) {
    return list.position() == 0 && list.entries().anyMatch(entry -> entry.position() > 0);
  }

  /** See {@link StoredErasures#at(long)}. */
  public static ErasedRows at(long position, RowSite site, Job job) {
    return at(position, 0, site, job);
  }

  static ErasedRows at(long position, long settled, RowSite site, Job job) {
    boolean any = site.erased().any();
    return new ErasedRows(any ? StoredErasures.keysAt(position, site, job) : null, settled);
  }

  boolean any() {
    return list != null;
  }

  boolean anyLiftedAfter(long position) {
    return lastLifted > position;
  }

  /** Tells whether a key is erased. For one thread. */
  public Predicate<byte[]> test() {
    return listed(entry -> !entry.lifted());
  }

  private Predicate<byte[]> listed(Predicate<ErasureList.Entry> counts) {
    ErasureList keys = list;
    if (keys == null) {
      return _ -> false;
    }
    KeyHash.Hasher hasher = keys.hasher();
    return key -> {
      ErasureList.Entry entry = keys.find(hasher.of(key));
      return entry != null && counts.test(entry);
    };
  }

  /** Corrects one partition of a new version, once it and its base are at the list's position. */
  public void correct(int partition, Rows next, @Nullable Rows base, RollForward log) {
    if (list == null) {
      return;
    } else if (base != null) {
      copy(base, next, test());
      return;
    }
    // With no base there is only the log to go by. Settled erasures came with that very table.
    var logged = new Rows();
    log.apply(partition, List.of(logged), List.of(Stamp.at(0)));
    // A seed's table is no later build, so it loses a row even to an erasure that was lifted.
    boolean seed = list.position() == 0;
    copy(logged, next, listed(entry -> entry.position() > settled && (seed || !entry.lifted())));
  }

  /** Only rows that differ are hashed, which on most nights is few. */
  private static void copy(Rows from, Rows to, Predicate<byte[]> erased) {
    var wrong = new ArrayList<EncodedRow>();
    int shared = 0;
    for (EncodedRow row : to.all()) {
      EncodedRow right = from.get(row);
      shared += right == null ? 0 : 1;
      if (!from.has(row) && erased.test(row.key())) {
        wrong.add(row);
      }
    }
    if (shared < from.all().size()) {
      from.all().stream()
          .filter(row -> to.get(row) == null && erased.test(row.key()))
          .forEach(wrong::add);
    }
    wrong.forEach(key -> to.set(key, from.get(key)));
  }
}
