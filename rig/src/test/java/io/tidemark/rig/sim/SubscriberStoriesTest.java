package io.tidemark.rig.sim;

import static io.tidemark.core.Health.State.CUT_OFF;
import static io.tidemark.core.Health.State.DIVERGED;
import static io.tidemark.core.Health.State.LIVE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Catalog;
import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.origin.control.Command;
import io.tidemark.replica.Observer;
import io.tidemark.replica.Replica;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.DivergedException;
import io.tidemark.store.TableView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One subscriber's life, with every read checked against the model throughout. */
class SubscriberStoriesTest {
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
    until(health -> health.state() == LIVE);
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @Test
  void oneSubscriberFollowsTwoRefreshesByDelta() {
    refresh();
    refresh();
    settle();
    assertThat(canary.health().version()).isEqualTo(3);
    assertThat(replica().counts().snapshotLoads()).isEqualTo(1);
  }

  @Test
  void aSubscriberThatMissedANightChainsDeltas() {
    fleet.writing(false);
    settle();
    fleet.isolate(List.of(canary));
    refresh();
    refresh();
    fleet.healNetwork();
    settle();
    assertThat(canary.health().version()).isEqualTo(3);
    assertThat(replica().counts().snapshotLoads()).isEqualTo(1);
  }

  @Test
  void aVetoedVersionIsNeverServedAndTheSubscriberSaysSo() {
    canary.observer =
        new Observer() {
          @Override
          public CompletableFuture<Optional<String>> review(TableView staged) {
            try (var view = staged.open()) {
              return CompletableFuture.completedFuture(
                  Optional.of("saw version " + view.version()));
            }
          }
        };
    canary.start();
    until(health -> health.state() == LIVE);
    // A veto that the origins heard in time would halt the rollout.
    fleet.isolate(List.of(canary));
    refresh();
    fleet.healNetwork();
    until(health -> health.state() == LIVE && health.rejected() != Health.NONE);
    Health health = canary.health();
    assertThat(health.version()).isEqualTo(1);
    assertThat(health.rejected()).isEqualTo(2);
    assertThat(health.outdated()).isTrue();
    assertThat(health.reason()).contains("vetoed: saw version 2");
  }

  @Test
  void aVetoHaltsTheRolloutAndAllAreRolledBackThoughTheLeaderLosesPower() {
    canary.observer =
        new Observer() {
          @Override
          public CompletableFuture<Optional<String>> review(TableView staged) {
            try (var view = staged.open()) {
              return CompletableFuture.completedFuture(
                  Optional.of("it is bad").filter(_ -> view.version() == 2));
            }
          }
        };
    canary.start();
    until(health -> health.state() == LIVE);
    fleet.refresh(0.5);
    sim.runUntil(() -> fleet.control().releases().needsRollback(), ofSeconds(30));
    fleet.origins().stream()
        .filter(origin -> origin.life().origin().consensus().isLeader())
        .forEach(leader -> leader.host.powerLoss());
    sim.runUntil(fleet::isSettled, ofSeconds(30));
    settle();
    assertThat(fleet.subscribers()).allMatch(each -> each.health().version() == 3);
    assertThat(fleet.truth().rows(3)).isEqualTo(fleet.truth().rows(1));
  }

  @Test
  void theNextWaveStagesAheadButNeitherAsksItsHostNorSwitches() {
    SimSubscriber next = fleet.subscribers().getLast();
    var reviewed = new ArrayList<TableView>();
    next.observer =
        new Observer() {
          @Override
          public CompletableFuture<Optional<String>> review(TableView staged) {
            reviewed.add(staged);
            return CompletableFuture.completedFuture(Optional.empty());
          }
        };
    next.start();
    // It is the canary of some versions, and in the first wave of others.
    long old;
    do {
      sim.runUntil(fleet::isSettled, ofSeconds(30));
      old = fleet.catalog().live();
      assertThat(old).isLessThan(20);
      long live = old;
      sim.runUntil(() -> next.health().version() == live, ofSeconds(30));
      reviewed.clear();
      fleet.refresh(0.1);
      sim.runUntil(() -> fleet.isSettled() || isInNextWave(next), ofSeconds(30));
      if (!fleet.isSettled()) {
        fleet.command(new Command.Steer(old + 1, true));
        sim.runFor(ofSeconds(2));
      }
    } while (fleet.isSettled());
    assertThatThrownBy(() -> next.subscription().replica().table().stage(0, 0))
        .hasMessageContaining("being staged");
    assertThat(next.health().version()).isEqualTo(old);
    assertThat(next.health().reason()).isEmpty();
    assertThat(reviewed).isEmpty();

    long version = old + 1;
    fleet.command(new Command.Steer(version, false));
    sim.runUntil(() -> next.health().version() == version, ofSeconds(30));
    assertThat(reviewed).hasSize(1);
  }

  private boolean isInNextWave(SimSubscriber subscriber) {
    Catalog.Rollout rollout = fleet.catalog().rollout();
    String name = subscriber.node.name();
    return rollout != null && rollout.stages(name) && !rollout.reaches(name);
  }

  @Test
  void aRestartAfterPowerLossDownloadsNoSnapshot() {
    refresh();
    sim.runFor(ofSeconds(20));
    canary.host.powerLoss();
    sim.runFor(ofSeconds(3));
    canary.start();
    settle();
    assertThat(canary.health().version()).isEqualTo(2);
    assertThat(replica().counts().snapshotLoads()).isZero();
  }

  @Test
  void restartedBeforeItsNextCheckpointItTakesTheDeltaAndTheLogFromItsOwnDisk() {
    restartSoonAfterAHeavyRefresh();
    canary.host.disk().rate(100_000);
    sim.runUntil(() -> replica().ready(), ofSeconds(30));
    assertThat(canary.health().version()).isEqualTo(2);
    settle();
    assertThat(canary.subscription().bulk().bytesReceived()).isZero();
  }

  @Test
  void theDeltaOnItsDiskOutlastsACheckpointThatIsSlowToLoad() {
    restartSoonAfterAHeavyRefresh();
    canary.host.disk().rate(2_000);
    sim.runFor(ofSeconds(7));
    assertThat(canary.health().position()).as("still loading").isEqualTo(Health.NONE);
    canary.host.disk().rate(0);
    settle();
    assertThat(canary.subscription().bulk().bytesReceived()).isZero();
  }

  /** Were they downloads, the delta and the log before it would be more than the snapshot. */
  private void restartSoonAfterAHeavyRefresh() {
    sim.runFor(ofSeconds(3));
    fleet.refresh(0.6);
    until(health -> health.version() == 2);
    assertThat(replica().counts().snapshotLoads()).isOne();
    sim.runFor(ofSeconds(1));
    canary.subscription().leave();
    sim.runFor(ofSeconds(1));
    canary.start();
  }

  @Test
  void refreshesInQuickSuccessionDoNotPutTheCheckpointOffForEver() {
    fleet.writing(false);
    for (int i = 0; i < 20; i++) {
      fleet.refresh(0.02, true);
      sim.runFor(ofSeconds(2));
    }
    canary.host.kill();
    canary.start();
    sim.runUntil(() -> canary.health().position() != Health.NONE, ofSeconds(60));
    assertThat(canary.health().version()).as("the version of the checkpoint").isGreaterThan(10);
  }

  @Test
  void restartedOnASlowLinkAfterASwitchItIsNotReadyUntilItHasCaughtUp() {
    canary.host.kill();
    refresh();
    sim.runFor(ofSeconds(60));
    canary.host.linkRate(250_000);
    canary.start();
    sim.runUntil(() -> canary.health().position() != Health.NONE, ofSeconds(60));
    assertThat(canary.health().version()).isOne();
    assertThat(replica().ready()).isFalse();

    sim.runUntil(() -> replica().ready(), ofSeconds(100));
    assertThat(canary.health().version()).isEqualTo(2);
    assertThat(fleet.truth().stalenessNanos(canary.health().position(), sim.nanos()))
        .isLessThan(ofSeconds(5).toNanos());
  }

  @Test
  void aDownloadThatASlowDiskIsStillWritingBecomesTheCheckpoint() {
    canary.host.kill();
    canary.wipe();
    canary.host.disk().rate(20_000);
    fleet.writing(false);
    canary.start();
    sim.afterEachEvent(() -> assertThat(canary.health().reason()).doesNotContain("could not"));
    sim.runFor(ofSeconds(4));
    canary.start();
    settle();
    assertThat(replica().counts().snapshotLoads()).isZero();
  }

  @Test
  void restartedWithNoSourceItServesAfterThirtySecondsWithUnknownStaleness() {
    sim.runFor(ofSeconds(2));
    fleet.isolate(List.of(canary));
    canary.start();
    sim.runFor(ofSeconds(29));
    assertThat(replica().ready()).isFalse();
    sim.runFor(ofSeconds(2));
    assertThat(replica().ready()).isTrue();
    assertThat(canary.health().state()).isEqualTo(CUT_OFF);
    assertThat(canary.health().stalenessMillis()).isEqualTo(Health.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withEveryOriginDownItServesOnceItHasAllThatTheRelaysHold(boolean emptied) {
    sim.runFor(ofSeconds(2));
    canary.host.kill();
    sim.runFor(ofSeconds(2));
    fleet.writing(false);
    sim.runUntil(fleet::isIdle, ofSeconds(5));
    sim.runFor(ofSeconds(1));
    fleet.origins().forEach(origin -> origin.host.kill());
    sim.runFor(ofSeconds(10));
    fleet.nameRelay(fleet.relays().getFirst());
    if (emptied) {
      canary.wipe();
    }
    canary.start();

    sim.runUntil(() -> replica().ready(), ofSeconds(8));
    assertThat(canary.health().position()).isEqualTo(fleet.truth().head());
    assertThat(canary.health().stalenessMillis()).isGreaterThanOrEqualTo(10_000);
  }

  @Test
  void withEveryOriginDownItTakesTheVersionThatItMissed() {
    sim.runFor(ofSeconds(20));
    canary.host.kill();
    refresh();
    killOriginsPastTheirLastTick();
    sim.runFor(ofSeconds(10));
    canary.start();

    sim.runUntil(() -> replica().ready(), ofSeconds(8));
    assertThat(canary.health().version()).isEqualTo(2);
  }

  @Test
  void withEveryOriginFrozenItTakesTheVersionThatItMissed() {
    sim.runFor(ofSeconds(20));
    canary.host.kill();
    refresh();
    strikeOriginsPastTheirLastTick(SimHost::pause);
    sim.runFor(ofSeconds(10));
    canary.start();

    sim.runUntil(() -> replica().ready(), ofSeconds(20));
    assertThat(canary.health().version()).isEqualTo(2);
  }

  @Test
  void withEveryOriginDownItServesACheckpointThatIsPastTheirLastTick() {
    sim.runFor(ofSeconds(30));
    fleet.refresh(0.1);
    until(health -> health.version() == 2);
    killOriginsPastTheirLastTick();
    sim.runFor(ofSeconds(40));
    canary.start();

    sim.runUntil(() -> replica().ready(), ofSeconds(8));
    assertThat(canary.health().stalenessMillis()).isGreaterThanOrEqualTo(40_000);
  }

  /** As under any steady load, neither a tick nor a digest covers the last changes. */
  private void killOriginsPastTheirLastTick() {
    strikeOriginsPastTheirLastTick(SimHost::kill);
  }

  private void strikeOriginsPastTheirLastTick(Consumer<SimHost> fault) {
    sim.runFor(ofMillis(1400));
    SimSubscriber other = fleet.subscribers().getLast();
    long position = other.health().position();
    sim.runUntil(() -> other.health().position() > position, ofSeconds(5));
    fleet.origins().forEach(origin -> fault.accept(origin.host));
  }

  @Test
  void relaysThatRestartedWithoutOriginsCannotSayThatNothingFresherExists() {
    sim.runFor(ofSeconds(5));
    fleet.writing(false);
    fleet.origins().forEach(origin -> origin.host.kill());
    fleet.relays().forEach(relay -> relay.host.kill());
    canary.host.kill();
    sim.runFor(ofSeconds(2));
    fleet.relays().forEach(SimRelay::start);
    fleet.nameRelay(fleet.relays().getFirst());
    canary.start();

    sim.runFor(ofSeconds(25));
    assertThat(replica().ready()).isFalse();
    sim.runUntil(() -> replica().ready(), ofSeconds(15));
  }

  @Test
  void aReloadReplacesTheTableSoDeletedRowsStayDeleted() {
    fleet.isolate(List.of(canary));
    sim.runFor(ofSeconds(20));
    fleet.writing(false);
    sim.runUntil(fleet::isIdle, ofSeconds(5));
    fleet.write(List.of(Change.delete(anyKey())));
    sim.runFor(ofSeconds(1));
    fleet.cutSnapshot();
    for (int second = 0; fleet.catalog().logAfter() < fleet.truth().head(); second++) {
      assertThat(second).isLessThan(30);
      fleet.dropLog();
      sim.runFor(ofSeconds(1));
    }
    for (SimRelay relay : fleet.relays()) {
      relay.host.kill();
      relay.wipe();
    }
    sim.runFor(ofSeconds(3));
    for (Member member : fleet.members()) {
      if (!(member instanceof SimSubscriber)) {
        member.start();
      }
    }
    assertThat(canary.health().state()).isEqualTo(CUT_OFF);
    assertThat(canary.health().stalenessMillis()).isGreaterThan(20_000);
    fleet.healNetwork();
    settle();
    assertThat(replica().counts().snapshotLoads()).isEqualTo(2);
  }

  @Test
  void aRottenByteIsFoundByTheScrubAndOnlyItsShardIsReplaced() {
    settle();
    String key = anyKey();
    canary.reader().rot(key);
    until(health -> health.state() == DIVERGED);
    try (var view = replica().table().newView().open()) {
      assertThatThrownBy(() -> view.get(key.getBytes(UTF_8))).isInstanceOf(DivergedException.class);
    }
    assertThat(canary.health().reason()).contains("in 1 shards");
    settle();
    assertThat(replica().counts().repairs()).isEqualTo(1);
    assertThat(replica().counts().snapshotLoads()).isEqualTo(1);
  }

  @Test
  void aWronglyAppliedChangeIsNoticedWithinASecondAndRepaired() {
    checking = false;
    var table = replica().table();
    table.apply(List.of(Change.increment("never-written", "seen", 1)), table.position());
    sim.runUntil(() -> canary.health().state() == DIVERGED, ofSeconds(1));
    until(health -> health.state() == LIVE);
    settle();
    try (var view = table.newView().open()) {
      assertThat(view.get("never-written".getBytes(UTF_8))).isNull();
    }
    assertThat(replica().counts().repairs()).isEqualTo(1);
    assertThat(replica().counts().snapshotLoads()).isEqualTo(1);
  }

  @Test
  void rotUnderADeltaDoesNotAccuseTheNewVersion() {
    refreshOverRot(row -> row.replaceAll((_, value) -> value + "1"));
    assertThat(replica().counts().repairs()).isEqualTo(1);
    assertThat(replica().counts().snapshotLoads()).isEqualTo(1);
    sim.runUntil(fleet::isSettled, ofSeconds(30));
    settle();
  }

  @Test
  void rotInATagThatADeltaLeavesAloneIsRepairedBeforeTheNewVersion() {
    refreshOverRot(row -> row.put("added", "1"));
    assertThat(replica().counts().repairs()).isEqualTo(1);
    canary.reader().requireExact();
    sim.runUntil(() -> canary.health().state() == LIVE, ofSeconds(5));
    sim.runUntil(fleet::isSettled, ofSeconds(30));
    settle();
    assertThat(replica().counts().repairs()).isEqualTo(1);
    assertThat(replica().counts().snapshotLoads()).isEqualTo(1);
  }

  @Test
  void aDeltaThatLeadsToOtherRowsGivesWayToTheSnapshot() {
    settle();
    var rows = fleet.truth().rows(1);
    fleet.pipeline().deltasLeadTo = new TreeMap<>(rows);
    rows.put("only in the snapshot", Map.of("a", "1"));
    fleet.publish(rows);
    sim.afterEachEvent(() -> assertThat(canary.health().rejected()).isEqualTo(Health.NONE));
    sim.runUntil(() -> canary.health().version() == 2, ofSeconds(90));
    assertThat(replica().counts().snapshotLoads()).isEqualTo(2);
    canary.reader().requireExact();
  }

  /** Publishes an edit of a row that has rotted at the canary, which must never reject it. */
  private void refreshOverRot(Consumer<Map<String, String>> edit) {
    settle();
    String key =
        fleet.truth().rows(1).keySet().stream().filter(Build::isEdited).findFirst().orElseThrow();
    var rows = fleet.truth().rows(1);
    var row = new TreeMap<>(rows.get(key));
    edit.accept(row);
    rows.put(key, row);
    fleet.publish(rows);
    canary.reader().rot(key);
    sim.afterEachEvent(() -> assertThat(canary.health().rejected()).isEqualTo(Health.NONE));
    until(health -> health.version() == 2);
  }

  @Test
  void aRecreatedLogIsLoadedOnlyAfterAdopt() {
    outlivesNewHistory(fleet::recreateLog);
  }

  @Test
  void originsThatReusePositionsUnderTheSameIdAreNotTakenForTheOldHistory() {
    checking = false;
    outlivesNewHistory(fleet::restoreFirstDay);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void frozenWhileTheOriginsReusePositionsItFindsItselfInsideABatchAndAwaitsAdoption(boolean idle) {
    checking = false;
    sim.runFor(ofSeconds(8));
    if (idle) {
      settle();
    }
    canary.host.pause();
    fleet.writing(true);
    long position = canary.health().position();
    if (!idle) {
      sim.runFor(ofSeconds(1));
    }
    long lost = fleet.truth().head();
    do {
      fleet.restoreFirstDay();
      sim.runUntil(() -> fleet.truth().head() > 2 * position, ofSeconds(100));
    } while (fleet.truth().isBatchEnd(position));
    canary.host.resume();
    sim.runFor(ofSeconds(30));
    // It may still apply what was on its way when it froze.
    assertThat(canary.health().position()).isBetween(position, idle ? position : lost);
    assertThat(canary.health().reason()).contains("adopt");
    fleet.adopt();
    settle();
  }

  @Test
  void aStaleCatalogOnDiskDoesNotInviteItBackToAFormerLog() throws IOException {
    fleet.adopt();
    sim.runFor(ofSeconds(30));
    byte[] inviting = Objects.requireNonNull(canary.host.disk().folder("log").load("catalog"));
    fleet.recreateLog();
    sim.runUntil(fleet::isSettled, ofSeconds(30));
    fleet.adopt();
    until(health -> fleet.truth().logId().equals(health.logId()));
    sim.runFor(ofSeconds(30));
    fleet.isolate(List.of(canary));
    canary.host.disk().folder("log").save("catalog", inviting);
    canary.start();
    sim.runFor(ofSeconds(5));
    assertThat(canary.health().logId()).isEqualTo(fleet.truth().logId());
    assertThat(canary.health().reason()).contains("another log").doesNotContain("loading");

    fleet.healNetwork();
    settle();
  }

  private void outlivesNewHistory(Runnable replaceOrigins) {
    sim.runFor(ofSeconds(8));
    replaceOrigins.run();
    sim.runFor(ofSeconds(1));
    long position = canary.health().position();
    sim.runFor(ofSeconds(30));
    assertThat(fleet.truth().head()).isGreaterThan(position);
    assertThat(canary.health().position()).isEqualTo(position);
    assertThat(canary.health().state()).isEqualTo(CUT_OFF);
    assertThat(canary.health().stalenessMillis()).isGreaterThan(30_000);
    assertThat(canary.health().reason()).contains("adopt");
    fleet.adopt();
    settle();
  }

  @Test
  void aBrokenDiskIsReportedAndTheTableStillLoadsAndRefreshes() {
    canary.host.disk().broken(true);
    canary.start();
    until(health -> health.state() == LIVE);
    refresh();
    settle();
    assertThat(canary.health().version()).isEqualTo(2);
    assertThat(canary.health().reason()).isNotEmpty();
    canary.host.disk().broken(false);
    until(health -> health.reason().isEmpty());
  }

  @Test
  void aVersionThatWillNotFitIsNotStagedAndTheOldOneStaysCurrent() {
    canary.table = canary.table.withMemoryCapBytes(replica().counts().memoryBytes() + (8 << 20));
    canary.start();
    until(health -> health.state() == LIVE);
    var rows = new TreeMap<String, Map<String, String>>();
    for (int i = 0; i < 400; i++) {
      rows.put("large-" + i, Map.of("blob", "x".repeat(60_000)));
    }
    fleet.publish(rows);
    until(health -> health.reason().contains("could not load"));
    sim.runFor(ofSeconds(1));
    Health health = canary.health();
    assertThat(health.reason()).contains("memory");
    assertThat(health.state()).isEqualTo(LIVE);
    assertThat(health.version()).isEqualTo(1);
    assertThat(health.outdated()).isTrue();
  }

  private String anyKey() {
    return fleet.truth().rows(1).keySet().iterator().next();
  }

  private Replica replica() {
    return canary.subscription().replica();
  }

  private void refresh() {
    fleet.refresh(0.1);
    sim.runUntil(fleet::isSettled, ofSeconds(30));
  }

  /** Stops the writers, waits for the head to be served and verified, and checks every row. */
  private void settle() {
    fleet.writing(false);
    until(health ->
        health.state() == LIVE
            && health.version() == fleet.catalog().live()
            && health.verifiedPosition() == fleet.truth().head());
    canary.reader().requireExact();
  }

  private void until(Predicate<Health> condition) {
    sim.tryUntil(() -> condition.test(canary.health()), ofSeconds(60));
    assertThat(canary.health()).matches(condition);
  }
}
