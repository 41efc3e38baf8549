package io.tidemark.rig.sim;

import static io.tidemark.core.Health.State.LIVE;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.origin.control.Command;
import io.tidemark.replica.AppliedLog;
import io.tidemark.replica.NoVerdictException;
import io.tidemark.replica.Observer;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.TableView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a subscriber serves when it restarts with no source, soon after a switch. */
class RestartStoriesTest {
  private final Simulation sim = new Simulation(5);
  private final Fleet fleet = new Fleet(sim, 1, 2, 2);
  private final SimSubscriber canary = fleet.subscribers().getFirst();
  private boolean checking = true;

  @BeforeEach
  void startFleet() {
    fleet.start();
    sim.afterEachEvent(() -> {
      if (checking && canary.reader() != null) {
        canary.reader().check();
      }
    });
    sim.runUntil(() -> canary.health().state() == LIVE, ofSeconds(60));
    sim.runFor(ofSeconds(2));
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @Test
  void aGapThatAFullDiskLeftInItsLogIsMendedByACheckpoint() {
    fleet.writing(false);
    sim.runFor(ofSeconds(60));
    for (boolean full : new boolean[] {true, true, true, false}) {
      canary.host.disk().full(full);
      fleet.write(List.of(Change.increment("count", "n", 1)));
      sim.runFor(ofSeconds(1));
    }
    sim.runFor(ofSeconds(45));

    canary.host.kill();
    restartCutOff();

    assertThat(canary.health().position()).isEqualTo(fleet.truth().head());
  }

  @Test
  void powerLostAtTheMomentOfASwitchItRebuildsThatVersionThroughEachDelta() {
    takeVersion(2);
    sim.runUntil(fleet::isSettled, ofSeconds(30));
    takeVersion(3);
    canary.host.powerLoss();
    restartCutOff();
    assertThat(ready()).as("%s", canary.health()).isTrue();
    assertThat(canary.health().version()).isEqualTo(3);
    assertThat(canary.health().stalenessMillis()).isEqualTo(Health.NONE);
    canary.reader().requireExact();
  }

  @Test
  void restartedBesideRecreatedOriginsItFirstRebuildsAllThatItsDiskHolds() {
    takeVersion(2);
    sim.runFor(ofSeconds(1));
    long served = canary.health().position();
    sim.runFor(ofSeconds(1));
    UUID former = canary.health().logId();
    canary.host.kill();
    fleet.recreateLog();
    sim.runFor(ofSeconds(10));
    canary.host.disk().rate(20_000);
    canary.start();
    sim.runUntil(() -> ready() && canary.health().reason().contains("adopt"), ofSeconds(25));
    assertThat(canary.health().logId()).isEqualTo(former);
    assertThat(canary.health().version()).isEqualTo(2);
    assertThat(canary.health().position()).isGreaterThanOrEqualTo(served);
  }

  @ParameterizedTest(name = "same log id: {0}, refreshed since: {1}")
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void powerLostAtASwitchItRebuildsWhatItHasAdopted(boolean sameId, boolean refreshed) {
    replaceOrigins(sameId);
    sim.runFor(ofSeconds(20));
    long saved = fleet.truth().head();
    adopt();
    if (refreshed) {
      takeVersion(2);
    }
    canary.host.powerLoss();
    restartCutOff();
    assertServesAdopted(refreshed ? 2 : 1, saved);
  }

  @ParameterizedTest(name = "killed after {0} s")
  @ValueSource(ints = {0, 1, 6, 30})
  void adoptedToAnIdleLogItNeverReturnsToTheLostHistory(int seconds) {
    takeVersion(2);
    sim.runFor(ofSeconds(2));
    replaceOrigins(true);
    fleet.writing(false);
    sim.runFor(ofSeconds(2));
    adopt();
    sim.runFor(ofSeconds(seconds));
    canary.host.kill();
    restartCutOff();
    assertServesAdopted(1, fleet.truth().head());
  }

  private void replaceOrigins(boolean sameId) {
    checking = !sameId; // The reader tells histories apart by their ids.
    if (sameId) {
      fleet.restoreFirstDay();
    } else {
      fleet.recreateLog();
    }
    sim.runUntil(
        () -> fleet.isSettled() && canary.health().reason().contains("adopt"), ofSeconds(60));
  }

  /** Runs until the very moment of the switch. */
  private void adopt() {
    var replica = canary.subscription().replica();
    long loads = replica.counts().snapshotLoads();
    fleet.adopt();
    sim.runUntil(() -> replica.counts().snapshotLoads() > loads, ofSeconds(60));
  }

  private void assertServesAdopted(long version, long position) {
    assertThat(ready()).as("%s", canary.health()).isTrue();
    assertThat(canary.health().logId()).isEqualTo(fleet.truth().logId());
    assertThat(canary.health().version()).isEqualTo(version);
    assertThat(canary.health().position()).isBetween(position, fleet.truth().head());
    canary.reader().requireExact();
  }

  @Test
  @ExpectedToFail("a disk that took no write at the rollback still vouches for the undone version")
  void aRollbackThatTheDiskMissedIsNotUndoneByARestart() {
    takeVersion(2);
    sim.runUntil(fleet::isSettled, ofSeconds(30));
    sim.runFor(ofSeconds(2));
    canary.host.disk().broken(true);
    fleet.rollBack(true);
    sim.runUntil(() -> canary.health().version() == 3, ofSeconds(60));
    canary.host.powerLoss();
    canary.host.disk().broken(false);
    restartCutOff();
    assertThat(ready() && canary.health().version() == 2)
        .as("it serves the undone build")
        .isFalse();
  }

  @ParameterizedTest(name = "it stops cleanly: {0}")
  @ValueSource(booleans = {true, false})
  void aRollbackThatTheDiskMissedIsNotedOnceItIsMended(boolean cleanly) {
    takeVersion(2);
    sim.runUntil(fleet::isSettled, ofSeconds(30));
    sim.runFor(ofSeconds(2));
    canary.host.disk().broken(true);
    fleet.rollBack(true);
    sim.runUntil(() -> canary.health().version() == 3, ofSeconds(60));
    canary.host.disk().broken(false);
    if (cleanly) {
      sim.runUntil(canary.subscription().announceLeaving()::isDone, ofSeconds(5));
    } else {
      sim.runUntil(() -> canary.health().problems().isEmpty(), ofSeconds(60));
    }
    canary.host.kill();
    restartCutOff();
    assertThat(ready() && canary.health().version() == 2)
        .as("it serves the undone build")
        .isFalse();
  }

  @Test
  void withItsLastVersionBeyondRebuildingItServesTheSoundOneBefore() {
    takeVersion(2);
    canary.host.kill();
    canary.host.disk().corrupt(path -> path.endsWith(".log"));
    restartCutOff();
    assertThat(ready()).as("%s", canary.health()).isTrue();
    assertThat(canary.health().version()).isOne();
    assertThat(canary.health().stalenessMillis()).isEqualTo(Health.NONE);
    canary.reader().requireExact();

    fleet.healNetwork();
    sim.runUntil(
        () -> canary.health().version() == 2 && canary.health().state() == LIVE, ofSeconds(60));
  }

  @ParameterizedTest(name = "{0} ms after its checkpoint has loaded")
  @ValueSource(ints = {0, 1000})
  void pausedWhileItRebuildsItStillServesItsLastVersion(int millis) {
    restartUntilTheCheckpointOfTheVersionBeforeIsLoaded();
    sim.runFor(ofMillis(millis));
    canary.host.pause();
    sim.runFor(ofSeconds(35));
    canary.host.resume();
    assertFirstServes(2);
  }

  @Test
  void withItsDiskStalledWhileItRebuildsItStillServesItsLastVersion() {
    restartUntilTheCheckpointOfTheVersionBeforeIsLoaded();
    // Calls that have begun keep their rate, so at this one the stall lasts for minutes.
    canary.host.disk().rate(2000);
    sim.runFor(ofSeconds(35));
    canary.host.disk().rate(100_000_000);
    sim.runUntil(this::ready, ofMinutes(5));
    assertFirstServes(2);
  }

  private void restartUntilTheCheckpointOfTheVersionBeforeIsLoaded() {
    takeVersion(2);
    canary.host.kill();
    fleet.isolate(List.of(canary));
    canary.start();
    sim.runUntil(() -> canary.health() != null && canary.health().version() == 1, ofSeconds(20));
  }

  private void assertFirstServes(long version) {
    sim.runUntil(this::ready, ofSeconds(60));
    assertThat(canary.health().version()).isEqualTo(version);
    canary.reader().requireExact();
  }

  @ParameterizedTest(name = "it had gone live: {0}")
  @ValueSource(booleans = {true, false})
  void withItsRollbackBeyondRebuildingItDoesNotServeTheUndoneBuild(boolean wentLive) {
    fleet.writing(false);
    takeVersion(2);
    if (wentLive) {
      sim.runUntil(fleet::isSettled, ofSeconds(30));
    } else {
      fleet.command(new Command.Steer(2, true));
    }
    sim.runFor(ofSeconds(30));
    assertThat(fleet.catalog().live()).isEqualTo(wentLive ? 2 : 1);
    var chunks = new HashSet<>(canary.host.disk().paths());
    fleet.rollBack(true);
    sim.runUntil(() -> canary.health().version() == 3, ofSeconds(60));
    canary.host.kill();
    canary.host.disk().corrupt(path -> path.startsWith("chunks/") && !chunks.contains(path));
    restartCutOff();
    sim.runFor(ofSeconds(30));
    assertThat(canary.health().version()).isEqualTo(2);
    assertThat(ready()).isFalse();
  }

  @Test
  void aDiskThatStillTakesNoWriteDoesNotVouchForTheBuildThatWasRolledBack() {
    takeVersion(2);
    sim.runUntil(fleet::isSettled, ofSeconds(30));
    sim.runFor(ofSeconds(2));
    canary.host.disk().broken(true);
    fleet.rollBack(true);
    sim.runUntil(() -> canary.health().version() == 3, ofSeconds(60));
    canary.host.powerLoss();
    canary.host.disk().broken(false);
    canary.host.disk().failSyncs(true);
    restartCutOff();
    assertThat(ready()).as("%s", canary.health()).isFalse();

    fleet.healNetwork();
    sim.runUntil(this::ready, ofSeconds(60));
    assertThat(canary.health().version()).isEqualTo(3);
  }

  @Test
  void aSwitchThatAFullDiskCouldNotNoteKeepsItFromServingTheVersionBefore() {
    canary.host.disk().full(true);
    takeVersion(2);
    sim.runFor(ofMillis(100));
    canary.host.powerLoss();
    restartCutOff();
    assertThat(canary.health().version()).isOne();
    assertThat(ready()).isFalse();
    assertThat(canary.health().reason()).contains("cannot read which version it last served");

    fleet.healNetwork();
    sim.runUntil(this::ready, ofSeconds(60));
    assertThat(canary.health().version()).isEqualTo(2);
  }

  @Test
  void aNoteOnABadSectorVouchesForNothing() {
    fleet.refresh(0.1, true);
    sim.runUntil(() -> canary.health().version() == 2, ofSeconds(60));
    canary.host.powerLoss();
    canary.host.disk().spoil("served", 0);
    restartCutOff();
    assertThat(canary.health().version()).isOne();
    assertThat(ready()).isFalse();
    assertThat(canary.health().reason()).contains("cannot read which version it last served");
  }

  @Test
  void aFolderOfAnEarlierReleaseIsServedIfItsCatalogNamesNoLaterVersion() throws IOException {
    canary.host.kill();
    canary.host.disk().delete("served");
    restartCutOff();
    assertThat(ready()).as("%s", canary.health()).isTrue();
  }

  @Test
  void aVetoedVersionIsNotServedEvenAsAFirstLoad() throws IOException {
    canary.observer = objecting();
    canary.start();
    sim.runUntil(this::ready, ofSeconds(60));
    fleet.refresh(0.1);
    sim.runUntil(() -> canary.health().rejected() == 2, ofSeconds(60));
    sim.runFor(ofMillis(100));
    canary.host.kill();
    canary.host.disk().delete("checkpoint");
    canary.start();
    sim.afterEachEvent(() -> assertThat(canary.health().version()).isNotEqualTo(2));
    sim.runUntil(() -> canary.health().rejected() == 2, ofSeconds(60));
  }

  @Test
  void aVetoOutlastsRestartsThoughTheReviewNoLongerObjects() {
    vetoTheLiveVersionAndRelent();
    sim.afterEachEvent(() -> assertThat(canary.health().version()).isNotEqualTo(2));
    for (int restart = 0; restart < 2; restart++) {
      canary.start();
      sim.runFor(ofSeconds(20));
      assertThat(ready()).as("%s", canary.health()).isTrue();
      assertThat(canary.health().reason()).contains("version 2 was vetoed");
    }
    fleet.refresh(0.1);
    sim.runUntil(() -> canary.health().version() == 3, ofSeconds(60));
    canary.start();
    sim.runUntil(this::ready, ofSeconds(60));
    assertThat(canary.health().reason()).doesNotContain("vetoed");
  }

  @Test
  void aFullDiskThatMissesAVetoStillKnowsWhatWasServed() {
    canary.observer = objecting();
    canary.start();
    sim.runUntil(this::ready, ofSeconds(60));
    sim.runFor(ofSeconds(2));
    canary.host.disk().full(true);
    fleet.isolate(List.of(canary));
    fleet.refresh(0.1);
    sim.runUntil(() -> fleet.catalog().live() == 2, ofSeconds(60));
    fleet.healNetwork();
    sim.runUntil(() -> canary.health().rejected() == 2, ofSeconds(60));
    sim.runFor(ofSeconds(2));
    canary.host.kill();
    canary.host.disk().full(false);
    canary.start();
    sim.runUntil(this::ready, ofSeconds(60));
    assertThat(canary.health().version()).isOne();
  }

  @Test
  void aReviewThatCameToNoVerdictIsAskedAgainAfterARestart() {
    vetoTheLiveVersionAndRelent(
        new Observer() {
          @Override
          public CompletableFuture<Optional<String>> review(TableView staged) {
            return CompletableFuture.failedFuture(new NoVerdictException("it took too long"));
          }
        });
    canary.start();
    sim.runUntil(() -> ready() && canary.health().version() == 2, ofSeconds(60));
  }

  @Test
  void anEmptyFolderTakesAVetoBack() {
    vetoTheLiveVersionAndRelent();
    canary.wipe();
    canary.start();
    sim.runUntil(() -> ready() && canary.health().version() == 2, ofSeconds(60));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aVetoSaysNothingOfTheSameNumberInAnotherHistory(boolean sameLogId) {
    checking = false;
    vetoTheLiveVersionAndRelent();
    if (sameLogId) {
      fleet.restoreFirstDay();
    } else {
      fleet.recreateLog();
    }
    canary.start();
    sim.runUntil(() -> canary.health().reason().contains("adopt"), ofSeconds(60));
    sim.runUntil(fleet::isSettled, ofSeconds(60));
    fleet.adopt();
    sim.runUntil(() -> canary.health().state() == LIVE, ofSeconds(60));
    canary.start();
    sim.runUntil(this::ready, ofSeconds(60));
    fleet.refresh(0.1);
    sim.runUntil(() -> canary.health().version() == 2, ofSeconds(60));
  }

  @Test
  void aHostThatHasNeverHadATableIsAskedAgain() {
    canary.host.kill();
    canary.wipe();
    canary.observer = objecting();
    canary.start();
    sim.runUntil(() -> canary.health().rejected() == 1, ofSeconds(60));
    sim.runFor(ofSeconds(1));
    canary.observer = new Observer() {};
    canary.start();
    sim.runUntil(this::ready, ofSeconds(60));
  }

  private void vetoTheLiveVersionAndRelent() {
    vetoTheLiveVersionAndRelent(objecting());
  }

  /** Leaves the host down, with version 1 on its disk and a review that accepts anything. */
  private void vetoTheLiveVersionAndRelent(Observer refusing) {
    canary.observer = refusing;
    canary.start();
    sim.runUntil(this::ready, ofSeconds(60));
    fleet.isolate(List.of(canary));
    fleet.refresh(0.1);
    sim.runUntil(() -> fleet.catalog().live() == 2, ofSeconds(60));
    fleet.healNetwork();
    sim.runUntil(() -> canary.health().rejected() == 2, ofSeconds(60));
    sim.runFor(ofSeconds(1));
    canary.host.powerLoss();
    canary.observer = new Observer() {};
  }

  private static Observer objecting() {
    return new Observer() {
      @Override
      public CompletableFuture<Optional<String>> review(TableView staged) {
        return CompletableFuture.completedFuture(Optional.of("it is bad"));
      }
    };
  }

  @Test
  void aVersionThatIsAboutToBeReplacedIsCheckpointedLateButWithinTheAllowance() throws IOException {
    SimSubscriber last = fleet.subscribers().getLast();
    long usual = SimSubscriber.CHECKPOINT_AFTER_BYTES;
    assertThat(last.subscription().replica().counts().rowBytes() / 10).isLessThan(usual);
    long most = usual * 3 / 2;
    // It looks four times a second, so a stretch ends a little after it is due.
    long late = usual / 20;
    assertThat(logBetweenCheckpoints(last))
        .allMatch(bytes -> bytes >= usual / 2 && bytes < most - late);

    canary.host.pause();
    fleet.refresh(0.1);
    sim.runUntil(() -> fleet.catalog().rollout() != null, ofSeconds(60));
    fleet.command(new Command.Steer(2, true));
    assertThat(logBetweenCheckpoints(last))
        .allMatch(bytes -> bytes > most - late && bytes < most + late);
    assertThat(last.health().version()).isOne();
  }

  /** The bytes of log from each of the next checkpoints to the one after it. */
  private List<Long> logBetweenCheckpoints(SimSubscriber subscriber) throws IOException {
    var stretches = new ArrayList<Long>();
    long before = logAtNextCheckpoint(subscriber);
    while (stretches.size() < 6) {
      long now = logAtNextCheckpoint(subscriber);
      stretches.add(now - before);
      before = now;
    }
    return stretches;
  }

  private long logAtNextCheckpoint(SimSubscriber subscriber) throws IOException {
    byte[] former = subscriber.host.disk().load("checkpoint");
    long deadline = sim.nanos() + ofSeconds(60).toNanos();
    while (Arrays.equals(former, subscriber.host.disk().load("checkpoint"))) {
      assertThat(sim.nanos()).as("a checkpoint is written").isLessThan(deadline);
      sim.runFor(ofMillis(20));
    }
    return AppliedLog.bytes(subscriber.subscription().replica());
  }

  private void takeVersion(long version) {
    fleet.refresh(0.1);
    sim.runUntil(() -> canary.health().version() == version, ofSeconds(60));
  }

  private void restartCutOff() {
    fleet.isolate(List.of(canary));
    canary.start();
    sim.runFor(ofSeconds(35));
  }

  private boolean ready() {
    return canary.subscription().replica().ready();
  }
}
