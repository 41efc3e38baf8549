package io.tidemark.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Catalog.Version;
import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.Scan;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import io.tidemark.store.TableView;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A host has switched from version 1 to version 2, and keeps the first. */
class PreviousVersionTest {
  private final Simulation sim = new Simulation(Long.getLong("seed", 1));
  private final Versions versions = new Versions(sim.host("origin"), sim.random());
  private final Host host = new Host(sim, versions);

  @AfterEach
  void freeMemory() {
    host.close();
  }

  private void serveSecondVersion() {
    host.start();
    versions.write();
    versions.publish();
    versions.write();
    host.assertLevel();
    assertThat(kept()).isOne();
  }

  private long kept() {
    return host.replica.parts().previous().version();
  }

  private void assertRollsBack(long to, boolean bySwitch) {
    long loads = host.replica.counts().snapshotLoads();
    versions.rollBack(to);
    host.assertLevel();
    assertThat(host.replica.counts().snapshotLoads()).isEqualTo(bySwitch ? loads : loads + 1);
  }

  @Test
  void rollbacksAreSwitchesThatKeepEveryChangeAndErasure() {
    versions.save(Change.put("only before", Map.of("name", "Ada")));
    host.start();
    versions.publish(rows -> rows.keySet().removeIf(key -> key.length() != 3));
    host.assertLevel();
    versions.write();
    versions.save(new Change(Change.Op.ERASE, "only before".getBytes(UTF_8), Tags.EMPTY, 0));
    host.assertLevel();

    assertRollsBack(1, true);

    try (TableView view = host.replica.table().newView().open()) {
      assertThat(view.get("only before".getBytes(UTF_8))).isNull();
    }
    versions.write();
    assertRollsBack(2, true);
  }

  @Test
  void aRestartJustAfterARewriteWasUndoneNeedsNoDownload() {
    versions.feed.onDisk = true;
    serveSecondVersion();
    versions.publish(rows -> rows.replaceAll((key, _) -> Map.of("new", key)));
    versions.cutSnapshot();
    host.assertLevel();
    versions.write();
    host.pieceCost = ofMinutes(1); // No new checkpoint is finished in time.
    versions.rollBack(2);
    sim.runUntil(() -> host.replica.table().version() == 4, ofMinutes(50));
    sim.runFor(ofSeconds(1));

    host.pieceCost = Duration.ZERO;
    host.start();
    host.assertLevel();
    assertThat(host.replica.counts().snapshotLoads()).isZero();
  }

  @Test
  void aRewriteIsUndoneByASwitchTooAndACheckpointFollowsAtOnce() {
    host.start();
    versions.publish(rows -> rows.replaceAll((key, _) -> Map.of("new", key)));
    versions.cutSnapshot();
    host.assertLevel();
    versions.write();

    assertRollsBack(1, true);

    host.start();
    host.assertLevel();
    assertThat(host.replica.counts().snapshotLoads()).isZero();
  }

  @Test
  void aHostThatNeverTookTheUndoneVersionOnlyChangesItsNumber() {
    host.start();
    versions.publish();
    versions.write();

    assertRollsBack(1, true);
  }

  @Test
  void aWriteJustAfterItsStageIsOpenedDoesNotFailARollbackToTheServedRows() {
    host.start();
    host.assertLevel();
    versions.publish();
    versions.write();
    host.nanosPerReading = 500_000;
    host.pieceCost = ofSeconds(1);

    versions.rollBack(1);
    for (int writes = 0; writes < 300 && host.replica.table().version() == 1; writes++) {
      versions.save(Change.increment("busy", "n", 1));
      sim.runFor(Duration.ofMillis(100));
      assertThat(host.replica.health().reason()).doesNotContain("could not load");
    }

    host.nanosPerReading = 0;
    host.assertLevel();
  }

  @Test
  void aRestartTakesTheSameShortWay() {
    serveSecondVersion();
    assertRollsBack(1, true);

    host.start();

    host.assertLevel();
    assertThat(host.replica.counts().snapshotLoads()).isZero();
  }

  @Test
  void afterAnHourItIsDropped() {
    host.settings = host.settings.withScrubBytesPerSecond(1 << 10);
    serveSecondVersion();

    sim.runFor(ofMinutes(59));
    assertThat(kept()).isOne();
    sim.runFor(ofMinutes(2));

    assertRollsBack(1, false);
  }

  @Test
  void rotInItsOwnRowsIsFoundByTheScrub() {
    versions.save(Change.put("rots", Map.of("text", "x".repeat(500))));
    host.start();
    host.assertLevel();
    versions.publish(rows -> rows.put("rots", Map.of()));
    versions.cutSnapshot();
    host.replica.table().flipByte("rots".getBytes(UTF_8));
    host.assertLevel();

    sim.runUntil(() -> kept() == 0, ofSeconds(20));

    assertThat(host.replica.counts().repairs()).isZero();
    assertRollsBack(1, false);
  }

  @Test
  void itIsDroppedOnceItsDigestDiffers() {
    serveSecondVersion();

    versions.rows(1).put("missed", Map.of());
    versions.write();
    sim.runFor(ofSeconds(1));

    assertThat(kept()).isZero();
    host.assertLevel();
  }

  @Test
  void itIsNotServedUnlessItHasTheRollbacksAgreedDigest() {
    serveSecondVersion();

    versions.rollBack(1);
    versions.rows(3).put("missed", Map.of());
    versions.write();
    sim.runFor(ofSeconds(5));

    assertThat(host.replica.table().version()).isEqualTo(2);
    assertThat(kept()).isZero();
  }

  @Test
  void anOriginVotesAndScansItAndKeepsItWhenARollbackIsWithdrawn() {
    try (var table = new Table(TableSettings.defaults(), versions.env.clock())) {
      var origin =
          new OriginReplica(versions.env, versions.feed, versions.chunks, table, versions.latest());
      sim.runFor(ofSeconds(1));
      Version second = versions.publish();
      origin.pin(second, null);
      sim.runFor(ofSeconds(1));
      versions.write();
      origin.pin(second, versions.rollBack(1));
      sim.runFor(ofSeconds(1));

      assertThat(origin.digestsAt(versions.feed.head()))
          .containsExactlyInAnyOrderElementsOf(versions.feed.agreed.reversed().subList(0, 3));
      origin.pin(second, null);
      assertThat(origin.hasLoaded(3)).isFalse();
      assertThat(origin.hasLoaded(1)).isTrue();
      try (Scan scan = origin.scan(1).scan()) {
        assertThat(scan.version()).isOne();
        assertThat(scan.digest()).isEqualTo(versions.digest(1));
      }
    }
  }
}
