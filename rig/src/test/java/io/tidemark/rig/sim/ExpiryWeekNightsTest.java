package io.tidemark.rig.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Slice;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** All wall clocks jump two hours at a time, and the fleet then runs for a round of sweeps. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class ExpiryWeekNightsTest {
  private static final int STEPS_A_DAY = 12;
  private static final int USERS_A_STEP = 200;

  private final Simulation sim = new Simulation(1);
  private final Fleet fleet = new Fleet(sim, 1, 3, 1, 2);

  /** Users come and never return, so only sweeps can free their rows. */
  @Test
  void memoryIsFlatAtAnOriginAndTheHosts() {
    fleet.subscribers().getLast().slice = new Slice(0, 2);
    fleet.expire();
    fleet.writing(false);
    fleet.start();
    try {
      sim.runUntil(fleet::isSettled, ofSeconds(60));
      var days = new ArrayList<List<Long>>();
      for (int step = 1; step <= 7 * STEPS_A_DAY; step++) {
        pass(step);
        if (step % STEPS_A_DAY == 0) {
          days.add(tables().stream().map(Table::memoryBytes).toList());
          fleet.subscribers().forEach(host -> host.reader().requireExact());
          fleet.refresh(0.1, true);
          sim.runUntil(fleet::isSettled, ofSeconds(60));
        }
      }
      System.out.println("bytes at an origin and each host, by day: " + days);

      assertThat(tables().getFirst().rows()).isBetween(9L * USERS_A_STEP, 12L * USERS_A_STEP);
      sim.runUntil(() -> tables().stream().allMatch(table -> table.version() > 7), ofSeconds(60));
      assertThat(tables()).map(Table::version).containsOnly(8L);
      for (List<Long> day : days.subList(2, 7)) {
        assertThat(day)
            .zipSatisfy(
                days.get(1), (bytes, second) -> assertThat(bytes).isLessThan(second * 115 / 100));
      }
    } finally {
      fleet.freeMemory();
    }
  }

  private void pass(int step) {
    fleet.members().forEach(node -> node.host.clock().wallOffset(Duration.ofHours(2L * step)));
    var changes = new ArrayList<Change>();
    for (int user = USERS_A_STEP * step; user < USERS_A_STEP * (step + 1); user++) {
      String profile = "x".repeat(sim.random().nextInt(2000, 6000)) + user;
      changes.add(
          Change.setTags("u" + user, Map.of("segment-" + user % 500, profile))
              .withTtl(Duration.ofHours(21)));
      changes.add(Change.increment("u" + user, "cap:" + step, 1).withTtl(Duration.ofHours(6)));
    }
    fleet.writeOnce(changes);
    sim.runFor(ofSeconds(10));
  }

  private List<Table> tables() {
    return Stream.concat(
            fleet.origins().getFirst().life().origin().tables().liveTable().stream(),
            fleet.subscribers().stream().map(host -> host.reader().table()))
        .toList();
  }
}
