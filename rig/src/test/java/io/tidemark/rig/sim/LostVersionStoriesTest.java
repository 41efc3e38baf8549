package io.tidemark.rig.sim;

import static io.tidemark.core.Health.State.CUT_OFF;
import static io.tidemark.core.Health.State.DIVERGED;
import static io.tidemark.core.Health.State.LIVE;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.simkit.Simulation;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The origins lose publishes but no write, and give the same numbers to other builds. */
class LostVersionStoriesTest {
  private final Simulation sim = new Simulation(Long.getLong("seed", 5));
  private final Fleet fleet = new Fleet(sim, 1, 2, 2);
  private final SimSubscriber host = fleet.subscribers().getFirst();

  @BeforeEach
  void startFleet() {
    fleet.writing(false);
    fleet.start();
    sim.runUntil(() -> host.health().state() == LIVE, ofSeconds(60));
    sim.runFor(ofSeconds(2));
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @ParameterizedTest(name = "version {0}, restarted: {1}")
  @CsvSource({"1,false", "1,true", "2,false", "2,true"})
  void awayWhileItsNumberWasTakenAgainItAwaitsAdoption(long version, boolean restarted) {
    publishThrough(version);
    sim.runFor(ofSeconds(30));
    host.host.pause();
    loseAndPublishThrough(version);
    if (restarted) {
      restart();
    } else {
      host.host.resume();
    }
    assertAwaitsAdoption();
    restart();
    assertAwaitsAdoption();
    assertAdopts();
  }

  @Test
  void killedBeforeItsCheckpointItAwaitsAdoption() {
    publishThrough(2);
    host.host.kill();
    loseAndPublishThrough(1);
    host.start();
    assertAwaitsAdoption();
    assertAdopts();
  }

  @Test
  void aLostVersionThatItRebuildsFromItsDiskIsKnownAsSuch() {
    publishThrough(2);
    host.host.kill();
    loseAndPublishThrough(2);
    fleet.isolate(List.of(host));
    host.start();
    sim.runUntil(() -> host.health().version() == 2, ofSeconds(5));
    fleet.healNetwork();
    assertAwaitsAdoption();
    assertAdopts();
  }

  @Test
  void aNewSubscriberIsNotHeldToTheLostVersionsDigest() {
    host.host.kill();
    host.wipe();
    loseAndPublishThrough(1);
    host.start();
    sim.runFor(ofSeconds(20));
    assertThat(isLiveOnTheLiveVersion()).as("%s", host.health()).isTrue();
    host.reader().requireExact();
  }

  @Test
  void aRepairedTableIsStillKnownAsTheLostOne() {
    host.reader().rot(fleet.truth().rows(1).keySet().iterator().next());
    sim.runUntil(() -> host.subscription().replica().counts().repairs() == 1, ofSeconds(60));
    sim.runFor(ofSeconds(30));
    host.host.kill();
    loseAndPublishThrough(1);
    host.start();
    assertAwaitsAdoption();
  }

  @ParameterizedTest(name = "slow disk: {0}")
  @ValueSource(booleans = {false, true})
  void aRestartNeitherFreshensALostVersionNorAppliesItsRivalsWrites(boolean slowDisk) {
    host.host.kill();
    loseAndPublishThrough(1);
    host.start();
    assertAwaitsAdoption();
    writeOnce();
    host.host.kill();

    start(slowDisk);
    sim.afterEachEvent(() -> {
      assertThat(host.health().stalenessMillis()).isEqualTo(Health.NONE);
      assertThat(host.health().position()).isNotPositive();
    });

    assertAwaitsAdoption();
    assertThat(host.health().state()).isEqualTo(CUT_OFF);
  }

  @ParameterizedTest(name = "slow disk: {0}")
  @ValueSource(booleans = {false, true})
  void startedOnALostVersionItIsNotHeldToItsRivalsDigest(boolean slowDisk) {
    writeOnce();
    host.host.kill();
    loseAndPublishThrough(1);

    start(slowDisk);
    sim.afterEachEvent(() -> assertThat(host.health().state()).isNotEqualTo(DIVERGED));

    assertAwaitsAdoption();
    var backup = host.subscription().replica().scan();
    sim.runUntil(backup::isDone, ofSeconds(5));
    try (var scan = backup.resultNow()) {
      assertThat(scan.position()).isEqualTo(1);
    }
    assertAdopts();
  }

  @ParameterizedTest(name = "slow disk: {0}, numbers taken again through {1}")
  @CsvSource({"false,2", "true,2", "false,3", "true,3"})
  void itRetakesItsOwnRollbackOfALostVersion(boolean slowDisk, long taken) {
    publishThrough(2);
    sim.runFor(ofSeconds(30));
    fleet.rollBack(true);
    sim.runUntil(() -> host.health().version() == 3, ofSeconds(60));
    host.host.kill();
    loseAndPublishThrough(taken);

    start(slowDisk);

    assertAwaitsAdoption();
    assertThat(host.health()).returns(CUT_OFF, Health::state).returns(3L, Health::version);
    assertAdopts();
  }

  /** Both histories have the delta, so the log of either continues it. */
  @ParameterizedTest(name = "2 changes lost, {0} in their place")
  @ValueSource(ints = {2, 3})
  void aDeltaThatItRetakesIsNotRolledForwardByAnotherHistorysLog(int changes) {
    writeOnce();
    var filesBefore = host.host.disk().copy().keySet();
    var rows = fleet.truth().rows(1);
    String inDelta = Traffic.key(0);
    String outside = Traffic.key(1);
    rows.put(inDelta, Map.of("count", "1000"));
    fleet.publish(rows);
    sim.runUntil(() -> host.health().version() == 2, ofSeconds(60));
    DiskCopies copies = fleet.copyOrigins();
    fleet.write(
        List.of(Change.increment(inDelta, "count", 10), Change.increment(outside, "count", 1)));
    sim.runFor(ofSeconds(2));
    host.host.kill();
    // Without the delta's chunks, it cannot retake the step until it has left its own log.
    var files = new HashMap<>(host.host.disk().copy());
    files.keySet().removeIf(name -> name.startsWith("chunks") && !filesBefore.contains(name));
    host.host.disk().restore(files);
    fleet.goBackTo(copies);
    sim.runFor(ofSeconds(10));
    fleet.write(Collections.nCopies(changes, Change.increment(inDelta, "count", 100)));
    sim.runFor(ofSeconds(10));

    fleet.isolate(List.of(host));
    host.start();
    sim.afterEachEvent(() -> host.reader().check());
    sim.runFor(ofSeconds(8));
    assertThat(host.health()).returns(1L, Health::version).returns(3L, Health::position);
    fleet.healNetwork();

    assertAwaitsAdoption();
    assertThat(host.health().position()).isEqualTo(3);
    assertAdopts();
  }

  @Test
  void itNeverSaysLiveOnALostVersion() {
    publishThrough(2);
    fleet.restoreFirstDay();
    sim.runUntil(fleet::isSettled, ofSeconds(100));
    sim.runFor(ofSeconds(2));
    assertThat(host.health().state()).isNotEqualTo(LIVE);
  }

  @Test
  void freshSnapshotsRollbacksAndRestartsLeaveAVersionTheSame() {
    fleet.writing(true);
    sim.afterEachEvent(() -> assertThat(host.host.isUp() && awaitsAdoption()).isFalse());
    List<Runnable> events =
        List.of(
            fleet::cutSnapshot,
            () -> publishThrough(2),
            fleet::cutSnapshot,
            () -> fleet.rollBack(false),
            fleet::dropLog,
            () -> {
              fleet.origins().forEach(origin -> origin.host.kill());
              fleet.origins().forEach(Member::start);
            });
    for (Runnable event : events) {
      host.host.kill();
      event.run();
      sim.runFor(ofSeconds(10));
      host.start();
      sim.runUntil(this::isLiveOnTheLiveVersion, ofSeconds(60));
      restart();
      sim.runUntil(this::isLiveOnTheLiveVersion, ofSeconds(60));
    }
    assertThat(host.health().version()).isEqualTo(3);
  }

  private void publishThrough(long version) {
    sim.runUntil(fleet::isSettled, ofSeconds(100));
    while (fleet.catalog().live() < version) {
      long before = fleet.catalog().live();
      fleet.refresh(0.1, true);
      sim.runUntil(() -> fleet.isSettled() && fleet.catalog().live() > before, ofSeconds(100));
    }
  }

  private void loseAndPublishThrough(long version) {
    fleet.subscribers().getLast().host.kill();
    fleet.restoreFirstDay();
    publishThrough(version);
    sim.runFor(ofSeconds(20));
  }

  /** The pause lets the write and the catalog reach the host's disk. */
  private void writeOnce() {
    fleet.write(List.of(Change.increment("count", "n", 1)));
    sim.runFor(ofSeconds(20));
  }

  /** With a slow disk it hears from the origins before it has its table back. */
  private void start(boolean slowDisk) {
    host.host.workerDelay(ofMillis(slowDisk ? 100 : 0));
    host.start();
  }

  private void restart() {
    host.host.kill();
    host.start();
  }

  private void assertAwaitsAdoption() {
    sim.runFor(ofSeconds(45));
    assertThat(awaitsAdoption()).as("%s", host.health()).isTrue();
    assertThat(host.health().state()).isNotEqualTo(LIVE);
  }

  private void assertAdopts() {
    fleet.adopt();
    sim.runUntil(this::isLiveOnTheLiveVersion, ofSeconds(60));
    host.reader().requireExact();
    restart();
    sim.runFor(ofSeconds(20));
    assertThat(isLiveOnTheLiveVersion()).as("%s", host.health()).isTrue();
    assertThat(host.subscription().replica().counts().snapshotLoads()).isZero();
    host.reader().requireExact();
  }

  private boolean awaitsAdoption() {
    return host.health().reason().contains("another log");
  }

  private boolean isLiveOnTheLiveVersion() {
    return fleet.isSettled()
        && host.health().state() == LIVE
        && host.health().version() == fleet.catalog().live();
  }
}
