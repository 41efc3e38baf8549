package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.PublishResult;
import io.tidemark.api.publish.UploadBlock;
import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Write;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.version.Manifest;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Terms;
import io.tidemark.publish.export.Export;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PublicationTest {
  @TempDir Path scratch;

  private TestOrigin origin;

  @BeforeEach
  void start() {
    origin = new TestOrigin(scratch);
  }

  @AfterEach
  void nothingIsLeftBehind() {
    origin.close();
    assertThat(origin.chunks.openWriters).hasValue(0);
    assertThat(scratch).isEmptyDirectory();
  }

  private static Model table(int rows, int valueBytes) {
    Model table = Model.empty();
    for (int n = 0; n < rows; n++) {
      table.row("u" + (1000 + n)).put("v", "x".repeat(valueBytes));
    }
    return table;
  }

  private PublishResult publish(Model build, Stamp stamp) throws IOException {
    return origin.publish(build, TestOrigin.request(stamp, false, false));
  }

  private void assertRefused(Model build, Stamp stamp, String words) {
    long next = origin.history().next();
    assertThatThrownBy(() -> publish(build, stamp))
        .isInstanceOf(NotAllowedException.class)
        .hasMessageContaining(words);
    assertThat(origin.history().next()).isEqualTo(next);
  }

  @Test
  void aStampInsideABatchTakesTheChangeAfterItAndNeitherBefore() throws IOException {
    origin.write(
        Change.increment("u", "n", 1),
        Change.increment("u", "n", 10),
        Change.increment("u", "n", 100));
    publish(new Model(Map.of("u", Map.of("n", "11"))), Stamp.at(2));
    assertThat(origin.table(1).digest())
        .isEqualTo(new Model(Map.of("u", Map.of("n", "111"))).digest());
  }

  @Test
  void aStampInTheFutureOrBehindTheLogIsRefused() {
    origin.write(Change.delete("a"), Change.delete("b"));
    origin.write(Change.delete("c"));
    origin.log.after = 2;
    assertRefused(table(1, 1), Stamp.at(4), "the log's head is 3");
    assertRefused(table(1, 1), Stamp.at(1), "kept only after position 2");
  }

  @Test
  void anIdleLogThatHasBeenDroppedWholeStillTakesAPublish() throws IOException {
    origin.write(Change.delete("a"));
    publish(table(5, 1), Stamp.at(1));
    origin.log.after = 1;
    assertThat(publish(table(6, 1), Stamp.at(1)).version()).isEqualTo(2);
    assertThat(
            origin.chunks.manifests.values().stream()
                .map(manifest -> manifest.table().chain())
                .distinct())
        .hasSize(1);
  }

  @Test
  void offsetsMustNameEverySourceAndLieWithinTheLog() throws IOException {
    for (long offset = 10; offset < 13; offset++) {
      origin.write(
          List.of(new Write(List.of(Change.increment("u", "n", 1)), "tags-0", List.of(offset))));
    }
    origin.log.sources.put("tags-0", 12L);
    origin.log.after = 1;
    Model build = Model.empty();
    assertRefused(build, new Stamp(3, Map.of()), "lack the source \"tags-0\"");
    assertRefused(build, new Stamp(3, Map.of("tags-0", 13L)), "up to 12");
    assertRefused(build, new Stamp(3, Map.of("tag-0", 12L)), "lack the source \"tags-0\"");
    assertRefused(build, new Stamp(3, Map.of("tags-0", 12L, "", 1L)), "a source's name");
    assertRefused(build, new Stamp(3, Map.of("tags-0", 9L)), "is gone");
    publish(build, new Stamp(3, Map.of("tags-0", 10L)));
    assertThat(origin.table(1).digest())
        .isEqualTo(new Model(Map.of("u", Map.of("n", "2"))).digest());
  }

  @Test
  void aSourceThatBeginsToWriteDuringThePublishIsStillNamedToTheCommitAsUnheardOf()
      throws IOException {
    var stamp = new Stamp(0, Map.of("tags-0", 12L));
    try (var publication =
        new TestPublication(origin.site, TestOrigin.request(stamp, false, false), new Job())) {
      origin.write(
          List.of(new Write(List.of(Change.increment("u", "n", 1)), "tags-0", List.of(0L))));
      origin.log.sources.put("tags-0", 0L);

      publication.finish(0, Digest.ZERO.toString(), null);
      assertThat(origin.premises.unheard()).containsExactly("tags-0");
    }
  }

  @Test
  void noVersionTakesAMajorityOfDisksBelowTheirReserve() throws IOException {
    publish(table(100, 10), Stamp.at(0));
    publish(table(100, 11), Stamp.at(0));
    var rollback = new Terms("", 1, false, false);

    origin.spareBytes = 10;
    assertRefused(table(100, 12), Stamp.at(0), "above its reserve");
    assertThat(new Publisher(origin.site).rebuild(3, rollback, Consent.ASSUMED).chain().snapshot())
        .as("a rollback stores no table")
        .isEqualTo(origin.history().get(1).orElseThrow().snapshot());
    assertThat(origin.chunks.openWriters).hasValue(0);

    origin.spareBytes = 0;
    publish(table(100, 12), Stamp.at(0));
    assertThat(origin.history().all()).as("writes have stopped anyway").hasSize(4);
  }

  @Test
  void theSizeCheckAllowsThirtyPercentLessAndSeventyMore() throws IOException {
    publish(table(100, 10), Stamp.at(0));
    assertRefused(table(69, 20), Stamp.at(0), "69 rows, over 30% below");
    assertRefused(table(171, 1), Stamp.at(0), "171 rows, over 70% above");
    assertRefused(table(100, 30), Stamp.at(0), "bytes, over 70% above");
    assertThat(
            origin.publish(table(70, 10), TestOrigin.request(Stamp.at(0), false, true)).removed())
        .isEqualTo(30);
    assertThat(publish(table(170, 10), Stamp.at(0)).version()).isEqualTo(2);
  }

  @Test
  void aDryRunCountsDifferencesAndStoresNothing() throws IOException {
    publish(table(100, 10), Stamp.at(0));
    Model next = table(103, 10);
    next.rows().remove("u1000");
    next.row("u1001").put("w", "1");
    next.row("u1002").clear();
    PublishResult result = origin.publish(next, TestOrigin.request(Stamp.at(0), false, true));
    assertThat(List.of(result.added(), result.removed(), result.changed()))
        .containsExactly(3L, 1L, 2L);
    assertThat(result.version()).isNull();
    assertThat(origin.chunks.manifests).hasSize(1);
  }

  /** The larger table's delta is given up on the way, and the smaller one's at the end. */
  @ParameterizedTest
  @ValueSource(ints = {100, 5_000})
  void aDeltaThatSavesLittleIsLeftOutButItsRowsAreCounted(int rows) throws IOException {
    var random = new SplittableRandom(1);
    var noise = new byte[6_000];
    Model next = table(rows, 1);
    PublishResult result = null;
    for (int night = 0; night < 2; night++) {
      for (Map<String, String> row : next.rows().values()) {
        random.nextBytes(noise);
        row.put("v", Base64.getEncoder().encodeToString(noise));
      }
      next.rows().remove("u100" + night);
      result = publish(next, Stamp.at(0));
    }
    assertThat(List.of(result.changed(), result.removed(), result.deltaBytes()))
        .containsExactly(rows - 2L, 1L, 0L);
    assertThat(origin.history().live().orElseThrow().deltas()).isEmpty();
    assertThat(origin.table(2).digest()).isEqualTo(next.digest());
  }

  @Test
  void aDeltaHoldsAnEditOnlyWhereThatIsSmaller() throws IOException {
    Model next = table(2_000, 200);
    publish(next, Stamp.at(0));
    next.row("u1000").put("w", "1");
    next.row("u1001").put("v", "replaced");
    next.rows().remove("u1002");
    publish(next, Stamp.at(0));
    List<RowChunk> delta =
        origin.chunks.read(origin.history().live().orElseThrow().deltas().getFirst().manifest());
    assertThat(delta).hasSize(1);
    var kinds = new HashMap<String, RowChunk.Kind>();
    for (var entry = delta.getFirst().cursor(); entry.next(); ) {
      kinds.put(
          new String(delta.getFirst().entries(), entry.keyOffset(), entry.keyLength(), UTF_8),
          entry.kind());
    }
    assertThat(kinds)
        .isEqualTo(
            Map.of(
                "u1000",
                RowChunk.Kind.EDIT,
                "u1001",
                RowChunk.Kind.ROW,
                "u1002",
                RowChunk.Kind.TOMBSTONE));
  }

  @Test
  void chunksCoverEveryShardOnceWhateverTheSizesOfRows() throws IOException {
    Model table = table(40, 300_000);
    table.rows().putAll(table(20, 1).rows());
    publish(table, Stamp.at(0));
    long shard = 0;
    for (Manifest.Chunk chunk : origin.chunks.manifests.values().iterator().next().chunks()) {
      assertThat(chunk.from()).isEqualTo(shard).isLessThan(chunk.to());
      shard = chunk.to();
    }
    assertThat(shard).isEqualTo(Shards.COUNT);
    assertThat(origin.table(1).digest()).isEqualTo(table.digest());
  }

  @Test
  void aPublishThatLosesItsNumberBuildsAgain() throws IOException {
    publish(table(10, 1), Stamp.at(0));
    origin.meanwhile =
        () -> {
          origin.meanwhile = () -> {};
          assertThatNoException().isThrownBy(() -> publish(table(11, 1), Stamp.at(0)));
        };
    PublishResult result = publish(table(12, 1), Stamp.at(0));
    assertThat(List.of(result.version(), result.base(), result.added()))
        .containsExactly(3L, 2L, 1L);
  }

  @Test
  void aDuplicateKeyIsRefusedWithBothPlacesEvenWhenForced() throws IOException {
    var request =
        PublishRequest.builder(0, List.of("a.csv line", "b.parquet row"))
            .force(EnumSet.allOf(Guess.class))
            .build();
    try (var publication = new TestPublication(origin.site, request, new Job())) {
      var block = new UploadBlock();
      byte[] row = Model.encode("u\n1", Map.of());
      for (int line : List.of(9, 3)) {
        block.add(1, line, row, row.length);
        publication.add(block.pack().getFirst());
      }
      block.add(0, 7, row, row.length);
      publication.add(block.pack().getFirst());
      assertThatThrownBy(() -> publication.finish(3, Digest.ZERO.toString(), null))
          .hasMessageStartingWith(
              "duplicate key \"u\\n1\", at a.csv line 7 and at b.parquet row 3");
    }
  }

  @Test
  void aDamagedUploadIsNeverPublished() throws IOException {
    var random = new SplittableRandom(1);
    var block = new UploadBlock();
    table(3, 5)
        .rows()
        .forEach((key, tags) ->
            block.add(0, 1, Model.encode(key, tags), Model.encode(key, tags).length));
    byte[] whole = block.pack().getFirst();
    for (int i = 0; i < 200; i++) {
      byte[] damaged = whole.clone();
      damaged[random.nextInt(whole.length)] ^= (byte) random.nextInt(1, 256);
      try (var publication =
          new TestPublication(
              origin.site, TestOrigin.request(Stamp.at(0), true, true), new Job())) {
        publication.add(damaged);
        // Only the hint of a segment's size is free to be wrong.
        assertThat(
                publication
                    .finish(3, block.digest().toString(), block.excess().toString())
                    .rowBytes())
            .as("damage %d", i)
            .isEqualTo(3 * 14);
      } catch (MalformedException | IOException e) {
        assertThat(origin.history().all()).isEmpty();
      }
    }
  }

  @Test
  void aCancelledPublishCommitsNothing() throws IOException {
    publish(table(1, 1), Stamp.at(0));
    var job = new Job();
    origin.meanwhile = job::cancel;
    try (var publication =
        new TestPublication(origin.site, TestOrigin.request(Stamp.at(0), true, false), job)) {
      assertThatThrownBy(() -> publication.finish(0, Digest.ZERO.toString(), null))
          .isInstanceOf(CancellationException.class);
    }
    assertThat(origin.history().all()).hasSize(1);
  }

  @Test
  void anExportThatNoSnapshotReachesIsRefused() throws IOException {
    origin.write(Change.delete("a"), Change.delete("b"));
    assertThatThrownBy(() -> Export.at(1, 2, origin)).hasMessageContaining("no version is live");
    publish(table(1, 1), Stamp.at(0));
    assertThatThrownBy(() -> Export.at(1, 2, origin)).hasMessageContaining("take a new cut");
    assertThatThrownBy(() -> Export.at(3, 2, origin)).hasMessageContaining("in the future");
  }
}
