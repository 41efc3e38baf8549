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
import java.util.stream.Stream;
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
    ok(primary.run("write", file, "--name", "job", "--resume"));
    takeOver(standby);

    assertThat(standby.run("write", file, "--name", "job").err()).contains("--resume");
    assertThat(ok(standby.run("write", file, "--name", "job", "--resume")).err())
        .contains("after line " + copied);
    assertThat(standby.head()).isEqualTo(LONG);
  }

  @Test
  void aFinishedRunIsRepeatedOnlyOnRequestAndANewFileIsSaved() throws IOException {
    level(standby, primary);
    ok(primary.run("write", file, "--name", "job"));
    level(standby, primary);
    takeOver(standby);

    assertIsFinishedAt(standby);
    ok(
        standby.run(
            "write", Files.writeString(file, ADD.replace("\"k\"", "\"new\"")), "--name", "new"));
    assertThat(standby.head()).isEqualTo(7);
  }

  @Test
  void soIsOneFromBeforeTheStandbyBegan() {
    ok(primary.run("write", file, "--name", "job"));
    level(standby, primary);
    takeOver(standby);

    assertIsFinishedAt(standby);
  }

  @Test
  void soIsOneAtTheEndOfAChain() throws IOException {
    try (var third = new OneOrigin(dir.resolve("third"))) {
      level(standby, primary);
      level(third, standby);
      ok(primary.run("write", file, "--name", "job"));
      level(standby, primary);
      level(third, standby);
      takeOver(third);

      assertIsFinishedAt(third);
    }
  }

  @Test
  void aGrownFileGoesOnAfterTheCopiedLines() throws IOException {
    level(standby, primary);
    ok(primary.run("write", file, "--name", "job"));
    level(standby, primary);
    takeOver(standby);

    Files.writeString(file, ADD, APPEND);
    assertThat(standby.run("write", file, "--name", "job").err()).contains("--resume");
    ok(standby.run("write", file, "--name", "job", "--resume"));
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
      ok(primary.run("write", file, "--name", "job"));
      await().atMost(Duration.ofMinutes(1)).until(() -> standby.head() == 3);
      reopen(primary);
      ok(
          primary.run(
              "write",
              Files.writeString(dir.resolve("other"), ADD.replace("1", "2")),
              "--name",
              "other"));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> standby.head() == 4 && openRuns(standby) == 1);

      assertThat(ok(primary.run("write", file, "--name", "job")).out()).contains("already saved");
      await().atMost(Duration.ofMinutes(2)).until(() -> openRuns(standby) == 0);
    } finally {
      follower.destroyForcibly().waitFor();
    }
  }

  @Test
  void ifTheEndWasNotCopiedARepeatOnPurposeAsks() {
    ok(primary.run("write", file, "--name", "job"));
    reopen(primary);
    level(standby, primary);
    takeOver(standby);

    assertThat(standby.run("write", file, "--name", "job", "--again").err())
        .contains("whether its command had finished");
    assertThat(standby.head()).isZero();
    assertThat(ok(standby.run("write", file, "--name", "job", "--resume")).out())
        .contains("already saved");
    ok(standby.run("write", file, "--name", "job", "--again"));
    assertThat(standby.head()).isEqualTo(3);
  }

  @Test
  void inputWithNoIncrementAndNoNameIsSavedAgain() throws IOException {
    Files.writeString(file, "{\"op\":\"delete\",\"key\":\"k\"}\n".repeat(LONG));
    ok(primary.run("write", file));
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
        ok(primary.run("write", file, "--name", "job", "--again"));
        if (round > 1) {
          assertThat(standby.run("follow", "--from", primary.url(), "--until-end").code()).isOne();
          assertThat(standby.head()).isEqualTo(6);
          ok(
              standby.run(
                  "follow", "--from", primary.url(), "--until-end", "--allow-doubled-lines"));
        }
        level(standby, primary);
        ok(standby.run("write", file, "--name", "job", "--again"));
        assertThat(standby.head()).isEqualTo(6L * round);
      }
    }
  }

  private void assertIsFinishedAt(OneOrigin cluster) {
    long head = cluster.head();
    assertThat(cluster.run("write", file, "--name", "job").out()).contains("already saved");
    assertThat(cluster.head()).isEqualTo(head);
    ok(cluster.run("write", file, "--name", "job", "--again"));
    assertThat(cluster.head()).isEqualTo(head + 3);
  }

  /** A run stops at a line that the table refuses, and the file is then mended. */
  private void stopHalfway() throws IOException {
    Files.writeString(file, ADD.repeat(LONG - 1) + ADD.replace("1", "" + Long.MAX_VALUE));
    assertThat(primary.run("write", file, "--name", "job").err()).contains("only the lines up to");
    Files.writeString(file, ADD.repeat(LONG));
  }

  /** Makes the one load look as a run with --again does just before its end. */
  private static void reopen(OneOrigin cluster) {
    JsonNode load = loads(cluster).findFirst().orElseThrow();
    String note = load.path("note").asString();
    var move =
        new BookmarkedWrite(
            load.path("name").asString(),
            load.path("seq").asLong() + 1,
            BookmarkedWrite.Follows.of(note),
            note.replace(Bookmark.LOADED, ""),
            1,
            Erased.ASK,
            List.of());
    cluster.http().call(Call.post(BookmarkedWrite.PATH).body(Call.BINARY, move.toBytes()));
    assertThat(openRuns(cluster)).isOne();
  }

  private static long openRuns(OneOrigin cluster) {
    return loads(cluster)
        .filter(each -> !each.path("note").asString().endsWith(Bookmark.LOADED))
        .count();
  }

  private static Stream<JsonNode> loads(OneOrigin cluster) {
    return cluster
        .call(Call.get("/v1/runs"))
        .at("/cursors/bookmarks")
        .valueStream()
        .filter(each -> each.path("name").asString().startsWith(Bookmark.OF_LOAD))
        .filter(each -> !each.path("note").asString().startsWith(Bookmark.OF_LOAD));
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
