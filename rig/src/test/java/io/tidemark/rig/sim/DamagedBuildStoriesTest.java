package io.tidemark.rig.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.origin.control.Hold;
import io.tidemark.simkit.SimDisk;
import io.tidemark.simkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The disk that has a build's only copy fails before the other origins have fetched it. */
class DamagedBuildStoriesTest {
  private final Simulation sim = new Simulation(5);
  private final Fleet fleet = new Fleet(sim, 1, 1, 1);
  private SimDisk disk;
  private List<String> oldFiles;

  @BeforeEach
  void buildTheSecondVersion() {
    fleet.start();
    sim.runUntil(fleet::isSettled, ofSeconds(60));
    sim.runFor(ofSeconds(2));
    OriginHost builder = fleet.origins().getFirst();
    disk = builder.host.disk();
    oldFiles = List.copyOf(disk.paths());
    fleet.pipeline().publish(builder, true, _ -> Map.of("key", Map.of("tag", "value")));
    var versions = Objects.requireNonNull(builder.life()).origin().versions();
    List<Hold> before = versions.holds();
    sim.runUntil(
        () ->
            versions.holds().stream()
                .anyMatch(hold -> hold.kind() == Hold.Kind.REPLICATION && !before.contains(hold)),
        ofSeconds(5));
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  private long settledVersion() {
    sim.runUntil(fleet::isSettled, ofSeconds(60));
    return fleet.control().history().live().orElseThrow().number();
  }

  @Test
  void aPublishWhoseOnlyCopyIsDamagedFailsAndTheNextSucceeds() {
    for (String path : disk.paths()) {
      if (path.contains("chunks/") && !oldFiles.contains(path) && disk.size(path) > 0) {
        disk.corrupt(path, disk.size(path) / 2);
      }
    }
    assertThat(settledVersion()).isEqualTo(1);

    fleet.publish(Map.of("key", Map.of("tag", "value")));
    assertThat(settledVersion()).isEqualTo(2);
  }

  @Test
  void aDiskThatSoonWorksAgainOnlyDelaysIt() {
    disk.broken(true);
    sim.runFor(ofSeconds(5));
    disk.broken(false);
    assertThat(settledVersion()).isEqualTo(2);
  }
}
