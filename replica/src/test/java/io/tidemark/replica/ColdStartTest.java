package io.tidemark.replica;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Rollout;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Catalog.Version;
import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.core.version.ChunkId;
import io.tidemark.simkit.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a host with no table loads and replays before it serves. */
class ColdStartTest {
  /** It takes 100 s to download. */
  private static final long LARGE_BYTES = 2_500_000_000L;

  private final Simulation sim = new Simulation(1);
  private final Versions versions = new Versions(sim.host("origin"), sim.random());
  private final Host host = new Host(sim, versions);
  private List<Version> listed = List.of();

  @AfterEach
  void freeMemory() {
    host.close();
  }

  /** Has version 2 share nothing with version 1, which the catalog says is of this size. */
  private void rewrite(long bytes) {
    Transfer own = versions.latest().snapshot();
    var live = new Version(1, new Transfer(own.manifest(), 0, own.position(), bytes), List.of());
    versions.write();
    versions.publish();
    listed = List.of(live, versions.cutSnapshot());
    versions.write();
  }

  private void rollOut(List<String> canaries, double share, boolean paused) {
    var rollout = new Rollout(2, canaries, share, 0, paused);
    long revision = versions.feed.catalog.revision() + 1;
    versions.feed.catalog = new Catalog(WholeLog.ID, revision, List.of(), listed, 1, rollout, 0, 0);
  }

  private void waitOnTheRewrite() {
    rewrite(LARGE_BYTES);
    rollOut(List.of("other"), 1e-9, false);
    host.launch();
    sim.runFor(ofSeconds(60));
    assertThat(host.replica.table().loaded()).isFalse();
    assertThat(host.replica.health().reason()).contains("version 2", "once its wave starts");
  }

  private void assertServes(long version, long loads) {
    sim.runUntil(host.replica::ready, ofSeconds(5));
    versions.assertShows(host.replica.table(), version);
    assertThat(host.replica.counts().snapshotLoads()).isEqualTo(loads);
  }

  @Test
  void inARewritesRolloutItLoadsOnlyThatAndServesItInItsWave() {
    waitOnTheRewrite();

    rollOut(List.of("other"), 1, false);

    assertServes(2, 1);
  }

  @Test
  void itTakesTheLiveVersionOnceTheRolloutIsPaused() {
    waitOnTheRewrite();

    rollOut(List.of("other"), 1e-9, true);

    assertServes(1, 1);
  }

  @Test
  void itWaitsForItsWaveAboutAsLongAsTheLiveVersionTakes() {
    waitOnTheRewrite();

    sim.runFor(ofSeconds(42));

    assertServes(1, 1);
  }

  @Test
  void itTakesTheLiveVersionIfNobodyHasTheRewrite() {
    rewrite(LARGE_BYTES);
    var missing = new Transfer(ChunkId.of(new byte[1]), 0, 0, LARGE_BYTES);
    listed = List.of(listed.getFirst(), new Version(2, missing, List.of()));
    rollOut(List.of("other"), 1e-9, false);

    host.launch();
    sim.runFor(ofSeconds(16));

    assertServes(1, 1);
  }

  @Test
  void itOnlyDownloadsUntilTheCanariesHaveTriedTheRewrite() {
    rewrite(LARGE_BYTES);
    rollOut(List.of("other"), 0, false);

    host.launch();
    sim.runFor(ofSeconds(10));

    assertThat(host.replica.health().downloaded()).isEqualTo(2);
    assertThat(host.replica.planner().staging().chunksStaged()).isZero();
  }

  @Test
  void aSmallTableWaitsForNoWave() {
    rewrite(1 << 20);
    rollOut(List.of("other"), 1e-9, false);

    host.launch();

    assertServes(1, 1);
  }

  @ParameterizedTest(name = "release-5 is enabled: {0}")
  @ValueSource(booleans = {false, true})
  void itsCheckpointIsAnImageOnlyOnceNoEarlierReleaseCanComeBack(boolean enabled) {
    versions.features = enabled ? Features.supported() : Features.BASELINE;
    host.start();
    versions.publish();
    versions.feed.onDisk = true;
    host.assertLevel();
    sim.runFor(ofSeconds(30));
    sim.runUntil(host.replica.close()::isDone, ofSeconds(5));

    host.launch();
    sim.runUntil(
        () ->
            host.replica.planner().staging() != null
                && host.replica.planner().staging().chunksStaged() > 0,
        ofSeconds(5));

    assertThat(host.replica.planner().staging().download().isImage(0)).isEqualTo(enabled);
    assertServes(2, 0);
  }

  @ParameterizedTest(name = "from its own disk: {0}")
  @ValueSource(booleans = {false, true})
  void itReplaysALongLogBeforeItsTableIsShownToAnything(boolean restart) {
    versions.feed.onDisk = restart;
    if (restart) {
      host.start();
      sim.runFor(ofSeconds(30));
      sim.runUntil(host.replica.close()::isDone, ofSeconds(5));
    }
    for (int round = 0; round < 30; round++) {
      versions.write();
      versions.save(
          IntStream.range(0, 400)
              .mapToObj(i -> Change.increment("k" + i % 9, "n", 1))
              .toArray(Change[]::new));
    }

    host.launch();
    sim.runUntil(() -> host.replica.table().loaded(), ofSeconds(5));

    assertThat(versions.feed.head() - host.replica.table().position()).isLessThan(2000);
    assertServes(1, restart ? 0 : 1);
  }
}
