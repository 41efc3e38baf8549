package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.write.Epochs;
import io.tidemark.client.http.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A source loses its tail while the standby is behind. Each test begins with both at offset 0. */
class RewindBacklogTest {
  private static final String ADD =
      "\"op\": \"increment\", \"key\": \"u\", \"name\": \"n\", \"by\": 1";

  @TempDir Path dir;
  OneOrigin primary;
  OneOrigin standby;
  HttpProxy link;
  private long offset = -1;

  @BeforeEach
  void start() throws IOException {
    primary = new OneOrigin(dir, "{\"key\":\"kept\",\"tags\":{\"n\":\"1\"}}");
    standby = new OneOrigin(dir.resolve("standby"));
    link = new HttpProxy(primary.url());
    count("3@0");
    copy();
  }

  @AfterEach
  void stop() {
    link.close();
    standby.close();
    primary.close();
  }

  private void copy() {
    Outcome outcome = standby.run("follow", "--from", link.url(), "--until-end");
    assertThat(outcome.code()).as(outcome.err()).isZero();
  }

  private synchronized void count(String mark) {
    offset++;
    move(offset - 1, offset, mark, "\"changes\": [{%s, \"offset\": %d}]".formatted(ADD, offset));
  }

  private void move(long after, long through, String mark, String rest) {
    primary.feed(
        "{\"source\": \"t-0\", \"after\": %d, \"through\": %d, \"mark\": \"%s\", %s}"
            .formatted(after, through, mark, rest));
  }

  private void rewind(String mark) {
    move(offset, 0, mark, "\"rewind\": true, \"generation\": 0, \"changes\": []");
    offset = 0;
  }

  private void write(int seq, String changes) {
    primary.write("{\"writer\": \"w\", \"seq\": %d, \"changes\": [%s]}".formatted(seq, changes));
  }

  private static String setTags(int key) {
    return "{\"op\": \"set_tags\", \"key\": \"k%d\", \"tags\": {\"a\": \"%s\"}}"
        .formatted(key, "x".repeat(1000));
  }

  /** Offsets 1 and 2 are in the first piece of the backlog, and are lost in the second. */
  private void loseTailInBacklog(String markAfter) {
    count("3@0");
    count("3@0");
    endPiece();
    rewind(markAfter);
  }

  private void endPiece() {
    write(1, IntStream.range(0, 600).mapToObj(i -> setTags(i)).collect(joining(",")));
    write(2, "{" + ADD + "}");
    write(3, "{" + ADD + "}");
  }

  /** Offsets 1 to 5 give no change, as those of an aborted transaction. */
  private void copyQuietTail() {
    move(0, 5, "3@0", "\"changes\": []");
    offset = 5;
    copy();
    assertThat(source().path("offset").asLong()).isEqualTo(5);
  }

  /** The new offsets 1 and 2 are in the first piece of the backlog, and 3 is in the second. */
  private void reuseTailInBacklog() {
    rewind("3@0");
    count("3@0,4@1");
    count("3@0,4@1");
    endPiece();
    count("3@0,4@1");
  }

  private void copyFirstPiece() {
    assertThat(breakOffBacklog().err()).contains("changed its log");
    assertThat(source().path("offset").asLong()).isEqualTo(2);
  }

  /** The log breaks off before its last line, and the follower ends as it tries again. */
  private Outcome breakOffBacklog() {
    String log = primary.call(Call.get("/v1/status")).path("log_id").asString();
    String other = new UUID(0, 0).toString();
    link.edit(
        "/v1/log",
        body -> {
          link.edit(
              "/v1/cursors", all -> new String(all, UTF_8).replace(log, other).getBytes(UTF_8));
          String lines = new String(body, UTF_8).strip();
          return lines.substring(0, lines.lastIndexOf('\n') + 1).getBytes(UTF_8);
        });
    return standby.run("follow", "--from", link.url(), "--until-end");
  }

  private JsonNode source() {
    return standby.call(Call.get("/v1/sources")).at("/sources/0");
  }

  private String mark() {
    return source().path("mark").asString("");
  }

  @Test
  void aFollowerThatIsRestartedBetweenTwoPiecesFindsTheRewind() {
    loseTailInBacklog("");
    copyFirstPiece();
    copy();
    assertThat(source().path("offset").asLong()).isZero();
    assertThat(source().path("generation").asLong()).isOne();
    assertThat(mark()).isEmpty();
  }

  @Test
  void aTakeoverBetweenTwoPiecesDoesNotPassLostRecordsOffAsTheNewOnes() {
    loseTailInBacklog("3@0");
    for (int i = 0; i < 3; i++) {
      count("3@0,4@1");
    }
    copyFirstPiece();
    assertThat(standby.run("sources", "retire", "tidemark.followed").code()).isZero();
    assertThat(mark()).matches(Epochs::isAdrift);
  }

  @Test
  void aSourceIsAdriftWhileNewRecordsLieBelowALostTailThatHeldNoChange() {
    copyQuietTail();
    reuseTailInBacklog();
    assertThat(breakOffBacklog().err()).contains("changed its log");
    assertThat(standby.head()).as("only the first piece is copied").isBetween(602L, 604L);
    assertThat(mark()).matches(Epochs::isAdrift);

    copy();
    assertThat(source().path("offset").asLong()).isEqualTo(3);
    assertThat(mark()).isEqualTo("copied:3@0,4@1");
  }

  private void readHereThrough(long after, long through) {
    standby.write(
        "{\"source\": \"t-0\", \"after\": %d, \"through\": %d, \"mark\": \"3@0\", \"changes\": []}"
            .formatted(after, through));
  }

  /** A write here waits for a follower's round. */
  private void whileFollowing(Runnable action) throws InterruptedException {
    Thread follower = Thread.ofPlatform().start(() -> standby.run("follow", "--from", link.url()));
    try {
      action.run();
    } finally {
      follower.interrupt();
      follower.join();
    }
  }

  @Test
  void thoseRecordsAreNotCopiedIfAConnectorHereWillReadThemAfterItsOwnRewind() throws Exception {
    copyQuietTail();
    whileFollowing(() -> readHereThrough(5, 6));
    reuseTailInBacklog();
    assertThat(breakOffBacklog().err()).contains("while a connector here reads it too");
    assertThat(standby.head()).isZero();
  }

  private void assertTakeoverTakesARightBuild() throws IOException {
    assertThat(standby.run("sources", "retire", "tidemark.followed").code()).isZero();
    Path table = Files.write(dir.resolve("night.jsonl"), primary.rows());
    Path offsets = Files.writeString(dir.resolve("offsets.json"), "{\"t-0\": " + offset + "}");
    for (OneOrigin each : List.of(primary, standby)) {
      Outcome published = each.run("publish", table, "--at-offsets", offsets);
      assertThat(published.code()).as(published.err()).isZero();
    }
  }

  @Test
  void theFirstRecordAfterARewindIsNoReplay() throws IOException {
    count("3@0");
    count("3@0");
    copy();
    rewind("3@0");
    copy();
    for (int i = 0; i < 4; i++) {
      count("3@0,4@1");
    }
    copy();
    assertTakeoverTakesARightBuild();
  }

  @Test
  void norAreThoseInThePlaceOfALostTailThatHeldNoChange() throws IOException {
    copyQuietTail();
    rewind("3@0");
    for (int i = 0; i < 7; i++) {
      count("3@0,4@1");
    }
    copy();
    assertTakeoverTakesARightBuild();
  }

  private Outcome reloadWhileTheSourceMovesBeforeEveryLook() throws IOException {
    Path table = Files.write(dir.resolve("night.jsonl"), primary.rows());
    Outcome published = primary.run("publish", table, "--at", primary.head(), "--wait");
    assertThat(published.code()).as(published.err()).isZero();
    touchBeforeEveryLook(1);
    return standby.run("follow", "--from", link.url(), "--reload", "--until-end");
  }

  private void touchBeforeEveryLook(int seq) {
    link.before(
        "/v1/sources",
        () -> {
          write(seq, "{" + ADD + "}");
          move(offset, offset, "3@0", "\"changes\": []");
          touchBeforeEveryLook(seq + 1);
        });
  }

  @Test
  void aReloadDoesNotTakeARewindThatIsNotCopiedForAConnectorHere() throws IOException {
    count("3@0");
    copy();
    rewind("3@0");
    Outcome reload = reloadWhileTheSourceMovesBeforeEveryLook();
    assertThat(reload.code()).as(reload.err()).isZero();
    assertThat(source().path("offset").asLong()).isZero();
  }

  @Test
  void aReloadStillStopsWhereAConnectorHereIsAhead() throws Exception {
    count("3@0");
    copy();
    whileFollowing(() -> readHereThrough(1, 2));
    rewind("3@0");
    assertThat(reloadWhileTheSourceMovesBeforeEveryLook().err())
        .contains("a connector here is ahead");
  }

  @Test
  void aSourceIsAdriftHereForAsLongAsItIsThere() {
    for (String there : new String[] {"adrift", ""}) {
      move(0, 0, there, "\"changes\": []");
      for (int look = 0; look < 10; look++) {
        link.edit(
            "/v1/sources",
            body ->
                new String(body, UTF_8)
                    .replaceAll("(silent_ms.:)[0-9]+", "$160000")
                    .getBytes(UTF_8));
      }
      copy();
      assertThat(Epochs.isAdrift(mark())).isEqualTo(!there.isEmpty());
    }
  }

  @Test
  void aSourceThatMovesBeforeEveryLookDoesNotStayAdrift() throws Exception {
    count("3@0");
    rewind("3@0");
    countBeforeEveryLook();
    Thread follower = Thread.ofPlatform().start(() -> standby.run("follow", "--from", link.url()));
    try {
      await().atMost(Duration.ofMinutes(1)).until(() -> mark().equals("copied:3@0,4@1"));
      assertThat(source().path("generation").asLong()).isOne();
    } finally {
      follower.interrupt();
      follower.join();
    }
  }

  private void countBeforeEveryLook() {
    link.before(
        "/v1/sources",
        () -> {
          countBeforeEveryLook();
          count("3@0,4@1");
        });
  }

  @Test
  void aTakeoverDoesNotCallForRecordsThatTheTableHolds() {
    loseTailInBacklog("3@0");
    copy();
    assertThat(standby.run("sources", "retire", "tidemark.followed").code()).isZero();
    assertThat(standby.run("set-aside").out())
        .contains("set_aside_there", "Send no other record again")
        .doesNotContain("the table lacks them");
  }
}
