package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.publish.Fingerprints;
import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.UploadBlock;
import io.tidemark.api.publish.UploadNames;
import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Shipment;
import io.tidemark.origin.control.Terms;
import io.tidemark.publish.export.Export;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.work.Job;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a build is stored as a delta, and what stands between that delta and its commit. */
class ChainDraftTest {
  private TestOrigin origin;
  private final Model table = Model.empty();

  @BeforeEach
  void firstTable(@TempDir Path scratch) throws IOException {
    origin = new TestOrigin(scratch);
    var random = new SplittableRandom(1);
    IntStream.range(0, 2_000)
        .forEach(key -> table.row("u" + key).put("v", Long.toHexString(random.nextLong())));
    origin.publish(table, TestOrigin.request(Stamp.at(0), true, false));
  }

  @AfterEach
  void close() {
    assertThat(origin.chunks.openWriters).hasValue(0);
    origin.close();
  }

  /** Returns how many deltas the new version's chain has. */
  private int change(int rows) throws IOException {
    Model read = table.copy();
    IntStream.range(0, rows).forEach(key -> table.row("u" + key).merge("w", "x", String::concat));
    origin.publishChanges(read, table, origin.log.head());
    Published live = origin.history().live().orElseThrow();
    assertThat(origin.table(live.number()).digest()).isEqualTo(table.digest());
    return live.chain().deltas().size();
  }

  @Test
  void aLargeChangeGetsASnapshotEvenFromItsRowsAlone() throws IOException {
    assertThat(change(100)).isOne();
    assertThat(change(1_000)).isZero();
  }

  @Test
  void soDoesABuildOnAChainThatIsFullOrLost() throws IOException {
    for (int deltas = 1; deltas <= VersionChain.MAX_DELTAS; deltas++) {
      assertThat(change(1)).isEqualTo(deltas);
    }
    assertThat(change(1)).isZero();
    assertThat(change(1)).isOne();
    origin.lost = origin.history().live().orElseThrow().chain().last().manifest()::equals;
    assertThat(change(1)).isZero();
  }

  @Test
  void aDeltaThatLosesItsEntriesIsNotCommitted() {
    origin.chunks.tamper = rows -> new RowChunk(rows.firstShard(), rows.endShard(), new byte[0]);
    assertThatThrownBy(() -> change(1)).hasMessageContaining("does not lead to the build's rows");
    assertThat(origin.history().all()).hasSize(1);
  }

  @ParameterizedTest(name = "as a delta: {0}")
  @ValueSource(booleans = {false, true})
  void aBuildThatItsOwnOriginCannotLoadIsOfferedToNoOther(boolean delta) {
    origin.shipments.clear();
    origin.whileOnTrial =
        () -> {
          assertThat(origin.shipments)
              .isNotEmpty()
              .noneMatch(name -> new Shipment(name).mayBeLoadedBy("another"));
          throw new IllegalStateException("stopped");
        };
    assertThatThrownBy(() -> change(delta ? 1 : 1_000)).hasMessage("stopped");
    assertThat(origin.shipments).isEmpty();
    assertThat(origin.history().all()).hasSize(1);
  }

  @Test
  void aBuildThatFailsOnceItIsCopiedIsWithdrawnFromTheOrigins() {
    origin.shipments.clear();
    origin.whileStaging =
        () -> {
          assertThat(origin.shipments).hasSize(1);
          throw new IllegalStateException("stopped");
        };
    assertThatThrownBy(() -> change(1)).hasMessage("stopped");
    assertThat(origin.shipments).isEmpty();
  }

  @Test
  void aPreparedCutsLinesAreKnownUnparsedAndCountAsTheirRows() throws IOException {
    origin.write(Change.setTags("u1", Map.of("long", "é\"".repeat(100))));
    Hold cut = origin.hold("cut-1", Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, Duration.ZERO).join();
    var export = new ByteArrayOutputStream();
    Export.at(1, 1, origin).writeTo(export, origin.site, new Job());
    String line =
        export
            .toString(UTF_8)
            .lines()
            .filter(each -> each.contains("long"))
            .findAny()
            .orElseThrow();
    var request =
        PublishRequest.builder(1, List.of("line"))
            .force(EnumSet.allOf(Guess.class))
            .cut(cut.name())
            .build();

    try (var preparation = new Preparation(origin.site)) {
      preparation.start(cut);
      try (var publication =
          new TestPublication(origin.site, request, new Job(), () -> null, preparation)) {
        var block = new UploadBlock(TestOrigin.prints(publication), UploadNames.none());
        for (String other :
            List.of(line.replace("long", "lung"), line + " ", "{\"key\":\"u1", line)) {
          byte[] text = other.getBytes(UTF_8);
          assertThat(block.addIfKnown(0, 1, text, 0, text.length)).isEqualTo(other.equals(line));
        }
        publication.add(block.pack().getFirst());
        publication.finish(1, block.digest().toString(), block.excess().toString());
      }
    }
    table.row("u1").put("long", "é\"".repeat(100));
    byte[] row = Model.encode("u1", table.row("u1"));
    assertThat(origin.table(2).digest()).isEqualTo(Digest.ofRow(row, 0, row.length));
    assertThat(origin.history().live().orElseThrow().terms().basis().files())
        .isEqualTo(Fingerprints.hash(row, 0, row.length).toString());
  }

  @Test
  void aRollbackDoesWithoutADeltaThatDoesNotFit() throws IOException {
    var random = new SplittableRandom(2);
    table
        .rows()
        .values()
        .forEach(row -> row.put("v", random.longs(100).boxed().toList().toString()));
    origin.publish(table, TestOrigin.request(Stamp.at(0), true, false));
    IntStream.range(0, 800).forEach(key -> table.row("u" + key).put("v", "bad"));
    origin.publish(table, TestOrigin.request(Stamp.at(0), true, false));
    origin.spareBytes = 10;
    var back = new Terms("", 2, false, false);
    assertThat(new Publisher(origin.site).rebuild(4, back, Consent.ASSUMED).deltas()).isEmpty();
    assertThat(origin.table(4).digest()).isEqualTo(origin.table(2).digest());
  }

  @ParameterizedTest
  @CsvSource({"10, true, 1", "110, true, 0", "110, false, 1"})
  void aLateRollbackGetsASnapshotIfThereIsRoom(int writes, boolean room, int links)
      throws IOException {
    Model bad = table.copy();
    bad.rows().values().forEach(row -> row.put("v", "bad"));
    origin.publish(bad, TestOrigin.request(Stamp.at(0), true, false));
    for (int i = 0; i < writes; i++) {
      origin.write(
          IntStream.range(0, 1_000)
              .mapToObj(key -> Change.increment("u" + key, "seen", 1))
              .toArray(Change[]::new));
    }
    origin.spareBytes = room ? Long.MAX_VALUE : 10;
    Published back =
        new Publisher(origin.site).rebuild(3, new Terms("", 1, false, false), Consent.ASSUMED);

    assertThat(back.chain().deltas()).hasSize(links);
    assertThat(origin.table(3).digest()).isEqualTo(origin.table(1).digest());
  }

  @Test
  void aBuildOfAFewRowsAndItsAuditReadTheLogSinceTheStampOnce() throws IOException {
    for (int i = 0; i < 1_000; i++) {
      origin.write(Change.increment("u" + (i + 1), "seen", 1));
    }
    Model read = table.copy();
    table.row("u0").put("v", "new");
    var built = new AtomicLong();
    origin.whileStaging = () -> built.set(origin.log.batchesRead.get());
    origin.publishChanges(read, table, 0, Set.of());

    assertThat(built).hasValueBetween(1_000L, 1_100L);
  }
}
