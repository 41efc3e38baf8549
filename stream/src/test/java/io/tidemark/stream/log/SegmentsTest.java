package io.tidemark.stream.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.PlainLayout;
import io.tidemark.core.Selection;
import io.tidemark.core.Shards;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.io.Disk;
import io.tidemark.core.source.Cursors;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.stream.Fuzz;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.DefaultLocale;

class SegmentsTest {
  private final RandomGenerator random = Fuzz.random();
  private final List<Batch> log = Fuzz.batches(random, 200);
  private final SimHost host = new Simulation(random.nextLong()).host("node");

  @Test
  void afterAnyMixOfWritesAndFaultsReadsAreRightAndGapsCanBeFilled() throws IOException {
    for (int run = 0; run < 200; run++) {
      host.disk().wipe();
      boolean durable = run % 2 == 0;
      Segments segments = open(durable);
      for (int step = 0; step < 40; step++) {
        int from = random.nextInt(log.size());
        switch (random.nextInt(8)) {
          case 0 -> {
            host.powerLoss();
            host.restart();
            segments = open(durable);
          }
          case 1 -> host.disk().corrupt(_ -> random.nextInt(8) == 0);
          case 2 -> segments.trim(log.get(from / 4).after(), 0, 0);
          case 3 -> segments.sync();
          case 4 -> assertReadsRightly(segments, from);
          default ->
              segments.write(log.subList(from, Math.min(log.size(), from + random.nextInt(30))));
        }
      }
      for (int i = 0; i < log.size(); i++) {
        if (assertReadsRightly(segments, i) == 0) {
          segments.write(log.subList(i, i + 1));
          assertThat(assertReadsRightly(segments, i)).isPositive();
        }
      }
    }
  }

  @Test
  void whatADurableLogHasSyncedSurvivesEveryPowerLoss() throws IOException {
    int synced = 0;
    while (synced < log.size() - 20) {
      Segments segments = open(true);
      assertThat(segments.held().firstGap(0, log.get(synced).after())).isNull();
      int more = synced + random.nextInt(10);
      segments.write(log.subList(synced, more));
      segments.sync();
      synced = more;
      segments.write(log.subList(synced, synced + random.nextInt(10)));
      host.powerLoss();
      host.restart();
    }
  }

  @Test
  void whatIsReadBackAfterAFailedSyncIsDurableOnlyOnceItIsWrittenAgain() throws IOException {
    var large = new Segments(host.disk(), "test", Selection.WHOLE, 1 << 30, true);
    large.write(log.subList(0, 5));
    host.disk().failSyncs(true);
    try (Disk.File file = host.disk().open(host.disk().list().getLast())) {
      assertThatThrownBy(file::sync).isInstanceOf(IOException.class);
    }

    Segments reopened = open(true);
    assertThat(assertReadsRightly(reopened, 4)).isPositive();
    assertThatThrownBy(reopened::sync).isInstanceOf(IOException.class);
    host.disk().failSyncs(false);
    reopened.sync();
    host.powerLoss();
    assertThat(assertReadsRightly(open(true), 4)).isPositive();
  }

  @Test
  @DefaultLocale("ar-EG")
  void namesAreTheSameInEveryLocale() throws IOException {
    Segments segments = open(true);
    segments.write(log);
    assertThat(host.disk().list())
        .isNotEmpty()
        .allMatch(name -> name.matches("test_[0-9]{18}_([0-9]{18}|open).log"));
  }

  @Test
  void filesThatWereNamedInAnotherLocalesDigitsAreRead() throws IOException {
    open(true).write(log);
    for (String name : host.disk().list()) {
      var arabic = new StringBuilder();
      name.chars()
          .map(c -> Character.isDigit(c) ? c - '0' + 0x660 : c)
          .forEach(arabic::appendCodePoint);
      host.disk().rename(name, arabic.toString());
    }
    Segments segments = open(true);
    for (int i = 0; i < log.size(); i++) {
      assertThat(assertReadsRightly(segments, i)).isPositive();
    }
    segments.trim(Long.MAX_VALUE, 0, 0);
    assertThat(host.disk().list()).isEmpty();
  }

  @Test
  void aMissingStartIsNotTakenForOld() throws IOException {
    Segments segments = open(true);
    segments.write(log.subList(100, 200));
    assertThat(segments.positionAt(Long.MIN_VALUE)).isZero();
    assertThat(segments.positionAt(Long.MAX_VALUE)).isEqualTo(log.getLast().through());
  }

  @Test
  void aWriteThatAFullDiskRefusedHidesNothingThatIsWrittenLater() throws IOException {
    Segments segments = open(false);
    host.disk().full(true);
    assertThatThrownBy(() -> segments.write(log.subList(5, 6))).hasMessageContaining("No space");
    host.disk().full(false);

    segments.write(log.subList(0, 10));

    for (int i = 0; i < 10; i++) {
      assertThat(assertReadsRightly(segments, i)).isPositive();
    }
  }

  @Test
  void theFileOfAFirstWriteThatFailedLeavesWithTheLog() throws IOException {
    Segments segments = open(false);
    host.disk().full(true);
    assertThatThrownBy(() -> segments.write(log.subList(5, 6))).hasMessageContaining("No space");
    host.disk().full(false);
    segments.write(log.subList(0, 10));

    segments.trim(log.get(10).after(), 0, 0);

    assertThat(host.disk().list()).isEmpty();
  }

  @Test
  void smallBatchesAreCompressedTogetherUnlessAnEarlierReleaseMayReadThem() throws IOException {
    var write = Write.of(List.of(Change.put("key", Map.of("tag", "alike ".repeat(30)))));
    var contents = new Batch.Contents(List.of(write), Cursors.none(0));
    for (boolean plain : List.of(false, true)) {
      host.disk().wipe();
      var small = new ArrayList<Batch>();
      for (int i = 0; i < 100; i++) {
        long chain = i == 0 ? Batch.FIRST_CHAIN : small.getLast().chain();
        small.add(
            plain ? PlainLayout.batch(i, chain, 5, contents) : Batch.of(i, chain, 5, contents));
      }
      open(true).write(small);

      Segments reopened = open(true);

      assertThat(reopened.bytes() > 100 * 180).isEqualTo(plain);
      assertThat(reopened.read(0, 100, 1 << 20))
          .map(Batch::packed)
          .containsExactlyElementsOf(small.stream().map(Batch::packed).toList());
    }
  }

  @Test
  void aLogInAnotherFormatIsRefusedByNameAndLeftAlone() throws IOException {
    open(true).write(log.subList(0, 1));
    String name = host.disk().list().getFirst();
    byte[] block = new Encoder().i64(1).i64(Shards.hash(new byte[] {9}, 0, 1)).u8(9).toBytes();
    try (Disk.File file = host.disk().open(name)) {
      file.write(0, block, 0, block.length);
    }

    assertThatThrownBy(() -> open(true)).hasMessageContaining("log format version 9");
    assertThat(host.disk().list()).containsExactly(name);
  }

  @Test
  void howeverLittleIsWrittenAFileHoldsOneHourAndEndsOnceItsStartIsDropped() throws IOException {
    var sparse = new ArrayList<Batch>();
    List<Write> writes = List.of(Write.of(List.of(Change.erase("key"))));
    for (int i = 0; i < 6; i++) {
      long chain = i == 0 ? Batch.FIRST_CHAIN : sparse.getLast().chain();
      sparse.add(Batch.of(i, chain, Duration.ofMinutes(30L * i).toMillis(), writes));
    }
    Segments segments = open(true);
    segments.write(sparse.subList(0, 3));
    segments.write(sparse.subList(3, 6));
    segments.trim(3, 3, 0);
    assertThat(segments.held().after()).isEqualTo(2);

    segments.trim(5, 5, 0);
    segments.write(
        List.of(Batch.of(6, sparse.getLast().chain(), sparse.getLast().savedAtMillis(), writes)));
    segments.trim(6, 6, 0);
    assertThat(segments.held().after()).isEqualTo(6);
  }

  private Segments open(boolean durable) throws IOException {
    var segments = new Segments(host.disk(), "test", Selection.WHOLE, 4096, durable);
    segments.open(true);
    return segments;
  }

  private int assertReadsRightly(Segments segments, int from) throws IOException {
    List<Batch> read = segments.read(log.get(from).through() - 1, Long.MAX_VALUE, 2000);
    for (int i = 0; i < read.size(); i++) {
      assertThat(read.get(i).packed()).isEqualTo(log.get(from + i).packed());
    }
    return read.size();
  }

  @Test
  void aBadSectorBecomesAGapAtTheStartAndInTheScrub() throws IOException {
    var large = new Segments(host.disk(), "test", Selection.WHOLE, 1 << 30, true);
    large.write(log.subList(0, 5));
    long second = large.bytes();
    large.write(log.subList(5, 10));
    long third = large.bytes();
    large.write(log.subList(10, 15));
    host.disk().spoil(host.disk().list().getLast(), third + 20);

    Segments reopened = open(true);
    reopened.sync();
    assertThat(reopened.held().through()).isEqualTo(log.get(9).through());

    host.disk().broken(true);
    assertThatThrownBy(reopened::last).isInstanceOf(IOException.class);
    host.disk().broken(false);
    assertThat(reopened.held().through()).isEqualTo(log.get(9).through());

    host.disk().spoil(host.disk().list().getLast(), second);
    reopened.scrubNext();
    assertThat(reopened.held().through()).isEqualTo(log.get(4).through());
    reopened.write(log.subList(5, 15));
    assertThat(assertReadsRightly(reopened, 12)).isPositive();
  }

  @Test
  void aFileThatCouldNotBeDeletedGoesWithTheNext() throws IOException {
    Segments segments = open(false);
    for (Batch batch : log) {
      segments.write(List.of(batch));
    }
    long head = log.getLast().through();
    host.disk().broken(true);
    assertThatThrownBy(() -> segments.trim(head, 0, 0)).isInstanceOf(IOException.class);
    host.disk().broken(false);

    segments.trim(head, 0, 0);

    assertThat(host.disk().list()).isEmpty();
  }
}
