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
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What waited in a feed during an erasure does not bring the row back, and all else is saved. */
class ErasedBacklogTest {
  private static final String RETURNS = "'op': 'put', 'key': 'ann', 'tags': {'back': '1'}";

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
  void aRecordPastAnEndThatWasReadAfterTheErasureIsSavedThoughAnotherSourceIsBehind() {
    String behind = json("{'feed': 's', 'token': %s, 'ends': {'s-0': %d, 's-1': 9}}");
    BiConsumer<String, Integer> report =
        (token, end) ->
            origin.call(
                Call.post("/v1/feeds/proof").json(behind.formatted(token, end).getBytes(UTF_8)));
    report.accept("null", -1);
    String early = token();
    erase("ann");
    report.accept(early, -1);
    report.accept(token(), 0);
    erase("bob");

    send(put("ann"));
    assertThat(origin.rows()).isEmpty();
    send(RETURNS);
    send(put("bob"));
    assertThat(origin.rows()).containsExactly(json("{'key':'ann','tags':{'back':'1'}}"));
  }

  /** One record for ann, a campaign and bob's erasure, and a second for the campaign alone. */
  private void sendImpression() {
    String charge = "'op': 'increment', 'key': 'campaign', 'name': 'cents', 'by'";
    origin.write(
        json(
            """
            {'source': 's-0', 'after': %d, 'through': %d, 'changes': [
              {%s: 100, 'offset': %d}, {%s, 'offset': %4$d},
              {'op': 'erase', 'key': 'bob', 'offset': %4$d}, {%3$s: 1, 'offset': %2$d}]}
            """
                .formatted(offset, offset + 2, charge, offset + 1, put("ann"))));
    offset += 2;
  }

  @ParameterizedTest(name = "sent again after a restore: {0}")
  @ValueSource(booleans = {false, true})
  void aRecordIsSetAsideWholeButForItsErasures(boolean restored) throws IOException {
    send(put("bob"));
    backUp();
    erase("ann");
    sendImpression();
    if (restored) {
      restoreWithANewList();
      offset -= 2;
      sendImpression();
    }
    assertThat(origin.rows()).containsExactly(json("{'key':'campaign','tags':{'cents':'1'}}"));
    assertThat(origin.run("set-aside", "--json").out()).contains("Their offsets: 1\"");
  }

  @Test
  void aRestoreKeepsTheRestOfARecordThatWasSavedBeforeTheErasure() throws IOException {
    send(put("bob"));
    backUp();
    sendImpression();
    erase("ann");
    restoreWithANewList();
    offset -= 2;
    sendImpression();
    assertThat(origin.rows()).containsExactly(json("{'key':'campaign','tags':{'cents':'101'}}"));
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
  void onlyTheBadRecordThatNamesAnErasedKeyLosesItsCopy() {
    erase("ann");
    awaitFirstList();
    var bad = new StringJoiner(",");
    for (int at = 0; at < 40; at++) {
      String value = "x,".repeat(1000) + (at == 0 ? "ann" : "cy");
      bad.add("{'offset': %d, 'error': 'malformed', 'value': '%s'}".formatted(at, value));
    }
    origin.write(
        json(
            "{'source': 's-0', 'after': -1, 'through': 40, 'unusable': [%s], 'changes': [{%s, 'offset': 40}]}"
                .formatted(bad, put("cy"))));
    assertThat(origin.call(Call.get("/v1/set-aside")).path("records").findValuesAsString("error"))
        .hasSize(40)
        .containsOnlyOnce("erased");
  }

  @Test
  void aBadRecordLosesItsCopyThoughItsWriteHasNoChange() {
    erase("ann");
    origin.write(
        json(
            """
            {'source': 's-0', 'after': -1, 'through': 0, 'changes': [],
              'unusable': [{'offset': 0, 'error': 'bad', 'message': 'no', 'value': 'of ann'}]}
            """));
    assertThat(origin.call(Call.get("/v1/set-aside")).path("records").findValuesAsString("error"))
        .containsExactly("erased");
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
  void aSecondErasureAfterARestoreHoldsBackTheBacklog() throws IOException {
    send(put("cy"));
    backUp();
    erase("ann");
    prove(token());
    restoreWithANewList();
    origin.write(json("{'writer': 'other', 'seq': 1, 'changes': [{'op': 'erase', 'key': 'ann'}]}"));
    send(put("ann"));
    assertThat(origin.rows()).singleElement().asString().contains("cy");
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

  @ParameterizedTest(name = "backup after the erasure: {0}, log dropped: {1}")
  @CsvSource({"false,false", "true,false", "true,true"})
  void soItDoesIfTheBacklogCameAfterTheErasureWasListed(boolean late, boolean dropped)
      throws IOException {
    send(put("cy"));
    if (!late) {
      backUp();
    }
    erase("ann");
    awaitFirstList();
    if (late) {
      backUp();
    }
    send(put("ann"));
    prove(token());
    send(RETURNS);
    if (dropped) {
      origin.close();
      origin = new OneOrigin(dir, Duration.ofSeconds(1));
      awaitDroppedLog();
    }
    restoreWithANewList();
    offset -= 2;
    send(put("ann"));
    assertThat(origin.rows()).singleElement().asString().contains("cy");
    send(RETURNS);
    assertThat(origin.rows()).hasSize(2);
  }

  @Test
  void aBacklogThatOutlastsItsClusterIsSetAsideUntilItsFeedCatchesUp() throws IOException {
    erase("bob");
    prove(token());
    erase("ann");
    backUp();
    origin.close();
    origin = OneOrigin.awaitingRestore(dir.resolve("heir"));
    TableStory.done(
        origin.run(
            "restore", "--from", dir.resolve("backup"), "--erasures", dir.resolve("backup")));
    assertOnlyAnnWaitsForAProof();
    Path line = Files.writeString(dir.resolve("input"), json("{" + put("ann") + "}\n"));
    TableStory.done(origin.run("write", line));
  }

  @Test
  void soIsOneThatIsOlderThanAStandby() throws IOException {
    erase("bob");
    prove(token());
    erase("ann");
    try (OneOrigin primary = origin) {
      origin = new OneOrigin(dir.resolve("standby"));
      TableStory.done(origin.run("follow", "--from", primary.url(), "--until-end"));
    }
    TableStory.done(origin.run("sources", "retire", "tidemark.followed"));
    assertOnlyAnnWaitsForAProof();
  }

  @ParameterizedTest(name = "with a newer list: {0}")
  @ValueSource(booleans = {false, true})
  void aBacklogThatHasEndedIsNoDoubtAtTheNextRestore(boolean newer) throws IOException {
    erase("ann");
    backUpAndRestore("second");
    prove(token());
    send(put("cy"));
    if (newer) {
      backUp();
      send(RETURNS);
      restoreWithANewList();
      offset--;
    } else {
      backUpAndRestore("third");
    }
    send(RETURNS);
    assertThat(origin.rows()).hasSize(2);
  }

  @Test
  void norAtAFailover() throws IOException {
    erase("ann");
    var standby = new OneOrigin(dir.resolve("standby"));
    try (OneOrigin primary = origin) {
      TableStory.done(standby.run("follow", "--from", primary.url(), "--until-end"));
      send(put("cy"));
      TableStory.done(standby.run("follow", "--from", primary.url(), "--until-end"));
      followUntilItProves(standby);
    } finally {
      origin = standby;
    }
    TableStory.done(origin.run("sources", "retire", "tidemark.followed"));
    send(RETURNS);
    assertThat(origin.rows()).hasSize(2);
  }

  private void backUpAndRestore(String heir) throws IOException {
    Path backup = dir.resolve(heir + "-backup");
    TableStory.done(origin.run("backup", "--to", backup));
    origin.close();
    origin = OneOrigin.awaitingRestore(dir.resolve(heir));
    TableStory.done(origin.run("restore", "--from", backup, "--erasures", backup));
  }

  private void assertOnlyAnnWaitsForAProof() {
    send(put("ann"));
    send(put("bob"));
    assertThat(origin.rows()).singleElement().asString().contains("bob");
    assertThat(origin.run("set-aside", "--json").out()).contains("erasure_undated");
    prove(token());
    send(put("ann"));
    assertThat(origin.rows()).hasSize(2);
  }

  private void backUp() {
    TableStory.done(origin.run("backup", "--to", dir.resolve("backup")));
  }

  /** A backup of the list waits for that. */
  private void awaitFirstList() {
    TableStory.done(origin.run("backup", "--only-erasures", "--to", dir.resolve("first")));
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

  @ParameterizedTest(name = "log dropped: {0}")
  @ValueSource(booleans = {false, true})
  void aFailoverDoubtsOnlyTheErasuresThatAFeedHadNotPassed(boolean dropped) throws IOException {
    Duration retention = dropped ? Duration.ofSeconds(1) : Duration.ofHours(1);
    var standby = new OneOrigin(dir.resolve("standby"), retention);
    try (OneOrigin primary = origin) {
      TableStory.done(standby.run("follow", "--from", primary.url(), "--until-end"));
      erase("bob");
      TableStory.done(standby.run("follow", "--from", primary.url(), "--until-end"));
      followUntilItProves(standby);
      erase("ann");
      TableStory.done(standby.run("follow", "--from", primary.url(), "--until-end"));
    } finally {
      origin = standby;
    }
    assertThat(origin.run("sources", "retire", "tidemark.followed").code()).isZero();
    if (dropped) {
      awaitDroppedLog();
    }
    prove("null");
    assertOnlyAnnWaitsForAProof();
  }

  private void followUntilItProves(OneOrigin standby) {
    origin.awaitStrictRules();
    String primary = origin.url();
    Thread follower = Thread.startVirtualThread(() -> standby.run("follow", "--from", primary));
    try {
      standby.awaitStrictRules();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> {
            prove(token());
            return standby.call(Call.get("/v1/feeds")).at("/feeds/0/lag_ms").isNumber();
          });
    } finally {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> {
            follower.interrupt();
            return !follower.isAlive();
          });
    }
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

  @ParameterizedTest(name = "with a list from after it caught up: {0}")
  @ValueSource(booleans = {false, true})
  void aFollowerAsksAfterARestoreOfABackupThatHasTheErasure(boolean newer) throws IOException {
    String lines = "{" + put("cy") + "}\n";
    Path file = Files.writeString(dir.resolve("feed"), json(lines + "bad\n"));
    assertThat(origin.run("write", "--follow", file).err()).contains("line 2");
    erase("ann");
    if (newer) {
      backUp();
      for (var feed : origin.call(Call.get("/v1/feeds")).path("feeds")) {
        if (feed.path("name").asString().contains("@")) {
          String proof =
              json("{'feed': %s, 'token': %s, 'ends': {%s: -1}}")
                  .formatted(feed.path("name"), token(), feed.path("name"));
          origin.call(Call.post("/v1/feeds/proof").json(proof.getBytes(UTF_8)));
        }
      }
      restoreWithANewList();
    } else {
      backUpAndRestore("heir");
    }
    Files.writeString(file, json(lines + "{" + put("ann") + "}\n{" + put("bob") + "}\nbad\n"));
    assertThat(origin.run("write", "--follow", file).err()).contains("line 2", "--erased skip");
    assertThat(origin.run("write", "--follow", file, "--erased", "skip").err()).contains("line 4");
    assertThat(origin.rows()).hasSize(2).noneMatch(row -> row.contains("ann"));
  }

  @Test
  void aFeedThatLastProvedToAnotherLogOrReleaseBringsNoRowBack() {
    prove('"' + new Moment(Map.of(1L, 1L)).token() + '"');
    erase("ann");
    send(put("ann"));
    assertThat(origin.rows()).isEmpty();
  }
}
