package io.tidemark.follow;

import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Cuts the followed log into pieces that each fit one write here. A piece ends only where a write
 * ended there, or subscribers would show half of one. If it can, it ends where a batch did, as only
 * there is it known where the bookmarks stand.
 */
final class FollowedRange {
  /** Small enough to hold up no tick, and large enough to catch up quickly. */
  private static final int PIECE_BYTES = 512 << 10;

  private final Consumer<List<LoggedChange>> pieces;
  private final List<LoggedChange> pending = new ArrayList<>();
  private long bytes;

  /** How many of the pending changes are whole writes. */
  private int whole;

  /** How many of them are whole batches. */
  private int settled;

  FollowedRange(Consumer<List<LoggedChange>> pieces) {
    this.pieces = pieces;
  }

  void add(LoggedChange next) {
    if (!pending.isEmpty() && pending.getLast().endsWrite()) {
      whole = pending.size();
      settled = pending.getLast().bookmarks() != null ? whole : settled;
    }
    if (settled > 0 && (bytes >= PIECE_BYTES || !fits(next))) {
      emit(settled);
    }
    if (whole > 0 && !fits(next)) {
      emit(whole);
    }
    pending.add(next);
    bytes += next.change().size();
  }

  /** To be called at the end of a range that ends a write. */
  void finish() {
    if (!pending.isEmpty()) {
      emit(pending.size());
    }
  }

  private boolean fits(LoggedChange next) {
    return pending.size() < Limits.WRITE_CHANGES
        && bytes + next.change().size() <= Limits.WRITE_BYTES;
  }

  private void emit(int count) {
    List<LoggedChange> first = pending.subList(0, count);
    List<LoggedChange> piece = List.copyOf(first);
    first.clear();
    whole = Math.max(0, whole - count);
    settled = 0;
    bytes -= piece.stream().mapToLong(each -> each.change().size()).sum();
    pieces.accept(piece);
  }

  /**
   * A piece as writes: one for each run of changes with one writer, source and time. A sweep stands
   * alone. So does a repeated write, as it is copied even where its offsets have been saved.
   */
  static List<Write> writes(List<LoggedChange> piece) {
    var writes = new ArrayList<Write>();
    for (int start = 0, end; start < piece.size(); start = end) {
      LoggedChange first = piece.get(start);
      var changes = new ArrayList<Change>();
      var offsets = new ArrayList<Long>();
      end = start;
      do {
        changes.add(piece.get(end).change());
        if (!first.source().isEmpty()) {
          offsets.add(piece.get(end).offset());
        }
      } while (++end < piece.size()
          && piece.get(end).source().equals(first.source())
          && piece.get(end).writer().equals(first.writer())
          && !piece.get(end).repeated()
          && piece.get(end).change().time() == first.change().time()
          && !first.isSweep()
          && !piece.get(end).isSweep()
          && !(first.repeated() && piece.get(end - 1).endsWrite()));
      writes.add(
          new Write(changes, first.source(), offsets, first.repeated() ? -1 : 0, first.writer()));
    }
    return writes;
  }
}
