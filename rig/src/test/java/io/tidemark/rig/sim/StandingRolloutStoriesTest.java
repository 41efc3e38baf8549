package io.tidemark.rig.sim;

import static io.tidemark.core.Health.State.LIVE;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Health;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.Published.Status;
import io.tidemark.simkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** While a rollout stands still, old tables leave every disk, and erased rows with them. */
class StandingRolloutStoriesTest {
  private final Simulation sim = new Simulation(5);
  private final Fleet fleet = new Fleet(sim, 1, 1, 3);

  @BeforeEach
  void startFleet() {
    fleet.retainLogFor(ofSeconds(10));
    fleet.start();
    sim.afterEachEvent(() -> fleet.subscribers().forEach(host -> host.reader().check()));
    until(() -> allServe(1));
    sim.runFor(ofSeconds(2));
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @Test
  void held() {
    publishHeld();
    assertOldTablesLeave();
    assertGoesOutOnceResumed(2, 2);
  }

  @Test
  void aHostThatOnlyWaitsForItsTurnKeepsNoLog() {
    publishHeld();
    sim.runFor(ofSeconds(5));
    until(() ->
        fleet.subscribers().stream()
            .map(SimSubscriber::health)
            .allMatch(health -> health.downloaded() == 2 && health.loadingAt() == Health.NONE));
    assertGoesOutOnceResumed(2, 2);
  }

  @Test
  void pausedWithAWaveStaged() {
    publish();
    until(() -> fleet.control().releases().wave().step() == 2);
    fleet.command(new Command.Steer(2, true));
    assertOldTablesLeave();
    assertThat(allServe(2)).isFalse();
    assertGoesOutOnceResumed(2, 2);
  }

  @Test
  void withALongQueueBehindIt() {
    publishHeld();
    for (int queued = 0; queued < 4; queued++) {
      publish();
    }
    assertOldTablesLeave();
    publish();
    assertGoesOutOnceResumed(2, 7);
  }

  @Test
  void heldInThePlaceOfAHaltedOne() {
    publishHeld();
    publishHeld();
    fleet.command(new Command.Halt(2, "vetoed"));
    assertOldTablesLeave();
    assertThat(fleet.control().history().get(2).orElseThrow().status()).isEqualTo(Status.HALTED);
    assertGoesOutOnceResumed(3, 3);
  }

  private void publishHeld() {
    fleet.pipeline().holding = true;
    publish();
    fleet.pipeline().holding = false;
  }

  /** So unlike the last table that subscribers take the snapshot. */
  private void publish() {
    long version = fleet.control().history().next();
    fleet.refresh(1);
    until(() -> fleet.control().history().next() > version && !fleet.pipeline().isBusy());
  }

  private void assertOldTablesLeave() {
    Set<ChunkId> old = fleet.control().retainedManifests();
    long head = fleet.truth().head();
    assertThat(filesOf(old)).isNotEmpty();
    for (int second = 0; second < 160; second++) {
      if (fleet.catalog().logAfter() > head && filesOf(old).isEmpty()) {
        break;
      }
      // A download holds the log for six hours. In all, less than the promised day passes.
      Duration skipped = ofHours(second / 40 * 7L);
      fleet.members().forEach(node -> node.host.clock().wallOffset(skipped));
      sim.runFor(ofSeconds(1));
    }
    assertThat(filesOf(old)).isEmpty();
    assertThat(fleet.catalog().logAfter()).isGreaterThan(head);
  }

  private List<String> filesOf(Set<ChunkId> manifests) {
    return fleet.members().stream()
        .flatMap(node -> node.host.disk().paths().stream().map(path -> node.host + "/" + path))
        .filter(path -> manifests.stream().anyMatch(id -> path.contains(id.toString())))
        .toList();
  }

  private void assertGoesOutOnceResumed(long rolling, long last) {
    fleet.command(new Command.Steer(rolling, false));
    until(() -> fleet.isSettled() && allServe(last));
  }

  private boolean allServe(long version) {
    return fleet.subscribers().stream()
        .map(SimSubscriber::health)
        .allMatch(health -> health.state() == LIVE && health.version() == version);
  }

  private void until(BooleanSupplier reached) {
    sim.runUntil(reached, Duration.ofMinutes(2));
  }
}
