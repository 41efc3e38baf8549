package io.tidemark.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Catalog.Version;
import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.version.VersionChain;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import io.tidemark.store.TableView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Versions that have no snapshot of their own. */
class ChainLoadingTest {
  private final Simulation sim = new Simulation(Long.getLong("seed", 1));
  private final Versions versions = new Versions(sim.host("origin"), sim.random());
  private final Host host = new Host(sim, versions);

  @AfterEach
  void freeMemory() {
    host.close();
  }

  private void publishAmidWrites(int builds) {
    for (int i = 0; i < builds; i++) {
      if (i % 4 != 3) {
        versions.write();
      }
      versions.publish();
    }
    versions.write();
  }

  @Test
  void aNewcomerLoadsTheLongestChainInOneStepAndShowsNoVersionOnTheWay() {
    publishAmidWrites(VersionChain.MAX_DELTAS);
    var shown = new ArrayList<Long>();
    host.observer =
        new Observer() {
          @Override
          public CompletableFuture<Optional<String>> review(TableView staged) {
            try (TableView view = staged.open()) {
              shown.add(view.version());
            }
            return Observer.super.review(staged);
          }
        };

    host.start();

    host.assertLevel();
    assertThat(shown).containsExactly(versions.latest().number());
    assertThat(host.replica.counts().snapshotLoads()).isOne();
  }

  @ParameterizedTest(name = "its log is on the disk: {0}")
  @ValueSource(booleans = {true, false})
  void aChainIsTheCheckpointAsLongAsItsLogIsOnTheDisk(boolean logKept) {
    publishAmidWrites(3);
    versions.feed.onDisk = true;
    host.start();
    host.assertLevel();

    versions.feed.onDisk = logKept;
    host.start();

    host.assertLevel();
    assertThat(host.replica.counts().snapshotLoads()).isEqualTo(logKept ? 0 : 1);
  }

  @Test
  void rotIsRepairedFromTheChainsShards() {
    host.start();
    for (int i = 0; i < 4; i++) {
      publishAmidWrites(1);
      host.assertLevel();
    }

    versions.rows(5).keySet().stream()
        .limit(60)
        .forEach(key -> host.replica.table().flipByte(key.getBytes(UTF_8)));
    sim.runFor(ofSeconds(20));

    host.assertLevel();
    assertThat(host.replica.counts().repairs()).isPositive();
    assertThat(host.replica.counts().snapshotLoads()).isOne();
  }

  @Test
  void aRepairInPlaceLetsTheTableGoOnIfItsKeptDigestWasWrong() {
    byte[] key = "rots".getBytes(UTF_8);
    String neighbour =
        IntStream.range(0, 1_000_000)
            .mapToObj(i -> "n" + i)
            .filter(other -> Shards.of(other.getBytes(UTF_8)) == Shards.of(key))
            .findFirst()
            .orElseThrow();
    versions.save(
        Change.put("rots", Map.of("a", "b")),
        Change.put(neighbour, Map.of("text", "x".repeat(600_000))));
    versions.cutSnapshot();
    host.start();
    host.table = host.table.withMemoryCapBytes(host.replica.table().memoryBytes() + 800_000);
    host.start();
    versions.save(Change.delete(neighbour));
    host.assertLevel();
    versions.save(Change.put(neighbour, Map.of("text", "y".repeat(600_000))));
    host.assertLevel();
    host.replica.table().flipByte(key);

    // No digest is stated at this change, which the rotted row cannot take.
    List<StateDigest> agreed = versions.feed.agreed;
    versions.save(Change.delete("rots"));
    versions.feed.agreed = agreed;
    sim.runFor(ofSeconds(20));
    versions.save(Change.delete("k1"));

    sim.runUntil(() -> host.replica.table().position() == versions.feed.head(), ofSeconds(10));
  }

  @Test
  void aHostThatMissedVersionsTakesTheirDeltasAsOneStepAndSoDoesItsRestart() {
    host.start();

    publishAmidWrites(9);

    host.assertLevel();
    assertThat(host.replica.counts().snapshotLoads()).isOne();
    host.start();
    host.assertLevel();
    assertThat(host.replica.counts().snapshotLoads()).isZero();
  }

  @Test
  void aHostWhoseVersionIsNotOnTheChainLoadsItBesideItsTableWhileThatPassesTheDeltas() {
    host.start();
    versions.publish();
    versions.cutSnapshot();

    publishAmidWrites(5);

    host.assertLevel();
  }

  @ParameterizedTest(name = "builds since its table: {0}")
  @ValueSource(ints = {1, 3})
  void anOriginKeepsWhatItHasStagedWhenASnapshotReplacesTheChain(int builds) {
    Version first = versions.latest();
    try (var table = new Table(TableSettings.defaults(), versions.env.clock())) {
      var origin = new OriginReplica(versions.env, versions.feed, versions.chunks, table, first);
      sim.runUntil(() -> origin.hasLoaded(1), ofSeconds(5));
      publishAmidWrites(builds);
      Version next = versions.latest();
      origin.pin(first, next);
      sim.runUntil(() -> origin.hasLoaded(next.number()), ofSeconds(5));

      Version cut = versions.cutSnapshot();
      origin.pin(first, cut);
      sim.afterEachEvent(() -> assertThat(origin.hasLoaded(next.number())).isTrue());
      versions.write();
      sim.runFor(ofSeconds(20));

      assertThat(origin.digestsAt(versions.feed.head()))
          .extracting(StateDigest::digest)
          .containsExactly(versions.digest(1), versions.digest(next.number()));
      origin.pin(cut, null);
      sim.runFor(ofSeconds(2));
      versions.assertShows(table, next.number());
    }
  }
}
