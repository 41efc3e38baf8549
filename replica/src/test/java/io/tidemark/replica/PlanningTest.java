package io.tidemark.replica;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Rollout;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Catalog.Version;
import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a subscriber that serves version 1 chooses a route, and when it writes a checkpoint. */
class PlanningTest {
  private static final Transfer DELTA = new Transfer(ChunkId.of(new byte[1]), 1, 0, 10);
  private static final Transfer SNAPSHOT = new Transfer(ChunkId.of(new byte[2]), 0, 0, 1000);

  private final Simulation sim = new Simulation(1);
  private final SimHost host = sim.host("subscriber");
  private final WholeLog feed = new WholeLog();
  private final ReplicaParts parts = feed.parts(host);
  private final Table table = parts.table();

  @BeforeEach
  void loadEmptyTable() {
    WholeLog.serveEmpty(parts);
  }

  @AfterEach
  void freeMemory() {
    table.close();
  }

  @Test
  void framesAloneDoNotSetItSearchingButItsWaveDoesAtOnce() {
    var target = new Target.ByRollout("s");
    var planner = new Planner(parts, Keeper.NONE, target, () -> {});
    Catalog waiting = rollout(0);
    planner.plan(waiting, target);
    int first = feed.pricings;
    assertThat(first).isPositive();

    for (int frame = 1; frame <= 100; frame++) {
      table.apply(List.of(Change.increment("hot", "seen", 1)), frame);
      planner.plan(waiting, target);
    }
    assertThat(feed.pricings).isEqualTo(first);
    assertThat(planner.switching()).isFalse();

    planner.plan(rollout(1), target);
    assertThat(planner.switching()).isTrue();
  }

  @Test
  void itStagesEarlyWithoutSwitchingAndStopsWhenCalledBack() {
    var target = new Target.ByRollout("s");
    var planner = new Planner(parts, Keeper.NONE, target, () -> {});
    planner.plan(rollout(0, 100), target);
    assertThat(planner.staging()).matches(Staging::begun).matches(early -> !early.released());

    planner.plan(rollout(0), target);
    assertThat(planner.staging()).as("it only downloads").matches(back -> !back.begun());
  }

  @Test
  void aLargeTablesCheckpointWaitsAfterADeltaButNotOnceTheOriginsAreLost() {
    for (int row = 0; row < 140; row++) {
      table.apply(List.of(Change.put("k" + row, Map.of("blob", "x".repeat(1_000_000)))), 0);
    }
    var written = new ArrayList<Long>();
    var checkpoints =
        new Checkpoints(
            parts, host.disk(), written::add, () -> CompletableFuture.completedFuture(null));
    checkpoints.find();
    sim.runFor(ofSeconds(1));
    var loaded = new Manifest.Table(WholeLog.ID, 1, 1, 0, 0, table.digest(), 0, 0);
    checkpoints.switched(Step.delta(1, DELTA), new Staging.Switched(loaded.position(), 0, 0, true));
    sim.runFor(ofSeconds(15));
    checkpoints.housekeep();
    sim.runFor(ofSeconds(5));
    assertThat(written).isEmpty();

    feed.catalog = new Catalog(new UUID(3, 4), 1, List.of(), List.of(), 0, null, 0, 0);
    checkpoints.housekeep();
    sim.runUntil(() -> !written.isEmpty(), ofSeconds(5));
    assertThat(checkpoints.problems()).isEmpty();
  }

  @Test
  void aCheckpointIsDueByTheLogsTrueSizeThoughChangesUsedToBeSmall() {
    var written = new ArrayList<Long>();
    var checkpoints =
        new Checkpoints(
            parts, host.disk(), written::add, () -> CompletableFuture.completedFuture(null));
    checkpoints.find();
    sim.runFor(ofSeconds(1));
    apply(Collections.nCopies(50_000, Change.increment("k", "n", 1)));
    var loaded = new Manifest.Table(WholeLog.ID, 1, 0, table.position(), 0, table.digest(), 0, 0);
    checkpoints.switched(
        Step.checkpoint(List.of(SNAPSHOT.manifest())),
        new Staging.Switched(loaded.position(), 0, 0, false));
    sim.runFor(ofSeconds(20));

    for (int megabytes = 1; megabytes <= 49; megabytes++) {
      var noise = new byte[1 << 20];
      sim.random().nextBytes(noise);
      apply(List.of(Change.put(new byte[1], new Tags.Builder().put(new byte[1], noise).build())));
      checkpoints.housekeep();
      sim.runFor(ofSeconds(1));
    }
    assertThat(written).first().isEqualTo(50_000L);
    assertThat(written).last().as("the log is kept from").matches(at -> at > 50_015);
  }

  private void apply(List<Change> changes) {
    feed.save(changes);
    parts.served().follow(() -> {});
  }

  private static Catalog rollout(double share) {
    return rollout(share, 0);
  }

  private static Catalog rollout(double share, int stagingPercent) {
    var versions = List.of(new Version(2, SNAPSHOT, List.of(DELTA)));
    return new Catalog(
        WholeLog.ID,
        1,
        List.of(),
        versions,
        1,
        new Rollout(2, List.of(), share, stagingPercent),
        0,
        0);
  }
}
