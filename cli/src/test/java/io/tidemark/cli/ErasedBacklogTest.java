package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Call;
import io.tidemark.origin.ledger.Moment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What waited in a feed during an erasure does not bring the row back, and all else is saved. */
class ErasedBacklogTest {
  @TempDir Path dir;
  private OneOrigin origin;
  private int offset = -1;
  private int seq;

  @BeforeEach
  void start() throws IOException {
    origin = new OneOrigin(dir, json("{'key': 'ann', 'tags': {'city': 'Oslo'}}\n"));
    prove("null");
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }

  private String token() {
    return origin.call(Call.post("/v1/feeds/token")).get("token").toString();
  }

  private void prove(String token) {
    String proof = json("{'feed': 's', 'token': %s, 'ends': {'s-0': %d}}").formatted(token, offset);
    origin.call(Call.post("/v1/feeds/proof").json(proof.getBytes(UTF_8)));
  }

  private void fallBehind() {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> origin.call(Call.get("/v1/feeds")).at("/feeds/0/lag_ms").asLong() > 1100);
  }

  private void erase(String key) {
    origin.write(
        json("{'writer': 'clerk', 'seq': %d, 'changes': [{'op': 'erase', 'key': '%s'}]}")
            .formatted(++seq, key));
  }

  private static String put(String key) {
    return "'op': 'put', 'key': '%s', 'tags': {'a': '1'}".formatted(key);
  }

  private void send(String change) {
    offset++;
    origin.write(
        json(
            "{'source': 's-0', 'after': %d, 'through': %d, 'changes': [{%s, 'offset': %d}]}"
                .formatted(offset - 1, offset, change, offset)));
  }

  @Test
  void aBacklogIsSetAsideUntilAProofHasPassedTheErasure() {
    String early = token();
    prove(early);
    erase("ann");
    fallBehind();
    send(put("ann"));
    prove(early);
    erase("bob");
    send(put("bob"));
    send(put("cy"));
    assertThat(origin.rows()).singleElement().asString().contains("cy");
    assertThat(origin.run("set-aside", "--json").out())
        .contains("erasure_undated")
        .doesNotContain("bob");

    prove(token());
    fallBehind();
    send(put("ann"));
    assertThat(origin.rows()).hasSize(2);
  }

  @Test
  void soIsThatOfANewFeedAfterTheLogHasDroppedTheErasure() throws IOException {
    erase("ann");
    origin.close();
    origin = new OneOrigin(dir, Duration.ofSeconds(1));
    awaitDroppedLog();
    send(put("ann"));
    send(put("cy"));
    assertThat(origin.rows()).singleElement().asString().contains("cy");
  }

  @Test
  void aFeedsOwnErasureIsInOrderAndHidesNoOther() {
    erase("ann");
    for (String key : new String[] {"ann", "bob"}) {
      send("'op': 'erase', 'key': '%s'".formatted(key));
      send(put(key));
    }
    assertThat(origin.rows()).singleElement().asString().contains("bob");
  }

  @Test
  void anErasureThatIsSentAgainAfterARestoreHoldsBackNoLaterRecord() throws IOException {
    send(put("cy"));
    assertThat(origin.run("backup", "--to", dir.resolve("backup")).code()).isZero();
    erase("ann");
    prove(token());
    send(put("ann"));
    restoreWithANewList();
    seq--;
    offset--;
    erase("ann");
    send(put("ann"));
    assertThat(origin.rows()).hasSize(2);
  }

  @Test
  void aRestoreLeavesOutWhatWasLeftOut() throws IOException {
    send(put("cy"));
    assertThat(origin.run("backup", "--to", dir.resolve("backup")).code()).isZero();
    erase("ann");
    send(put("ann"));
    restoreWithANewList();
    offset--;
    send(put("ann"));
    assertThat(origin.rows()).singleElement().asString().contains("cy");
  }

  private void restoreWithANewList() throws IOException {
    assertThat(origin.run("backup", "--only-erasures", "--to", dir.resolve("list")).code())
        .isZero();
    origin.close();
    origin = OneOrigin.awaitingRestore(dir.resolve("heir"));
    assertThat(
            origin
                .run("restore", "--from", dir.resolve("backup"), "--erasures", dir.resolve("list"))
                .code())
        .isZero();
  }

  @Test
  void aFailoverDoubtsNoErasureThatWasCopiedLongAgo() throws IOException {
    var standby = new OneOrigin(dir.resolve("standby"), Duration.ofSeconds(1));
    try (OneOrigin primary = origin) {
      assertThat(standby.run("follow", "--from", primary.url(), "--until-end").code()).isZero();
      erase("ann");
      origin = standby;
      assertThat(standby.run("follow", "--from", primary.url(), "--until-end").code()).isZero();
    }
    assertThat(origin.run("sources", "retire", "tidemark.followed").code()).isZero();
    awaitDroppedLog();
    prove("null");
    send(put("ann"));
    assertThat(origin.rows()).hasSize(1);
  }

  private void awaitDroppedLog() {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> !origin.run("status", "--json").out().matches("(?s).*\"log_after\" ?: ?0.*"));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class, value = "only memory knows whose it was")
  void aFollowersOwnErasureIsNoQuestionAfterItsOriginRestarts() throws IOException {
    String lines = "{'op': 'erase', 'key': 'bob'}\n";
    Path file = Files.writeString(dir.resolve("feed"), json(lines + "bad\n"));
    origin.run("write", "--follow", file);
    origin.close();
    origin = new OneOrigin(dir);
    Files.writeString(file, json(lines + "{" + put("bob") + "}\nbad\n"));
    assertThat(origin.run("write", "--follow", file).err()).contains("line 3");
  }

  @Test
  void writeLetsAFeedCatchUpFirst() throws IOException {
    Path input = Files.writeString(dir.resolve("input"), json("{'op': 'erase', 'key': 'ann'}\n"));
    var write =
        CompletableFuture.supplyAsync(() -> origin.run("write", input), Thread::startVirtualThread);
    await()
        .during(Duration.ofSeconds(2))
        .atMost(Duration.ofMinutes(1))
        .until(() -> origin.head() == 0);
    send(put("ann"));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          prove(token());
          return write.isDone();
        });
    TableStory.done(write.join());
    assertThat(origin.log())
        .map(change -> change.path("op").asString())
        .startsWith("put")
        .endsWith("erase");
  }

  @Test
  void writeErasesThoughAFeedIsDown() throws IOException {
    Path input = Files.writeString(dir.resolve("input"), json("{'op': 'erase', 'key': 'ann'}\n"));
    assertThat(origin.run("write", input).code()).isZero();
    send(put("ann"));
    assertThat(origin.rows()).isEmpty();
  }

  @Test
  void aFollowerAsksAboutOthersErasuresAlone() throws IOException {
    erase("ann");
    // The bad line ends the follower before it can prove.
    String lines = "{'op': 'erase', 'key': 'bob'}\n".repeat(2);
    Path file = Files.writeString(dir.resolve("feed"), json(lines + "bad\n"));
    assertThat(origin.run("write", "--follow", file).err()).contains("line 3");
    lines += "{" + put("bob") + "}\n";
    Files.writeString(file, json(lines + "bad\n"));
    assertThat(origin.run("write", "--follow", file).err()).contains("line 4");
    Files.writeString(file, json(lines + "{" + put("ann") + "}\nbad\n"));
    assertThat(origin.run("write", "--follow", file).err()).contains("line 4", "--erased skip");
    assertThat(origin.run("write", "--follow", file, "--erased", "skip").err()).contains("line 5");
    assertThat(origin.rows()).singleElement().asString().contains("bob");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class, value = "that proof has no position")
  void aFeedThatLastProvedToAnotherLogOrReleaseBringsNoRowBack() {
    prove('"' + new Moment(Map.of(1L, 1L)).token() + '"');
    erase("ann");
    send(put("ann"));
    assertThat(origin.rows()).isEmpty();
  }
}
