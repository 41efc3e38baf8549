package io.tidemark.core.io;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;

/** A node's queue for one kind of {@link Turn}, in order of arrival. Safe on any thread. */
public final class Turns {
  private static final long HEAP_BYTES_A_PLACE = 512L << 20;

  private final long places;
  private final Set<Turn> holders = new HashSet<>();
  private final SequencedSet<Turn> waiting = new LinkedHashSet<>();

  Turns(long heapBytes) {
    places = Math.max(1, heapBytes / HEAP_BYTES_A_PLACE);
  }

  /** False if it has to wait, and is then told when it may go on. */
  synchronized boolean enter(Turn turn) {
    boolean free = holders.contains(turn) || holders.size() < places;
    (free ? holders : waiting).add(turn);
    return free;
  }

  synchronized boolean isHeldBy(Turn turn) {
    return holders.contains(turn);
  }

  synchronized int waiting() {
    return waiting.size();
  }

  synchronized void leave(Predicate<Turn> leaving) {
    waiting.removeIf(leaving);
    holders.removeIf(leaving);
    while (holders.size() < places && !waiting.isEmpty()) {
      Turn next = waiting.removeFirst();
      holders.add(next);
      next.onGranted();
    }
  }
}
