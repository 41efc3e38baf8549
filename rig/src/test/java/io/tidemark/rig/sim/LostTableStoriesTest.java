package io.tidemark.rig.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Chunks.Fetch;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Role;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.member.Origin;
import io.tidemark.simkit.SimDisk;
import io.tidemark.simkit.Simulation;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A committed snapshot or delta is damaged on the origins' disks. */
class LostTableStoriesTest {
  private final Simulation sim = new Simulation(5);
  private Fleet fleet;

  private void start() {
    fleet = new Fleet(sim, 1, 3, 0, 1);
    fleet.writing(false);
    fleet.start();
    sim.runUntil(() -> fleet.isSettled() && allServe(), ofSeconds(60));
    sim.runFor(ofSeconds(2));
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  private boolean allServe() {
    return fleet.origins().stream().allMatch(OriginHost::serves);
  }

  private Published version(long number) {
    return fleet.control().history().get(number).orElseThrow();
  }

  private Transfer snapshot(long number) {
    return Objects.requireNonNull(version(number).snapshot());
  }

  private static Origin origin(OriginHost host) {
    return Objects.requireNonNull(host.life()).origin();
  }

  private static void damage(Transfer transfer, String suffix, List<OriginHost> origins) {
    for (OriginHost origin : origins) {
      SimDisk disk = origin.host.disk();
      String name = transfer.manifest() + suffix;
      String file =
          disk.paths().stream().filter(path -> path.endsWith(name)).findAny().orElseThrow();
      // All through, as each origin has the chunks in its own order.
      for (long at = 0; at < disk.size(file); at += 8) {
        disk.corrupt(file, at);
      }
    }
  }

  private void refresh() {
    fleet.refresh(0.05, true);
    sim.runUntil(fleet::isSettled, ofSeconds(60));
    sim.runFor(ofSeconds(2));
  }

  private static void restart(Member member) {
    member.host.kill();
    member.start();
  }

  @ParameterizedTest
  @ValueSource(strings = {".chunks", ".manifest"})
  void aLostRetiredSnapshotIsNamedAndKeepsNoOriginFromServing(String file) {
    start();
    refresh();
    damage(snapshot(1), file, fleet.origins());
    fleet.origins().forEach(LostTableStoriesTest::restart);

    sim.runUntil(this::allServe, ofSeconds(40));
    assertThat(origin(fleet.anyOrigin()).member().problem()).contains("version 1", "no rollback");
  }

  @Test
  void aRollbackDoesNotWaitForARetiredVersionThatOnlyItsOwnOriginKeeps() {
    start();
    refresh();
    fleet.origins().subList(1, 3).forEach(LostTableStoriesTest::restart);
    sim.runUntil(this::allServe, ofSeconds(40));

    var versions = origin(fleet.origins().getFirst()).versions();
    assertThat(versions.isInMemory(1)).isTrue();
    var scan = versions.scan(1, 0);
    sim.runUntil(scan::isDone, ofSeconds(10));
    assertThat(scan.exceptionNow()).hasMessageContaining("no longer in service");
  }

  @Test
  void aBuildDoesNotWaitForAVersionThatNoOriginCanLoad() {
    start();
    sim.runUntil(() -> !fleet.control().roster().nodes(Role.SUBSCRIBER).isEmpty(), ofSeconds(20));
    fleet.subscribers().getFirst().host.kill(); // The rollout lasts until it is paused.
    fleet.refresh(0.05, true);
    sim.runUntil(() -> fleet.control().history().get(2).isPresent(), ofSeconds(20));
    fleet.command(new Command.Steer(2, true));
    sim.runFor(ofSeconds(2));
    assertThat(version(2).status()).isEqualTo(Published.Status.ROLLING);
    damage(snapshot(2), ".chunks", fleet.origins());
    fleet.origins().forEach(LostTableStoriesTest::restart);
    sim.runUntil(this::allServe, ofSeconds(40));

    var scan = origin(fleet.anyOrigin()).versions().scan(2, 0);
    sim.runUntil(scan::isDone, ofSeconds(10));
    assertThat(scan.exceptionNow()).hasMessageContaining("version 2 cannot be loaded");
  }

  @Test
  void oneSoundCopyMendsTheOthers() {
    start();
    refresh();
    List<OriginHost> damaged = fleet.origins().subList(0, 2);
    OriginHost sound = fleet.origins().getLast();
    damage(snapshot(1), ".chunks", damaged);
    damaged.forEach(LostTableStoriesTest::restart);
    sim.runUntil(this::allServe, ofSeconds(40));

    sound.host.kill();
    sim.runFor(ofSeconds(20));
    for (OriginHost host : damaged) {
      assertThat(origin(host).bulk().isIncomplete(snapshot(1).manifest())).isFalse();
      assertThat(origin(host).versions().isLost(snapshot(1).manifest())).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".chunks", ".manifest"})
  void aLostLiveSnapshotIsCutAgainFromMemory(String file) {
    start();
    SimSubscriber newcomer = fleet.subscribers().getFirst();
    newcomer.host.kill();
    newcomer.wipe();
    sim.runFor(ofSeconds(70)); // Until the origins no longer hold the manifest in memory.
    damage(snapshot(1), file, fleet.origins());
    newcomer.start();

    sim.runUntil(() -> newcomer.health().version() == 1, ofSeconds(60));
    sim.runUntil(
        () -> fleet.origins().stream().allMatch(host -> origin(host).member().problem().isEmpty()),
        ofSeconds(10));
  }

  @Test
  void theLastCopyInMemoryIsCutAgain() {
    start();
    damage(snapshot(1), ".chunks", fleet.origins());
    fleet.origins().subList(1, 3).forEach(LostTableStoriesTest::restart);

    sim.runUntil(this::allServe, ofMinutes(2));
  }

  private void startARolloutThatWaits() {
    start();
    sim.runUntil(() -> !fleet.control().roster().nodes(Role.SUBSCRIBER).isEmpty(), ofSeconds(20));
    fleet.subscribers().getFirst().host.kill(); // The rollout waits for it, for a while.
    fleet.refresh(0.05, true);
    sim.runUntil(() -> fleet.control().history().get(2).isPresent(), ofSeconds(20));
    sim.runFor(ofSeconds(2));
  }

  @Test
  void aQueuedVersionsLostSnapshotIsCutAgain() {
    startARolloutThatWaits();
    fleet.command(new Command.Steer(2, true));
    fleet.refresh(0.05, true);
    sim.runUntil(() -> fleet.control().history().get(3).isPresent(), ofSeconds(30));
    sim.runFor(ofSeconds(5));
    assertThat(version(3).status()).isEqualTo(Published.Status.QUEUED);
    Transfer damaged = snapshot(3);
    damage(damaged, ".chunks", fleet.origins());

    sim.runUntil(() -> !snapshot(3).equals(damaged), ofMinutes(5));
  }

  @Test
  void aRolloutGoesOnWithOneOriginDead() {
    startARolloutThatWaits();
    fleet.origins().getLast().host.kill();
    fleet.subscribers().getFirst().start();

    sim.runUntil(() -> version(2).status() == Published.Status.LIVE, ofSeconds(20));
  }

  @Test
  void aRolloutGoesOnOnceItsSnapshotIsCutAgain() {
    startARolloutThatWaits();
    Transfer damaged = snapshot(2);
    damage(damaged, ".chunks", fleet.origins());
    SimSubscriber newcomer = fleet.subscribers().getFirst();
    newcomer.wipe();
    newcomer.start();

    sim.runUntil(() -> version(2).status() == Published.Status.LIVE, ofSeconds(60));
    assertThat(snapshot(2)).isNotEqualTo(damaged);
  }

  @Test
  void aVersionThatNoOriginCanLoadDoesNotGoLive() {
    startARolloutThatWaits();
    damage(snapshot(2), ".chunks", fleet.origins());
    fleet.origins().forEach(LostTableStoriesTest::restart);
    sim.runFor(ofSeconds(100));

    assertThat(version(1).status()).isEqualTo(Published.Status.LIVE);
    assertThat(allServe()).isTrue();
    assertThat(origin(fleet.anyOrigin()).member().problem()).contains("version 2", "roll back");
  }

  @Test
  void aDeadOriginDoesNotKeepTheLiveSnapshotFromBeingCutAgain() {
    start();
    SimSubscriber newcomer = fleet.subscribers().getFirst();
    newcomer.host.kill();
    newcomer.wipe();
    fleet.origins().getLast().host.kill();
    sim.runFor(ofSeconds(70));
    damage(snapshot(1), ".chunks", fleet.origins().subList(0, 2));
    newcomer.start();

    sim.runUntil(() -> newcomer.health().version() == 1, ofSeconds(60));
  }

  @Test
  void aSilentOriginThatReturnsWithTheOnlySoundCopyMendsTheOthers() {
    start();
    refresh();
    ChunkId retired = snapshot(1).manifest();
    List<OriginHost> damaged = fleet.origins().subList(0, 2);
    OriginHost sound = fleet.origins().getLast();
    sound.host.kill();
    sim.runFor(ofSeconds(70));
    damage(snapshot(1), ".chunks", damaged);
    damaged.forEach(host -> origin(host).bulk().fetch(retired, Fetch.LOCAL, _ -> true).next());
    sim.runFor(ofSeconds(20));
    for (OriginHost host : damaged) {
      assertThat(origin(host).member().problem()).contains("version 1", "keep its disk");
    }

    sound.start();
    sim.runUntil(
        () ->
            fleet.origins().stream()
                .map(LostTableStoriesTest::origin)
                .allMatch(each ->
                    each.member().standing().stored().contains(retired)
                        && !each.versions().isLost(retired)),
        ofSeconds(60));
  }

  @Test
  void damageToTheLiveSnapshotIsMendedBeforeAllOriginsRestart() {
    damageWaitAndRestartAll(".chunks", 130);
  }

  @Test
  void damageToTheLiveManifestIsMendedBeforeAllOriginsRestart() {
    damageWaitAndRestartAll(".manifest", 220);
  }

  @Test
  void damageToAManifestThatStaysInUseIsMendedToo() {
    start();
    Transfer live = snapshot(1);
    for (OriginHost host : fleet.origins()) {
      var _ = origin(host).bulk().fetch(live.manifest(), Chunks.Fetch.LOCAL, _ -> false);
    }
    damage(live, ".manifest", fleet.origins());
    sim.runFor(ofSeconds(100));
    fleet.origins().forEach(host -> host.host.powerLoss());
    fleet.origins().forEach(Member::start);

    sim.runUntil(this::allServe, ofSeconds(40));
    assertThat(snapshot(1)).isEqualTo(live);
  }

  private void damageWaitAndRestartAll(String file, int seconds) {
    start();
    damage(snapshot(1), file, fleet.origins());
    sim.runFor(ofSeconds(seconds));
    fleet.origins().forEach(LostTableStoriesTest::restart);

    sim.runUntil(this::allServe, ofSeconds(40));
  }

  @Test
  void damageOnOneOriginAfterAnotherIsMendedFromThePeers() {
    start();
    Transfer first = snapshot(1);
    for (OriginHost host : fleet.origins()) {
      damage(first, ".chunks", List.of(host));
      sim.runFor(ofSeconds(100));
    }
    fleet.origins().forEach(LostTableStoriesTest::restart);

    sim.runUntil(this::allServe, ofSeconds(40));
    assertThat(snapshot(1)).isEqualTo(first);
  }

  @Test
  void damageToTheLiveSnapshotJustBeforeAllOriginsRestartIsMended() {
    damageWaitAndRestartAll(".chunks", 0);
  }

  @Test
  void aLostDeltaGivesWayToTheSnapshot() {
    start();
    SimSubscriber away = fleet.subscribers().getFirst();
    sim.runUntil(() -> away.health().version() == 1, ofSeconds(20));
    fleet.isolate(List.of(away));
    fleet.refresh(0.05, true);
    sim.runUntil(() -> fleet.control().history().get(2).isPresent(), ofSeconds(20));
    sim.runFor(ofSeconds(2));
    damage(version(2).deltas().getFirst(), ".chunks", fleet.origins());
    fleet.healNetwork();

    sim.runUntil(() -> away.health().version() == 2, ofSeconds(60));
    assertThat(version(2).deltas()).isEmpty();
  }

  @Test
  void aLoneOriginTakesItsLostSnapshotFromARelay() {
    fleet = new Fleet(sim, 1, 1, 1, 0);
    fleet.start();
    sim.runUntil(() -> fleet.isSettled() && allServe(), ofSeconds(60));
    sim.runFor(ofSeconds(5));
    damage(snapshot(1), ".chunks", fleet.origins());
    damage(snapshot(1), ".manifest", fleet.origins());

    fleet.origins().forEach(LostTableStoriesTest::restart);

    sim.runUntil(this::allServe, ofSeconds(60));
  }

  @Test
  void aFullOriginFreesOldSnapshotsBeforeItHasCaughtUp() {
    start();
    OriginHost full = fleet.origins().getLast();
    ChunkId old = snapshot(1).manifest();
    full.host.kill();
    fleet.writing(true);
    sim.runFor(ofSeconds(1));
    fleet.cutSnapshot();
    sim.runUntil(() -> !snapshot(1).manifest().equals(old), ofMinutes(1));
    fleet.command(new Command.ShortenPast(old));
    sim.runUntil(() -> !fleet.control().retainedManifests().contains(old), ofMinutes(20));
    sim.runFor(ofMinutes(1));
    fleet.writing(false);

    full.host.disk().full(true);
    full.start();

    sim.runUntil(
        () -> full.host.disk().paths().stream().noneMatch(path -> path.contains(old.toString())),
        ofMinutes(2));
  }
}
