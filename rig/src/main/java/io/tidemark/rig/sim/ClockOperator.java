package io.tidemark.rig.sim;

import io.tidemark.core.Majority;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sets the origins' clocks once their leader asks for that. A skew is never healed, so after an
 * outage of all origins they may rightly be unable to tell its length.
 */
record ClockOperator(Fleet fleet, Consumer<String> story) {
  private static final long AGREED_MILLIS = 10_000;

  /** A doubt beside a majority of clocks that agree is left to fail the run. */
  void attend() {
    List<OriginHost> origins = fleet.origins().stream().filter(OriginHost::running).toList();
    List<Long> walls = origins.stream().map(each -> each.host.clock().wallMillis()).toList();
    if (origins.stream().anyMatch(ClockOperator::asks) && !mostAgree(walls)) {
      story.accept("the origins' clocks are set, as they showed " + walls);
      fleet.origins().forEach(each -> each.host.clock().wallOffset(Duration.ZERO));
    }
  }

  private static boolean asks(OriginHost host) {
    var life = host.life();
    String problem = life == null ? null : life.origin().consensus().problem();
    return problem != null && problem.contains("Set the clocks");
  }

  private static boolean mostAgree(List<Long> walls) {
    return walls.stream()
        .anyMatch(first ->
            walls.stream().filter(other -> other >= first && other - first < AGREED_MILLIS).count()
                >= Majority.of(walls.size()));
  }
}
