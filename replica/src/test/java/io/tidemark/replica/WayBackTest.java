package io.tidemark.replica;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.AttachedTable;
import io.tidemark.store.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WayBackTest {
  private static final Map<String, String> BLOB = Map.of("blob", "x".repeat(500_000));

  private final Simulation sim = new Simulation(Long.getLong("seed", 1));
  private final Versions versions = new Versions(sim.host("origin"), sim.random());

  @ParameterizedTest(name = "as an agent: {0}")
  @ValueSource(booleans = {false, true})
  void aRollbackThatOverflowsInItsReplayCostsOneTryAndNotTheTable(
      boolean shares, @TempDir Path folder) {
    afterARollbackThatOverflows(
        shares ? folder.resolve("table") : null,
        host -> {
          sim.runUntil(() -> !host.replica.ready(), ofSeconds(90));
          sim.runUntil(host.replica::ready, ofSeconds(60));
          sim.tryUntil(() -> !host.replica.ready(), ofSeconds(40));

          assertThat(host.replica.ready()).as("%s", host.replica.health()).isTrue();
          assertThat(host.replica.table().version()).isEqualTo(3);
        });
  }

  @Test
  void aHostWithNoCheckpointGetsItsTableBackFromOtherNodes() {
    sim.host("subscriber").disk().full(true);
    afterARollbackThatOverflows(
        null,
        host -> {
          sim.runUntil(() -> !host.replica.ready(), ofSeconds(90));
          assertThat(host.checkpoints.checkpointOf(3)).isNull();
          sim.runUntil(host.replica::ready, ofSeconds(60));
          assertThat(host.replica.table().version()).isEqualTo(3);
        });
  }

  @Test
  void attachedReadersHaveTheNoticeToo(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("table");
    try (var reader = new AttachedTable(file, versions.env.clock())) {
      afterARollbackThatOverflows(
          file,
          host -> {
            reader.open(null).close();
            assertThat(reader.isDraining()).isFalse();
            sim.runUntil(reader::isDraining, ofSeconds(90));
            sim.runFor(host.settings.drainNotice().minusMillis(10));
            assertThat(reader.isDraining()).isTrue();
            assertThat(reader.open(null).rows()).isPositive();

            sim.runUntil(() -> !host.replica.ready(), ofSeconds(5));
            sim.runUntil(() -> !reader.isDraining(), ofSeconds(20));
            assertThat(host.replica.ready()).isTrue();
          });
    }
  }

  @Test
  void aSnapshotThatShouldHaveFittedGetsAnotherTryAfterEverLongerPauses() {
    afterARollbackThatOverflows(
        null,
        host -> {
          for (int minutes : new int[] {2, 4}) {
            sim.runUntil(() -> !host.replica.ready(), ofSeconds(90));
            sim.runUntil(host.replica::ready, ofSeconds(60));
            assertThat(sim.tryUntil(() -> !host.replica.ready(), ofSeconds(60 * minutes - 10)))
                .isFalse();
          }
          sim.runUntil(() -> !host.replica.ready(), ofSeconds(90));
        });
  }

  @Test
  void theHostStaysReadyIfAnOriginSaysHowLargeTheVersionHasGrown() {
    versions.feed.sizes = versions::size;
    afterARollbackThatOverflows(
        null,
        host -> {
          sim.tryUntil(() -> !host.replica.ready(), ofSeconds(90));
          assertThat(host.replica.ready()).isTrue();
          assertThat(host.replica.health().reason()).contains("would not fit");
          for (int row = 0; row < 25; row++) {
            versions.save(Change.delete("more" + row));
          }
          versions.cutSnapshot();
          sim.runUntil(() -> host.replica.table().version() == 4, ofSeconds(60));
          host.assertLevel();
        });
  }

  @ParameterizedTest(name = "--behind-after {0}s")
  @ValueSource(ints = {5, 600})
  void aHostThatIsCutOffWithoutARollbacksLogGoesBackToItsCheckpoint(int behindAfter) {
    for (String build : List.of("x", "y")) {
      versions.write();
      versions.publish(rows -> {
        rows.clear();
        for (int row = 0; row < 14; row++) {
          rows.put("row" + row, Map.of("blob", build.repeat(500_000)));
        }
      });
      versions.cutSnapshot();
    }
    versions.feed.onDisk = true;
    try (var host = new Host(sim, versions)) {
      host.table = host.table.withMemoryCapBytes(12 << 20);
      host.settings = host.settings.withBehindAfter(ofSeconds(behindAfter));
      host.start();
      host.assertLevel();
      versions.feed.readableAfter = versions.feed.head();

      versions.rollBack(2);
      sim.runUntil(() -> !host.replica.ready(), ofSeconds(90));
      versions.ticking = false;

      sim.runUntil(host.replica::ready, ofSeconds(60));
      versions.assertShows(host.replica.table(), 3);
    }
  }

  @Test
  void aCheckpointThatOnceLosesItsScanToALackOfMemoryLeavesTheLastOneItsLog() {
    versions.feed.onDisk = true;
    try (var host = new Host(sim, versions)) {
      host.start();
      sim.runUntil(() -> host.checkpoints.checkpointOfTable() != null, ofSeconds(30));
      long needed = host.keepsLogAfter;
      sim.host("origin").workerDelay(ofSeconds(2));
      host.checkpoints.checkpointSoon();

      endNextScan(host);
      assertThat(host.replica.health().reason()).contains("could not write a checkpoint");
      assertThat(host.keepsLogAfter).isEqualTo(needed);

      endNextScan(host);
      assertThat(host.keepsLogAfter).as("the log does not grow for ever").isGreaterThan(needed);
    }
  }

  private void endNextScan(Host host) {
    Table table = host.replica.table();
    sim.runUntil(table::isScanned, ofSeconds(60));
    versions.write();
    while (table.isScanned()) {
      sim.runFor(ofMillis(10));
      table.expireScans();
    }
    sim.runFor(ofSeconds(4));
  }

  private void afterARollbackThatOverflows(Path sharedFile, Consumer<Host> then) {
    versions.publish(rows -> rows.putAll(Map.of("a", BLOB, "b", BLOB, "c", BLOB, "d", BLOB)));
    versions.cutSnapshot();
    versions.publish(rows -> rows.values().removeIf(BLOB::equals));
    versions.cutSnapshot();
    versions.feed.onDisk = true;
    try (var host = new Host(sim, versions)) {
      host.table = host.table.withMemoryCapBytes(12 << 20);
      host.sharedFile = sharedFile;
      host.start();
      host.assertLevel();
      for (int row = 0; row < 25; row++) {
        versions.save(Change.put("more" + row, BLOB), Change.increment("seen", "n", 1));
        sim.runFor(ofMillis(100));
      }
      sim.runUntil(() -> host.replica.health().reason().contains("memory cap"), ofSeconds(30));

      versions.rollBack(2);
      then.accept(host);
    }
  }

  /** Making room waits for views, and an agent retires its note every few seconds. */
  @Test
  void anAgentsOwnGarbageIsNotTakenForAView(@TempDir Path folder) {
    try (var host = new Host(sim, versions)) {
      host.sharedFile = folder.resolve("table");
      host.table = host.table.withMemoryCapBytes(64 << 20);
      host.start();
      versions.write();
      host.assertLevel();

      assertThat(host.replica.table().isHeldByViews()).isFalse();
    }
  }
}
