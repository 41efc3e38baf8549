package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.publish.Fingerprints;
import io.tidemark.api.publish.Partitions;
import io.tidemark.api.publish.PublishResult;
import io.tidemark.api.publish.UploadBlock;
import io.tidemark.core.Change;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.upload.Received;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An upload leaves out the rows that the origin has, and is checked as if it had not. */
class KnownRowsTest {
  private static final int ROWS = 2000;

  @TempDir Path scratch;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Model first = table();
  private TestOrigin origin;
  private long wholeBytes;

  @BeforeEach
  void publishTheFirstTable() throws IOException {
    origin = new TestOrigin(scratch);
    wholeBytes = publish(first, 0).uploadedBytes();
  }

  @AfterEach
  void nothingIsLeftBehind() {
    origin.close();
    assertThat(scratch).isEmptyDirectory();
  }

  private Model table() {
    Model table = Model.empty();
    for (int n = 0; n < ROWS; n++) {
      table.row("u" + n).put("v", noise());
    }
    return table;
  }

  private String noise() {
    var bytes = new byte[500];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private PublishResult publish(Model build, long at) throws IOException {
    return origin.publish(build, TestOrigin.request(Stamp.at(at), true, false));
  }

  private TestPublication open(Received earlier) throws IOException {
    return new TestPublication(
        origin.site,
        TestOrigin.request(Stamp.at(0), true, false),
        new Job(),
        () -> earlier,
        new Preparation(origin.site));
  }

  /** Sends these keys' rows as lines 1 and on, and returns their digest. */
  private static String send(TestPublication to, Fingerprints known, Model table, List<String> keys)
      throws IOException {
    var block = new UploadBlock(known, TestOrigin.names(to));
    for (int i = 0; i < keys.size(); i++) {
      byte[] row = Model.encode(keys.get(i), table.row(keys.get(i)));
      block.add(0, i + 1, row, row.length);
    }
    for (byte[] slice : block.pack()) {
      to.add(slice);
    }
    return block.digest().toString();
  }

  @Test
  void onlyWhatTheJobChangedIsSentThoughEveryRowChangedBeforeItsCutAndAfter() throws IOException {
    Model build = first.copy();
    first.rows().keySet().forEach(key -> origin.write(Change.increment(key, "n", 1)));
    build.rows().values().forEach(tags -> tags.put("n", "1"));
    for (int n = 0; n < ROWS / 10; n++) {
      build.row("u" + n).put("v", noise());
    }
    build.rows().remove("u1999");
    first.rows().keySet().forEach(key -> origin.write(Change.increment(key, "n", 1)));

    PublishResult result = publish(build, ROWS);

    assertThat(result.uploadedBytes()).isLessThan(wholeBytes / 4);
    build.rows().values().forEach(tags -> tags.put("n", "2"));
    build.rows().put("u1999", Map.of("n", "1"));
    assertThat(origin.table(2).digest()).isEqualTo(build.digest());
  }

  /** Only a partition that fills a chunk is written without being spelled out. */
  @Test
  void aLargePartitionJoinsRowsFromTheUploadTheSnapshotAndTheLog() throws IOException {
    List<String> keys =
        IntStream.range(0, Integer.MAX_VALUE)
            .mapToObj(n -> "k" + n)
            .filter(key -> Partitions.of(key.getBytes(UTF_8)) == 7)
            .limit(600)
            .toList();
    Model build = Model.empty();
    for (String key : keys) {
      for (int tag = 0; tag < 200; tag++) {
        build.row(key).put("segment." + random.nextInt(900), "" + random.nextInt(1 << 30));
      }
    }
    publish(build, 0);
    assertThat(origin.table(2).digest()).isEqualTo(build.digest());

    keys.subList(0, 50).forEach(key -> build.row(key).put("new." + key, "text"));
    Model expected = build.copy();
    for (String key : keys.subList(40, 100)) {
      origin.write(Change.increment(key, "n", 1));
      expected.row(key).put("n", "1");
    }
    PublishResult result = publish(build, 0);

    assertThat(result.changed()).isEqualTo(50);
    assertThat(origin.table(3).digest()).isEqualTo(expected.digest());
  }

  @Test
  void namesTravelOnceAndMoreThanGetAnIdArriveAllTheSame() throws IOException {
    Model repeated = Model.empty();
    Model unique = Model.empty();
    for (int n = 0; n < ROWS; n++) {
      for (int tag = 0; tag < 80; tag++) {
        repeated.row("u" + n).put("a.long.dotted.name." + random.nextInt(300) * 7919, "1");
        unique.row("u" + n).put("n" + random.nextLong(), "1");
      }
    }
    PublishResult result = publish(repeated, 0);
    assertThat(result.uploadedBytes()).isLessThan(result.rowBytes() / 12);
    assertThat(origin.table(2).digest()).isEqualTo(repeated.digest());
    publish(unique, 0);
    assertThat(origin.table(3).digest()).isEqualTo(unique.digest());
  }

  @Test
  void aKnownRowThatIsGivenTwiceIsADuplicate() throws IOException {
    try (TestPublication publication = open(null)) {
      Fingerprints known = TestOrigin.prints(publication);
      String digest = send(publication, known, first, List.of("u1", "u2", "u1"));
      assertThatThrownBy(() -> publication.finish(3, digest, null))
          .isInstanceOf(NotAllowedException.class)
          .hasMessageContaining("\"u1\", at t.jsonl line 1 and at t.jsonl line 3");
    }
  }

  @Test
  void rowsThatAreNotThoseWhichTheCommandReadAreNeverPublished() throws IOException {
    try (TestPublication publication = open(null)) {
      send(publication, TestOrigin.prints(publication), first, List.of("u1"));
      assertThatThrownBy(() -> publication.finish(1, Digest.ZERO.toString(), null))
          .hasMessageContaining("not those that were read");
    }
    assertThat(origin.history().all()).hasSize(1);
  }

  @Test
  void aPrintOfARowThatTheOriginLacksFailsTheAttempt() throws IOException {
    Fingerprints outdated;
    try (TestPublication publication = open(null)) {
      outdated = TestOrigin.prints(publication);
    }
    publish(table(), 0);
    try (TestPublication publication = open(null)) {
      TestOrigin.prints(publication);
      String digest = send(publication, outdated, first, List.of("u1"));
      assertThatThrownBy(() -> publication.finish(1, digest, null))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void aSnapshotThatCannotBeReadCostsOnlyTheSaving() throws IOException {
    origin.chunks.manifests.clear();
    assertThat(publish(first, 0).uploadedBytes()).isEqualTo(wholeBytes);
  }

  @Test
  void aRetryTakesFromEarlierAttemptsOnlyTheRowsThatItsFilesStillHold() throws IOException {
    Model build = table();
    List<String> keys = List.copyOf(build.rows().keySet());
    Received received = null;
    for (int through : List.of(ROWS / 2, ROWS * 9 / 10)) {
      try (TestPublication cutShort = open(received)) {
        send(cutShort, TestOrigin.prints(cutShort), build, keys.subList(0, through));
        received = cutShort.interrupt();
        assertThatThrownBy(() -> send(cutShort, new Fingerprints(), build, keys))
            .hasMessageContaining("has ended");
      }
    }
    build.rows().remove(keys.get(0));
    build.row(keys.get(1)).put("v", "mended");

    try (TestPublication retry = open(received)) {
      String digest = send(retry, TestOrigin.prints(retry), build, keys.subList(1, ROWS));
      assertThat(retry.finish(ROWS - 1, digest, null).uploadedBytes()).isLessThan(wholeBytes / 4);
    }
    assertThat(origin.table(2).digest()).isEqualTo(build.digest());
  }
}
