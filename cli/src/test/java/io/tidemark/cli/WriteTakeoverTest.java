package io.tidemark.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.BookmarkedWrite;
import io.tidemark.api.write.Erased;
import io.tidemark.client.http.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A standby knows its primary's runs of {@code write} as far as it has copied their lines. */
class WriteTakeoverTest {
  private static final String ADD =
      "{\"op\":\"increment\",\"key\":\"k\",\"name\":\"n\",\"by\":1}\n";

  /** More lines than one write holds. */
  private static final int LONG = 100_001;

  @TempDir Path dir;
  private OneOrigin primary;
  private OneOrigin standby;
  private Path file;

  @BeforeEach
  void start() throws IOException {
    primary = new OneOrigin(dir, "{\"key\": \"k\", \"tags\": {}}\n");
    standby = new OneOrigin(dir.resolve("standby"));
    file = Files.writeString(dir.resolve("changes.jsonl"), ADD.repeat(3));
  }

  @AfterEach
  void stop() {
    standby.close();
    primary.close();
  }

  @Test
  void aRunGoesOnAfterTheLastLineThatWasCopied() throws IOException {
    level(standby, primary);
    stopHalfway();
    level(standby, primary);
    long copied = standby.head();
    assertThat(copied).isBetween(1L, LONG - 1L);
    ok(primary.run("write", file, "--resume"));
    takeOver(standby);

    assertThat(standby.run("write", file).err()).contains("--resume");
    assertThat(ok(standby.run("write", file, "--resume")).err()).contains("after line " + copied);
    assertThat(standby.head()).isEqualTo(LONG);
  }

  @Test
  void aFinishedRunIsRepeatedOnlyOnRequestAndANewFileIsSaved() throws IOException {
    level(standby, primary);
    ok(primary.run("write", file));
    level(standby, primary);
    takeOver(standby);

    assertIsFinishedAt(standby);
    ok(standby.run("write", Files.writeString(file, ADD.replace("\"k\"", "\"new\""))));
    assertThat(standby.head()).isEqualTo(7);
  }

  @Test
  void soIsOneFromBeforeTheStandbyBegan() {
    ok(primary.run("write", file));
    level(standby, primary);
    takeOver(standby);

    assertIsFinishedAt(standby);
  }

  @Test
  void soIsOneAtTheEndOfAChain() throws IOException {
    try (var third = new OneOrigin(dir.resolve("third"))) {
      level(standby, primary);
      level(third, standby);
      ok(primary.run("write", file));
      level(standby, primary);
      level(third, standby);
      takeOver(third);

      assertIsFinishedAt(third);
    }
  }

  @Test
  void aGrownFileGoesOnAfterTheCopiedLines() throws IOException {
    level(standby, primary);
    ok(primary.run("write", file));
    level(standby, primary);
    takeOver(standby);

    Files.writeString(file, ADD, APPEND);
    assertThat(standby.run("write", file).err()).contains("--resume");
    ok(standby.run("write", file, "--resume"));
    assertThat(standby.head()).isEqualTo(4);
  }

  @Test
  void aRunningFollowerBringsAnEndThatNoChangeComesAfter() throws Exception {
    level(standby, primary);
    Process follower =
        Launcher.launch(
            List.of("follow", "--from", primary.url(), "--origin", standby.url()),
            dir.resolve("said"));
    try {
      ok(primary.run("write", file));
      await().atMost(Duration.ofMinutes(1)).until(() -> standby.head() == 3);
      reopen(primary, "3");
      ok(primary.run("write", Files.writeString(dir.resolve("other"), ADD.replace("1", "2"))));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> standby.head() == 4 && openRuns(standby) == 1);

      assertThat(ok(primary.run("write", file)).out()).contains("already saved");
      await().atMost(Duration.ofMinutes(2)).until(() -> openRuns(standby) == 0);
    } finally {
      follower.destroyForcibly().waitFor();
    }
  }

  @Test
  void ifTheEndWasNotCopiedARepeatOnPurposeAsks() {
    ok(primary.run("write", file));
    reopen(primary, "3");
    level(standby, primary);
    takeOver(standby);

    assertThat(standby.run("write", file, "--again").err()).contains("whether that had finished");
    assertThat(standby.head()).isZero();
    assertThat(ok(standby.run("write", file, "--resume")).out()).contains("already saved");
    ok(standby.run("write", file, "--again"));
    assertThat(standby.head()).isEqualTo(3);
  }

  @Test
  void andInputWithNoIncrementIsSavedAgain() throws IOException {
    Files.writeString(file, "{\"op\":\"delete\",\"key\":\"k\"}\n".repeat(LONG));
    ok(primary.run("write", file));
    reopen(primary, "" + LONG);
    level(standby, primary);
    takeOver(standby);

    ok(standby.run("write", file));
    assertThat(standby.head()).isEqualTo(LONG);
  }

  @Test
  void bothClustersMayRunTheSameInputOnPurpose() {
    level(standby, primary);
    try (var _ = new FollowerStandIn(standby)) {
      for (int round = 1; round <= 2; round++) {
        ok(primary.run("write", file, "--again"));
        level(standby, primary);
        ok(standby.run("write", file, "--again"));
        assertThat(standby.head()).isEqualTo(6L * round);
      }
    }
  }

  private void assertIsFinishedAt(OneOrigin cluster) {
    long head = cluster.head();
    assertThat(cluster.run("write", file).err()).contains("has finished", "--again");
    assertThat(cluster.head()).isEqualTo(head);
    ok(cluster.run("write", file, "--again"));
    assertThat(cluster.head()).isEqualTo(head + 3);
  }

  /** A run stops at a line that the table refuses, and the file is then mended. */
  private void stopHalfway() throws IOException {
    Files.writeString(file, ADD.repeat(LONG - 1) + ADD.replace("1", "" + Long.MAX_VALUE));
    assertThat(primary.run("write", file).err()).contains("only the lines up to");
    Files.writeString(file, ADD.repeat(LONG));
  }

  /** Makes the one run look as it did just before its end. */
  private static void reopen(OneOrigin cluster, String line) {
    JsonNode run = runs(cluster, true).getFirst();
    long seq = run.path("seq").asLong() + 1;
    var move =
        new BookmarkedWrite(run.path("name").asString(), seq, null, line, 1, Erased.ASK, List.of());
    cluster.http().call(Call.post(BookmarkedWrite.PATH).body(Call.BINARY, move.toBytes()));
    assertThat(openRuns(cluster)).isOne();
  }

  private static int openRuns(OneOrigin cluster) {
    return runs(cluster, false).size();
  }

  private static List<JsonNode> runs(OneOrigin cluster, boolean finishedToo) {
    return cluster
        .call(Call.get("/v1/runs").query("finished", finishedToo))
        .at("/cursors/bookmarks")
        .valueStream()
        .filter(each -> each.path("name").asString().startsWith(Bookmark.OF_RUN))
        .toList();
  }

  private static void level(OneOrigin follower, OneOrigin followed) {
    ok(follower.run("follow", "--from", followed.url(), "--until-end"));
  }

  private static void takeOver(OneOrigin cluster) {
    ok(cluster.run("sources", "retire", "tidemark.followed"));
  }

  private static Outcome ok(Outcome outcome) {
    assertThat(outcome.code()).as(outcome.err()).isZero();
    return outcome;
  }
}
