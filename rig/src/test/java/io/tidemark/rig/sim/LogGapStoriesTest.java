package io.tidemark.rig.sim;

import static io.tidemark.core.Health.State.CUT_OFF;
import static io.tidemark.core.Health.State.LIVE;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.core.digest.Digest;
import io.tidemark.simkit.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A host has taken version 2 by a delta, and is killed before its next checkpoint. Its disk loses
 * the log that leads to that delta, and the origins lose the version.
 */
class LogGapStoriesTest {
  private final Simulation sim = new Simulation(Long.getLong("seed", 1));
  private final Fleet fleet = new Fleet(sim, 1, 1, 1);
  private final SimSubscriber host = fleet.subscribers().getFirst();
  private Health lost;
  private Digest lostDigest;

  @BeforeEach
  void startFleet() {
    fleet.writing(false);
    fleet.start();
    sim.runUntil(() -> host.health().state() == LIVE, ofSeconds(60));
    sim.runFor(ofSeconds(2));
    write();
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @ParameterizedTest(name = "number taken again: {0}, new writes: {1}")
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void ifTheOriginsCanFillTheGapItRebuildsTheVersionAndAwaitsAdoption(
      boolean rival, boolean writes) {
    loseVersionAndLog(fleet.copyOrigins(), rival, writes);

    assertRebuildsAndAwaitsAdoption();
  }

  @ParameterizedTest(name = "number taken again: {0}, new writes: {1}")
  @CsvSource({"false,false", "false,true", "true,true"})
  void theWayThereMayLeadThroughAVersionThatIsNotLost(boolean rival, boolean writes) {
    refresh();
    loseVersionAndLog(fleet.copyOrigins(), rival, writes);

    assertRebuildsAndAwaitsAdoption();
  }

  @Test
  void ifNobodyHasTheDeltaItAwaitsAdoptionAllTheSame() {
    Set<String> before = Set.copyOf(host.host.disk().paths());
    loseVersionAndLog(fleet.copyOrigins(), true, true);
    deleteFiles(path -> path.startsWith("chunks/") && !before.contains(path));

    assertKeepsItsDiskUntilAdopted(List.of("checkpoint"));
  }

  @ParameterizedTest(name = "number taken again: {0}, new writes: {1}")
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void ifNobodyHasThatLogItKeepsTheVersionsChunksUntilAnAdoption(boolean rival, boolean writes) {
    DiskCopies copies = fleet.copyOrigins();
    write();
    loseVersionAndLog(copies, rival, writes);

    assertKeepsItsDiskUntilAdopted(
        host.host.disk().paths().stream().filter(path -> path.startsWith("chunks/")).toList());
    write();
    assertLevel();
  }

  private void assertRebuildsAndAwaitsAdoption() {
    host.start();
    sim.runUntil(() -> host.health().position() != Health.NONE, ofSeconds(5));
    assertThat(host.health()).returns(1L, Health::version).returns(0L, Health::position);
    assertServesTheLostState();
    host.start();
    assertServesTheLostState();

    fleet.adopt();
    assertLevel();
  }

  private void assertKeepsItsDiskUntilAdopted(List<String> files) {
    assertThat(files).isNotEmpty();
    for (int start = 0; start < 2; start++) {
      host.start();
      sim.runFor(ofSeconds(90));
      assertThat(host.host.disk().paths()).containsAll(files);
      assertThat(host.health()).as("%s", host.health()).returns(CUT_OFF, Health::state);
      assertThat(host.health().reason()).contains("tidemark adopt");
      assertThat(host.subscription().replica().ready()).isTrue();
    }
    fleet.adopt();
    assertLevel();
  }

  private void assertServesTheLostState() {
    sim.runFor(ofSeconds(45));
    assertThat(host.health())
        .as("%s", host.health())
        .returns(CUT_OFF, Health::state)
        .returns(lost.version(), Health::version)
        .returns(lost.position(), Health::position);
    assertThat(host.health().reason()).contains("tidemark adopt");
    assertThat(host.subscription().replica().table().digest()).isEqualTo(lostDigest);
  }

  private void refresh() {
    long next = fleet.catalog().live() + 1;
    fleet.refresh(0.1, true);
    sim.runUntil(() -> fleet.isSettled() && fleet.catalog().live() == next, ofSeconds(100));
  }

  private void deleteFiles(Predicate<String> paths) {
    var files = new HashMap<>(host.host.disk().copy());
    assertThat(files.keySet().removeIf(paths)).isTrue();
    host.host.disk().restore(files);
  }

  private void loseVersionAndLog(DiskCopies copies, boolean rival, boolean writes) {
    refresh();
    lost = host.health();
    lostDigest = host.subscription().replica().table().digest();
    assertThat(lost.version()).isEqualTo(fleet.catalog().live());
    assertThat(host.subscription().replica().counts().snapshotLoads()).isOne();
    host.host.kill();
    deleteFiles(path -> path.endsWith(".log"));

    fleet.goBackTo(copies);
    sim.runFor(ofSeconds(10));
    if (writes) {
      write();
    }
    if (rival) {
      refresh();
    }
  }

  private void write() {
    for (int i = 0; i < 3; i++) {
      fleet.write(List.of(Change.increment("count", "n", sim.nanos())));
      sim.runFor(ofSeconds(1));
    }
  }

  private void assertLevel() {
    sim.runUntil(
        () ->
            host.health().state() == LIVE
                && host.health().version() == fleet.catalog().live()
                && host.health().position() == fleet.truth().head(),
        ofSeconds(60));
    host.reader().requireExact();
  }
}
