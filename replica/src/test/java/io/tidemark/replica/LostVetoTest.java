package io.tidemark.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Tick;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host serves version 1 and has vetoed version 2, which the origins may then lose. */
class LostVetoTest {
  private final Simulation sim = new Simulation(1);
  private final SimHost host = sim.host("subscriber");
  private final WholeLog feed = new WholeLog();
  private final ReplicaParts parts = feed.parts(host);
  private Admission admission;

  @BeforeEach
  void veto() {
    WholeLog.loadEmpty(parts.table(), parts.served());
    restart();
    originsOffer(2, "bad", 1);
    admission.veto(2, new Staging.Vetoed("it is bad", true));
  }

  @AfterEach
  void freeMemory() {
    parts.table().close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theVetoGoesWithTheVersion(boolean restarted) {
    originsOffer(1, "first", 6);
    if (restarted) {
      restart();
    }
    originsOffer(2, "good", 1);
    assertThat(admission.admits(feed.catalog, 2)).isTrue();
  }

  @Test
  void itOutlastsAnOldCatalogAFreshSnapshotAndLaterVersions() {
    restart();
    originsOffer(1, "first", 3);
    originsOffer(2, "bad, cut again", 60);
    originsOffer(3, "later", 60);
    restart();
    originsOffer(3, "later", 1);
    assertThat(admission.vetoed(2)).isTrue();
  }

  @Test
  @ExpectedToFail("a veto names a version by its number alone")
  void itSparesABuildThatTookTheNumberUnseen() {
    restart();
    originsOffer(2, "good", 60);
    assertThat(admission.admits(feed.catalog, 2)).isTrue();
  }

  private void restart() {
    sim.runFor(ofSeconds(1));
    var file =
        new ServedFile(
            parts,
            host.disk(),
            () -> CompletableFuture.completedFuture(null),
            UnaryOperator.identity());
    sim.runUntil(file.load()::isDone, ofSeconds(5));
    file.serving();
    admission = new Admission(parts, file);
  }

  /** The origins list one version, and tick for so long. */
  private void originsOffer(long version, String build, int seconds) {
    var snapshot = new Catalog.Transfer(ChunkId.of(build.getBytes(UTF_8)), 0, 0, 1);
    var versions = List.of(new Catalog.Version(version, snapshot, List.of()));
    feed.catalog = new Catalog(WholeLog.ID, 1, List.of(), versions, version, null, 0, 0);
    for (int i = 0; i < seconds; i++) {
      sim.runFor(ofSeconds(1));
      feed.tick = new Tick(0, Batch.FIRST_CHAIN, parts.env().clock().nanos());
      admission.update(feed.catalog, new Target.ByRollout("s"), true);
    }
  }
}
