package io.tidemark.replica;

import static io.tidemark.replica.WholeLog.WENT_BACK;
import static io.tidemark.replica.WholeLog.at;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Point;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.VersionId;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.fleet.Invitation;
import io.tidemark.core.version.Manifest;
import io.tidemark.simkit.Simulation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A host is offered a snapshot whose rows do not add up to its digest. */
class UnsoundSnapshotTest {
  private final Simulation sim = new Simulation(1);
  private final WholeLog feed = new WholeLog();
  private final ReplicaParts parts = feed.parts(sim.host("subscriber"));

  @AfterEach
  void freeMemory() {
    parts.table().close();
  }

  @Test
  void itsRejectionSparesTheBuildThatTakesItsNumber() throws IOException {
    var unsound = new Catalog.Version(2, unsoundSnapshot(), List.of(), at(10).head());
    var rival = new VersionId(2, new Point(2, 10));
    feed.catalog =
        new Catalog(WholeLog.ID, 1, List.of(), List.of(unsound), 2, null, 0, 0)
            .at(at(10), Invitation.NONE);
    Replica replica = start();
    sim.runUntil(() -> replica.health().rejects(unsound.id()), ofSeconds(5));
    assertThat(replica.health().rejects(rival)).isFalse();

    feed.offer(WENT_BACK.reaching(10, 0), 2, rival.commit(), "good");
    sim.runFor(ofSeconds(1));

    assertThat(replica.health().rejected()).isEqualTo(Health.NONE);
  }

  private Catalog.Transfer unsoundSnapshot() throws IOException {
    var chunk = new RowChunk(0, Shards.COUNT, new byte[0]);
    var to = new Manifest.Table(WholeLog.ID, 2, 0, 0, Batch.FIRST_CHAIN, new Digest(1, 2), 0, 0);
    byte[] packed = chunk.pack();
    try (Chunks.Writer writer = parts.chunks().write()) {
      writer.add(chunk.describe(packed), packed);
      var id = writer.finish(new Manifest(to, List.of(chunk.describe(packed))));
      return new Catalog.Transfer(id, 0, 0, packed.length);
    }
  }

  private Replica start() {
    return new Replica(
        parts.env(),
        feed,
        parts.chunks(),
        parts.table(),
        parts.settings(),
        parts.budget(),
        Observer.NONE,
        new Target.ByRollout("s"),
        new Errands(),
        _ -> Keeper.NONE);
  }
}
