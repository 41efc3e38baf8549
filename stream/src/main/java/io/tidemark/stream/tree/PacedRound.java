package io.tidemark.stream.tree;

import io.tidemark.core.io.Loop;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Spreads a round of an origin's frames over its interval. Sent at once, a thousand would hold the
 * link and the thread for most of that time, with every write waiting behind them.
 */
record PacedRound(Loop loop, BooleanSupplier scarce, Consumer<Collection<Child>> send) {
  /** At the usual rate, their frames take 2 ms of the thread and up to 5 ms of a gigabit. */
  private static final int GROUP = 64;

  /** A link that is nearly full takes most of the interval for a round, however few are in it. */
  private static final int SCARCE_GAP_MILLIS = 10;

  /** Each group encodes a frame for each slice that it has. */
  private static final Comparator<Child> BY_SLICE =
      Comparator.comparingLong(child -> child.selection.groups().bits());

  /** Serves the members of one lane. */
  void serve(Collection<Child> members) {
    Lane lane = members.isEmpty() ? null : members.iterator().next().lane;
    if (lane == null) {
      return;
    }
    int turns = Math.max(1, lane.intervalMillis() / SCARCE_GAP_MILLIS);
    int size = scarce.getAsBoolean() ? Math.min(GROUP, Math.ceilDiv(members.size(), turns)) : GROUP;
    Stream<Child> inTurn =
        members.size() > size ? members.stream().sorted(BY_SLICE) : members.stream();
    List<List<Child>> groups = inTurn.gather(Gatherers.windowFixed(size)).toList();
    Duration gap = Duration.ofMillis(lane.intervalMillis()).dividedBy(groups.size());
    send.accept(groups.getFirst());
    for (int i = 1; i < groups.size(); i++) {
      List<Child> group = groups.get(i);
      loop.schedule(
          gap.multipliedBy(i),
          () -> send.accept(group.stream().filter(child -> child.lane != null).toList()));
    }
  }
}
