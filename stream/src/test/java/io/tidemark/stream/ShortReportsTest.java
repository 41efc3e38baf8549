package io.tidemark.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Features;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShortReportsTest {
  private final Tree tree = new Tree(3, 12);

  @Test
  void relaysSendNoHeartbeatsUntilEveryOriginCanReadThem() {
    tree.sim.runFor(Duration.ofSeconds(5));
    assertThat(tree.origins.heartbeats).isZero();
  }

  @Test
  void aFleetAtRestSendsTheOriginsOnlyHeartbeats() {
    enable();
    Map<Long, Report> bases = new HashMap<>(tree.origins.bases);
    requireThatAllAreHeardWithin(Duration.ofMillis(1300));
    assertThat(tree.origins.bases).isEqualTo(bases);
    assertThat(tree.origins.basesMissed).isZero();
  }

  @Test
  void anOriginThatHasForgottenAllHearsEveryHostAgainInTwoReports() {
    enable();
    tree.origins.bases.clear();
    tree.origins.reports.clear();
    tree.sim.runFor(Duration.ofMillis(2300));
    assertThat(tree.origins.reports).containsKeys(tree.readers.keySet().toArray(String[]::new));
  }

  private void enable() {
    tree.origins.features = Features.supported();
    tree.origins.publish();
    tree.sim.runFor(Duration.ofSeconds(5));
  }

  private void requireThatAllAreHeardWithin(Duration time) {
    Map<String, Report> before = Map.copyOf(tree.origins.reports);
    tree.sim.runFor(time);
    for (String name : tree.readers.keySet()) {
      assertThat(tree.origins.reports.get(name).sequence())
          .isGreaterThan(before.get(name).sequence());
    }
  }
}
