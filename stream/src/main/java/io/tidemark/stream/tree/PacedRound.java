package io.tidemark.stream.tree;

import io.tidemark.core.io.Loop;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * Spreads a round of an origin's frames over its interval. Sent at once, a thousand would hold the
 * link and the thread for most of that time, with every write waiting behind them.
 */
record PacedRound(Loop loop, Consumer<Collection<Child>> send) {
  /** At the usual rate, their frames take 2 ms of the thread and up to 5 ms of a gigabit. */
  private static final int GROUP = 64;

  /** Serves the members of one lane. */
  void serve(Collection<Child> members) {
    List<List<Child>> groups = members.stream().gather(Gatherers.windowFixed(GROUP)).toList();
    Lane lane = groups.isEmpty() ? null : groups.getFirst().getFirst().lane;
    if (lane == null) {
      return;
    }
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
