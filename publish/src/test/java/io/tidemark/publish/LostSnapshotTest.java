package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Change;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.ledger.RestorePoint;
import io.tidemark.publish.erasure.StoredErasures;
import io.tidemark.publish.erasure.Withholder;
import io.tidemark.publish.export.Export;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.work.Job;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Work finds that no origin has the last chunk of the snapshot that it reads. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LostSnapshotTest {
  private TestOrigin origin;
  private Transfer snapshot;
  private Manifest manifest;
  private String rows;

  @BeforeEach
  void publishAndDamage(@TempDir Path scratch) throws IOException {
    origin = new TestOrigin(scratch);
    Model build = Model.empty();
    for (int i = 0; i < 4000; i++) {
      build.row("u" + i).put("v", "x".repeat(1000) + i);
    }
    origin.publish(build, TestOrigin.request(Stamp.at(0), true, false));
    snapshot = origin.history().live().orElseThrow().snapshot();
    manifest = origin.chunks.manifests.get(snapshot.manifest());
    assertThat(manifest.chunks()).hasSizeGreaterThan(1);
    rows = export();

    var found = new AtomicBoolean();
    origin.lost = id -> found.get() && id.equals(snapshot.manifest());
    origin.chunks.neverComes =
        (id, chunk) -> {
          boolean damaged =
              id.equals(snapshot.manifest()) && chunk.equals(manifest.chunks().getLast());
          found.compareAndSet(false, damaged);
          return damaged;
        };
  }

  @AfterEach
  void close() {
    origin.close();
  }

  private String export() throws IOException {
    var out = new ByteArrayOutputStream();
    Export.at(0, origin.log.head(), origin).writeTo(out, origin.site, new Job());
    return out.toString(UTF_8);
  }

  private void publishOneRow() throws IOException {
    Model bad = Model.empty();
    bad.row("u1").put("v", "bad");
    origin.publish(bad, TestOrigin.request(Stamp.at(0), true, false));
  }

  @Test
  void aRollbackIsRefused() throws IOException {
    var damage = origin.chunks.neverComes;
    origin.chunks.neverComes = (_, _) -> false;
    publishOneRow();
    origin.chunks.neverComes = damage;
    var terms = new Terms("", 1, false, false);
    assertThatThrownBy(() -> new Publisher(origin.site).rebuild(3, terms, Consent.ASSUMED))
        .hasMessageContaining("damaged on every origin");
  }

  @Test
  void aRollbackFromALostVersionDoesNotAskForItsTable() throws IOException {
    origin.chunks.neverComes = (_, _) -> false;
    publishOneRow();
    origin.lost = origin.history().live().orElseThrow().snapshot().manifest()::equals;
    origin.meanwhile = () -> fail("it scanned the lost version");

    new Publisher(origin.site).rebuild(3, new Terms("", 1, false, false), Consent.ASSUMED);
    assertThat(export()).isEqualTo(rows);
  }

  @Test
  void aRollbackFromALostVersionKeepsWhatWasWrittenSinceAnErasure() throws IOException {
    origin.chunks.neverComes = (_, _) -> false;
    origin.write(Change.erase("u1"));
    origin.write(Change.put("u1", Map.of("v", "again")));
    origin.write(Change.put("u2", Map.of("v", "secret")));
    publishOneRow();
    long kept = origin.log.head();
    origin.write(Change.erase("u2"));
    var stored = new StoredErasures(origin.site, new Job());
    stored.replace(stored.at(origin.state().last()));
    origin.publish(Model.empty(), TestOrigin.request(Stamp.at(origin.log.head()), true, false));
    origin.log.after = kept;
    origin.lost = origin.history().live().orElseThrow().snapshot().manifest()::equals;

    new Publisher(origin.site).rebuild(4, new Terms("", 2, false, false), Consent.ASSUMED);
    var out = new ByteArrayOutputStream();
    Export.at(origin.log.head(), origin.log.head(), origin).writeTo(out, origin.site, new Job());
    assertThat(out.toString(UTF_8)).contains("again").doesNotContain("secret");
  }

  @Test
  void anExportGoesOnFromAnotherSnapshotWithEachRowOnce() throws IOException {
    var other = new Transfer(ChunkId.of(new byte[1]), 0, 0, snapshot.bytes());
    origin.chunks.manifests.put(other.manifest(), manifest);
    origin.holds.add(
        new Hold("cut", Hold.Kind.CUT, 0, 1, new VersionChain(other), List.of(), 0, 1));
    assertThat(export()).isEqualTo(rows);
    assertThat(origin.isLost(snapshot.manifest())).isTrue();
  }

  @Test
  void anOlderVersionsCutAtTheSamePositionIsNoSubstitute() throws IOException {
    origin.chunks.neverComes = (_, _) -> false;
    origin.holds.add(
        new Hold("cut", Hold.Kind.CUT, 0, 1, new VersionChain(snapshot), List.of(), 0, 1));
    publishOneRow();
    origin.lost = origin.history().live().orElseThrow().snapshot().manifest()::equals;

    assertThatThrownBy(this::export).hasMessageContaining("take a new cut");
  }

  @Test
  void anOlderVersionsCutIsStillExportedIfTheLostOneStartsAfterIt() throws IOException {
    origin.chunks.neverComes = (_, _) -> false;
    origin.holds.add(
        new Hold("cut", Hold.Kind.CUT, 0, 1, new VersionChain(snapshot), List.of(), 0, 1));
    origin.write(Change.put("u1", Map.of("v", "later")));
    publishOneRow();
    origin.lost = origin.history().live().orElseThrow().snapshot().manifest()::equals;

    assertThat(export()).isEqualTo(rows);
  }

  private void loseTheListOfErasedKeys() throws IOException {
    origin.chunks.neverComes = (_, _) -> false;
    origin.write(Change.erase("u1"));
    var stored = new StoredErasures(origin.site, new Job());
    stored.replace(stored.at(origin.state().last()));
    origin.lost = origin.state().list().manifest()::equals;
    origin.chunks.neverComes = (id, _) -> origin.isLost(id);
  }

  @Test
  void noBuildGoesOutWithoutTheListOfErasedKeys() throws IOException {
    loseTheListOfErasedKeys();
    assertThatThrownBy(this::publishOneRow).hasMessageContaining("damaged on every origin");
  }

  @Test
  @ExpectedToFail("only a backup has the list's secret, and the keys that have left the log")
  void aLostListOfErasedKeysIsRebuilt() throws IOException {
    loseTheListOfErasedKeys();
    publishOneRow();
  }

  @Test
  void withoutOneItFailsAndTheNextAsksForANewCut() {
    origin.write(Change.put("u1", Map.of("v", "later")));
    assertThatThrownBy(this::export).hasMessageContaining("damaged on every origin");
    assertThatThrownBy(this::export).hasMessageContaining("take a new cut");
  }

  private Withholder withholder() {
    var seed = new RestorePoint("restore", new UUID(1, 2), 0, 1, true, 0, 0, List.of());
    return new Withholder(origin.site, () -> seed, List::of);
  }

  @Test
  void aRestoredTableSaysThatItsWritesWaitForALostList() throws IOException {
    assertThat(withholder().awaited()).isNull();
    loseTheListOfErasedKeys();
    assertThat(withholder().awaited()).contains("list of erased keys");
  }

  @Test
  void aRestoredTableStopsWaitingForAListThatWasReplaced() throws IOException {
    origin.chunks.neverComes = (_, _) -> false;
    origin.write(Change.erase("u1"));
    var stored = new StoredErasures(origin.site, new Job());
    stored.replace(stored.at(origin.state().last()));
    ChunkId old = origin.state().list().manifest();
    origin.write(Change.erase("u2"));
    var next = stored.at(origin.state().last());
    var asked = new CompletableFuture<ChunkId>();
    origin.chunks.neverComes =
        (id, _) -> {
          asked.complete(id);
          return id.equals(old);
        };
    Withholder withholder = withholder();
    var loading = CompletableFuture.runAsync(withholder::load);
    asked.join();
    stored.replace(next);
    withholder.onListChange();
    assertThatThrownBy(() -> loading.get(1, TimeUnit.MINUTES)).hasMessageContaining("was replaced");
    withholder.load();
  }
}
