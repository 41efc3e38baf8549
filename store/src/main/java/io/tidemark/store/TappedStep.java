package io.tidemark.store;

import io.tidemark.core.Change;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies the rows that taps want on either side of one step, each row once for them all. */
final class TappedStep {
  private static final int ROW_BYTES = 64;

  /** One tap's part of the step. */
  static final class Share {
    final Tap tap;
    long bytes;
    private final List<Copies> rows = new ArrayList<>();

    private Share(Tap tap) {
      this.tap = tap;
    }

    private boolean isTooLarge() {
      return bytes > tap.limitBytes / 4;
    }

    List<Tap.Replaced> rows() {
      return rows.stream().map(row -> new Tap.Replaced(row.before, row.after)).toList();
    }
  }

  private static final class Copies {
    final RowChanges row;
    final @Nullable RowCopy before;
    @Nullable RowCopy after;

    /** What both copies may take. */
    final long bytes;

    Copies(RowChanges row, @Nullable RowCopy before) {
      this.row = row;
      this.before = before;
      long sum = ROW_BYTES + 2 * (before == null ? ROW_BYTES : before.heapBytes());
      for (Change change : row.changes) {
        sum += change.size();
      }
      bytes = sum;
    }
  }

  private final Table table;
  private final List<Share> shares = new ArrayList<>();
  private final List<RowChanges> wanted;
  private final List<Copies> copied = new ArrayList<>();

  TappedStep(Table table, List<Tap> taps, List<Change> changes) {
    this.table = table;
    taps.forEach(tap -> shares.add(new Share(tap)));
    var matching = new ArrayList<Change>();
    for (Change change : changes) {
      if (isWanted(change.key())) {
        matching.add(change);
      }
    }
    wanted = RowChanges.group(matching, table.groups());
  }

  private boolean isWanted(byte[] key) {
    for (Share share : shares) {
      if (share.tap.wants(key)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the taps that cannot be given this step, which then have no share. */
  List<Tap> copyBefore() {
    table.engine().prefetch.rows(wanted, table.shards());
    boolean sound = true;
    try {
      wanted.forEach(this::copyBefore);
    } catch (DivergedException e) {
      sound = false;
    }
    List<Share> failed =
        sound ? shares.stream().filter(Share::isTooLarge).toList() : List.copyOf(shares);
    shares.removeAll(failed);
    return failed.stream().map(share -> share.tap).toList();
  }

  private void copyBefore(RowChanges row) {
    Copies copies = null;
    for (Share share : shares) {
      if (!share.isTooLarge() && share.tap.wants(row.key)) {
        if (copies == null) {
          copies = new Copies(row, copy(row));
          copied.add(copies);
        }
        share.rows.add(copies);
        share.bytes += copies.bytes;
      }
    }
  }

  /** Returns false if the step has met damage in one of the rows' shards. */
  boolean copyAfter() {
    try {
      if (!shares.isEmpty()) {
        copied.forEach(copies -> copies.after = copy(copies.row));
      }
      return true;
    } catch (DivergedException e) {
      return false;
    }
  }

  List<Share> shares() {
    return shares;
  }

  private @Nullable RowCopy copy(RowChanges row) {
    Shard shard = table.shards()[row.shard()];
    if (shard.refusesReads()) {
      throw ViewState.refusal();
    }
    try {
      long slot = shard.find(row.keyHash, row.key);
      return Slot.live(slot) ? new RowCopy(Slot.address(slot), table.dictionary().names()) : null;
    } catch (DivergedException | MalformedException e) {
      table.engine().suspects.add(shard.number);
      throw Block.damaged(shard.number);
    }
  }
}
