package io.tidemark.rig.harder;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.rig.fleet.Layout;
import io.tidemark.rig.fleet.Member.Place;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Trace;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class HarderTest {
  private static final long SECOND = 1_000_000;

  @Test
  void eachNodeRunsOnceWithItsOwnPortsAndEachMachineIsInOneRegion() {
    String flags = "--origins=a,b,c,a,b --relays=d,e,f --fleet=a,b,c,d,e,f --driver=a --hosts=100";
    Plan plan = CommandLine.populateCommand(new Plan(), flags.split(" "));
    Layout layout = plan.layout(Path.of("out"), Path.of("work"), Path.of("shared"));

    var names = new ArrayList<String>();
    for (int i = 0; i < 6; i++) {
      String region = Plan.REGIONS.get(i % 3);
      List<Place> here = plan.partOf("abcdef".substring(i, i + 1), layout).here();
      assertThat(here).extracting(place -> place.host().port()).doesNotHaveDuplicates();
      assertThat(here).allMatch(place -> place.flags().contains("--region=" + region));
      here.forEach(place -> names.add(place.name()));
    }
    assertThat(names).hasSize(108).doesNotHaveDuplicates().contains(Plan.DOOMED_RELAY);
    assertThat(plan.coldHosts()).hasSize(20).isSubsetOf(names);
  }

  @Test
  void twelveHostsHoldAllTenSlicesOfEachPlacedTable() {
    String flags =
        "--origins=a,b,c --relays=a,b,c --table-servers=a,b,c --uploaders=a --fleet=a,b,c --driver=a --placed --hosts=12 --slices=10 --large-idle=2";
    Plan plan = CommandLine.populateCommand(new Plan(), flags.split(" "));
    List<Place> all = plan.places(plan.layout(Path.of("out"), Path.of("work"), Path.of("shared")));

    assertThat(all).extracting(Place::name).contains(Plan.DOOMED_SERVER);
    assertThat(plan.tables.placed())
        .hasSize(4)
        .allSatisfy(table ->
            assertThat(
                    all.stream()
                        .flatMap(place -> place.tables().stream())
                        .filter(held -> held.name().equals(table.name()))
                        .map(held -> held.slice().index())
                        .distinct())
                .hasSize(10));
  }

  @ParameterizedTest
  @CsvSource({
    "REWRITE, r1, 350, true",
    "REWRITE, r1, 351, false",
    "REWRITE, r2, 400, true",
    "REWRITE, r3, 401, false",
    "NO_RELAYS, r1, 5001, false",
    "NO_LEADERS_REGION, r1, 9000, true",
    "NO_LEADERS_REGION, r2, 2001, false"
  })
  void oneSlowChangeAtOneHostDecidesATarget(Stage slow, String where, long millis, boolean met) {
    var driver =
        new ArrayList<Event>(
            List.of(
                new Event.Started(0, "driver", "driver"), new Event.Run(0, 1, 1, "SMALL", 3, 0)));
    var traces = new ArrayList<>(List.of(new Trace(driver, 0)));
    for (Stage stage : Stage.values()) {
      long position = stage.ordinal() + 1L;
      driver.add(new Event.Phase(due(stage), stage.word()));
      driver.add(
          new Event.Saved(due(stage), position, 1, position, position, due(stage), due(stage)));
    }
    for (String region : Plan.REGIONS) {
      var host =
          new ArrayList<Event>(
              List.of(
                  new Event.Started(0, Trace.SUBSCRIBER, region + "-host-1"), new Event.Ready(0)));
      for (Stage stage : Stage.values()) {
        long waitMicros = stage == slow && region.equals(where) ? millis * 1000 : 1;
        host.add(new Event.Visible(due(stage) + waitMicros, stage.ordinal() + 1));
      }
      traces.add(new Trace(host, 0));
    }

    var verdict = new Verdict(Duration.ofMillis(100), System.out);
    assertThat(verdict.printTimes(Tables.QUIET, new History(traces))).isEqualTo(met);
  }

  private static long due(Stage stage) {
    return (stage.ordinal() + 1) * 10L * SECOND;
  }
}
