package io.tidemark.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Rows that the writer takes one by one, while other threads work out the groups behind them. */
final class LookaheadQueue {
  /** How many rows make a group. */
  static final int GROUP = 256;

  private static final int MOST_GROUPS = 10;

  private final Supplier<@Nullable Lookahead> source;
  private final Consumer<List<RowChanges>> prefetch;
  private final Deque<Lookahead> handedOut = new ArrayDeque<>();
  private @Nullable Lookahead current;
  private int next;

  /** The source gives the next group, or null after the last. No group is empty. */
  LookaheadQueue(Supplier<@Nullable Lookahead> source, Consumer<List<RowChanges>> prefetch) {
    this.source = source;
    this.prefetch = prefetch;
  }

  /** A task for another thread; null if enough are under way, or no rows are left. */
  @Nullable Runnable handOut() {
    Lookahead group = handedOut.size() < MOST_GROUPS ? source.get() : null;
    if (group == null) {
      return null;
    }
    handedOut.add(group);
    return group::run;
  }

  /** Whether another thread has yet to finish the next row's group. */
  boolean isWaiting() {
    return !hasRowAtHand() && !handedOut.isEmpty() && !handedOut.element().isDone();
  }

  /** Whether it has given every row that it took from the source. */
  boolean isEmpty() {
    return !hasRowAtHand() && handedOut.isEmpty();
  }

  private boolean hasRowAtHand() {
    return current != null && next < current.rows().size();
  }

  /** Null after the last row. */
  @Nullable RowChanges poll() {
    if (!hasRowAtHand()) {
      if (current != null) {
        current.close();
      }
      current = handedOut.isEmpty() ? source.get() : handedOut.remove();
      next = 0;
    }
    if (current == null) {
      return null;
    }
    List<RowChanges> rows = current.rows();
    if (next % Lookahead.SHARE == 0) {
      prefetch.accept(rows.subList(next, Math.min(next + Lookahead.SHARE, rows.size())));
    }
    return rows.get(next++);
  }

  void close() {
    if (current != null) {
      current.close();
      current = null;
    }
    handedOut.forEach(Lookahead::close);
    handedOut.clear();
  }
}
