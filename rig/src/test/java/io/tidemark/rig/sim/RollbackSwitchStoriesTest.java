package io.tidemark.rig.sim;

import static io.tidemark.core.Health.State.LIVE;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.Simulation;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rewrite has gone live under steady writes, and is rolled back. */
class RollbackSwitchStoriesTest {
  private final Simulation sim = new Simulation(Long.getLong("seed", 1));
  private final Fleet fleet = new Fleet(sim, 1, 1, 2);
  private final SimSubscriber host = fleet.subscribers().getFirst();

  @BeforeEach
  void serveARewrite() {
    fleet.pipeline().chains = true;
    fleet.start();
    untilAllServe(1, 60);
    sim.runUntil(fleet::isSettled, ofSeconds(60));
    sim.afterEachEvent(() ->
        fleet.subscribers().stream()
            .map(SimSubscriber::reader)
            .filter(Objects::nonNull)
            .forEach(Reader::check));
    fleet.refresh(1, true);
    untilAllServe(2, 60);
    sim.runUntil(fleet::isSettled, ofSeconds(60));
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @Test
  void everyHostSwitchesBackWithinTwoSecondsAndLoadsNothing() {
    sim.runFor(ofSeconds(1));
    List<Long> loads = loads();

    fleet.rollBack(true);

    untilAllServe(3, 2);
    assertThat(loads()).isEqualTo(loads);
    assertExact();
  }

  @Test
  void aHostThatHasRestartedSinceKeepsNothingAndDownloadsTheRollback() {
    sim.runFor(ofSeconds(20));
    host.start();
    untilAllServe(2, 60);

    fleet.rollBack(true);

    untilAllServe(3, 60);

    assertExact();
  }

  @ParameterizedTest(name = "its checkpoint is of the undone version: {0}")
  @ValueSource(booleans = {false, true})
  void aHostThatIsKilledAtItsSwitchRebuildsTheRollbackWithNoSource(boolean checkpointed) {
    sim.runFor(ofSeconds(checkpointed ? 20 : 0));
    fleet.rollBack(true);
    untilAllServe(3, 2);

    assertRebuildsWithNoSource(3);
  }

  @Test
  void soDoesOneWhoseRollbackOfADeltaWasUndone() {
    sim.runFor(ofSeconds(20));
    fleet.writing(false);
    fleet.refresh(0.05, true);
    untilAllServe(3, 60);
    for (long version = 4; version <= 5; version++) {
      sim.runUntil(fleet::isSettled, ofSeconds(60));
      fleet.rollBackTo(version - 2, true);
      untilAllServe(version, 10);
    }
    assertRebuildsWithNoSource(5);
  }

  @Test
  @ExpectedToFail(
      value =
          "the log has outgrown the former checkpoint, and the switch does not wait for a new one",
      withExceptions = AssertionError.class)
  void soDoesOneThatHasTakenMuchLogSinceTheRewrite() {
    sim.runFor(ofMinutes(2));
    fleet.pipeline().withoutDeltas = true;
    fleet.rollBack(true);
    sim.runUntil(() -> host.health().version() == 3, ofSeconds(10));
    assertRebuildsWithNoSource(3);
  }

  @Test
  void theFormerCheckpointStaysThoughTheLogIsWrittenBehindTheTable() {
    sim.runFor(ofSeconds(20));
    fleet.pipeline().withoutDeltas = true;
    fleet.refresh(1, true);
    sim.runUntil(() -> host.health().version() == 3, ofSeconds(60));
    List<String> files = files();

    sim.runFor(ofSeconds(1));

    assertThat(files).isNotEmpty().isSubsetOf(files());
  }

  /** A file of the log goes by where it starts, as it is renamed when it is closed. */
  private List<String> files() {
    return host.host.disk().copy().keySet().stream()
        .map(file -> file.replaceFirst("_(open|\\d+)\\.log$", ""))
        .toList();
  }

  private void assertRebuildsWithNoSource(long version) {
    fleet.isolate(List.of(host));
    host.start();
    sim.runFor(ofSeconds(40));
    assertThat(host.subscription().replica().ready()).isTrue();
    assertThat(host.health().version()).isEqualTo(version);

    fleet.healNetwork();
    untilAllServe(version, 60);
    assertExact();
  }

  private List<Long> loads() {
    return fleet.subscribers().stream()
        .map(each -> each.subscription().replica().counts().snapshotLoads())
        .toList();
  }

  private void untilAllServe(long version, int seconds) {
    sim.runUntil(
        () ->
            fleet.subscribers().stream()
                .map(SimSubscriber::health)
                .allMatch(health -> health.state() == LIVE && health.version() == version),
        ofSeconds(seconds));
  }

  private void assertExact() {
    fleet.writing(false);
    sim.runFor(ofSeconds(2));
    fleet.subscribers().forEach(each -> each.reader().requireExact());
  }
}
