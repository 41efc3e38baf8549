package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.Writer;
import io.tidemark.client.http.Call;
import io.tidemark.core.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that is sent to a standby comes after all that its primary had saved before. */
class OvertakeTest {
  private static final String TABLE = "{\"key\":\"kept\",\"tags\":{\"n\":\"1\"}}";
  private static final String TAG =
      "\"op\": \"set_tags\", \"key\": \"u\", \"tags\": {\"a\": \"b\"}";
  private static final String ERASE = "\"op\": \"erase\", \"key\": \"u\"";

  @TempDir Path dir;
  OneOrigin primary;
  OneOrigin standby;
  final List<Thread> followers = new ArrayList<>();

  @BeforeEach
  void start() throws IOException {
    primary = new OneOrigin(dir, TABLE);
    standby = new OneOrigin(dir.resolve("standby"));
    copy(primary, standby);
  }

  @AfterEach
  void stop() throws InterruptedException {
    stopFollowers();
    standby.close();
    primary.close();
  }

  private static void copy(OneOrigin from, OneOrigin to) {
    Outcome outcome = to.run("follow", "--from", from.url(), "--until-end");
    assertThat(outcome.code()).as(outcome.err()).isZero();
  }

  private void follow(OneOrigin from, OneOrigin to) {
    followers.add(Thread.ofPlatform().start(() -> to.run("follow", "--from", from.url())));
  }

  private void stopFollowers() throws InterruptedException {
    for (Thread follower : followers) {
      follower.interrupt();
      follower.join();
    }
  }

  private static Call post(String json) {
    return Call.post("/v1/changes").json(json.getBytes(UTF_8)).retryFor(Duration.ofMinutes(1));
  }

  private static Call written(int seq, String change) {
    return post("{\"writer\": \"w\", \"seq\": %d, \"changes\": [{%s}]}".formatted(seq, change));
  }

  private static Call fed(int offset, String change) {
    return post(
        "{\"source\": \"t-0\", \"after\": %d, \"through\": %d, \"changes\": [{%s, \"offset\": %2$d}]}"
            .formatted(offset - 1, offset, change));
  }

  private static void assertHeldBack(OneOrigin origin, Call write) {
    assertThatThrownBy(() -> origin.call(write.retryFor(Duration.ZERO)))
        .hasMessageContaining("whose earlier writes must come first");
  }

  @Test
  void aWriterThatBeganAfterTheStandbysBackupIsToldToSendAllAgain() throws IOException {
    assertThat(standby.run("sources", "retire", "tidemark.followed").code()).isZero();
    Path backup = dir.resolve("backup");
    assertThat(standby.run("backup", "--to", backup).code()).isZero();
    standby.call(written(1, TAG));
    try (var restored = new OneOrigin(dir.resolve("restored"))) {
      assertThat(restored.run("restore", "--from", backup).code()).isZero();
      assertThat(refusal(restored, 2)).isEqualTo("skipped_number 1");
      restored.call(written(1, TAG));
      restored.call(written(2, TAG));
      assertThat(restored.head()).isEqualTo(2);
    }
  }

  @Test
  void andLearnsWhichOfItsWritesWereCopied() {
    primary.call(written(1, TAG));
    copy(primary, standby);
    primary.call(written(2, TAG));
    assertThat(standby.run("sources", "retire", "tidemark.followed").code()).isZero();
    assertThat(refusal(standby, 3)).isEqualTo("skipped_number 2");
  }

  private static String refusal(OneOrigin origin, int seq) {
    var refused =
        catchThrowableOfType(RefusedException.class, () -> origin.call(written(seq, TAG)));
    return refused.code() + " " + refused.field("next_seq", "");
  }

  @Test
  void aRunningWriterDoesNotTakeTheStandbyForARestore() throws IOException {
    try (var gate = new Gate()) {
      String address = gate.before(primary.url());
      gate.open();
      try (Writer writer =
          Writer.builder().origins(List.of(address)).timeout(Duration.ofSeconds(10)).connect()) {
        writer.write(Change.delete("a")).join();
        copy(primary, standby);
        assertThat(standby.run("sources", "retire", "tidemark.followed").code()).isZero();
        long head = standby.head();

        gate.leadTo(standby.url());
        primary.close();

        assertThatThrownBy(() -> writer.write(Change.delete("b")).join())
            .hasCauseInstanceOf(UnavailableException.class);
        assertThat(standby.head()).isEqualTo(head);
      }
    }
  }

  @Test
  void anOlderCopiedWriteDoesNotBringAnErasedRowBack() {
    primary.call(written(1, TAG));
    assertHeldBack(standby, fed(0, ERASE));
    follow(primary, standby);
    standby.call(fed(0, ERASE));
    primary.call(fed(0, ERASE));
    copy(primary, standby);
    assertThat(standby.rows()).containsExactly(TABLE);
  }

  @Test
  void anOlderCopiedErasureDoesNotWipeANewerWrite() {
    primary.call(fed(0, ERASE));
    assertHeldBack(standby, written(1, TAG));
    follow(primary, standby);
    standby.call(written(1, TAG));
    copy(primary, standby);
    assertThat(standby.rows()).hasSize(2);
  }

  @Test
  void aRunningFollowerIsNotOvertakenThoughThePrimarysConnectorIsDead() {
    declareDeadFeed();
    follow(primary, standby);
    for (int i = 0; i < 10; i++) {
      primary.call(written(i + 1, TAG));
      standby.call(fed(i, ERASE));
    }
    copy(primary, standby);
    assertThat(
            standby.log().stream().map(change -> change.path("op").asString()).toList().toString())
        .isEqualTo("[" + "set_tags, erase, ".repeat(9) + "set_tags, erase]");
  }

  @Test
  void aTakeoverEndsTheWait() {
    assertHeldBack(standby, written(1, TAG));
    assertThat(standby.run("sources", "retire", "tidemark.followed").code()).isZero();
    standby.call(written(1, TAG));
    assertThat(standby.rows()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"write", "record", "build"})
  void aTableThatWasUsedAfterItsTakeoverTakesNoMoreCopies(String use) throws IOException {
    primary.call(written(1, ERASE));
    assertThat(standby.run("sources", "retire", "tidemark.followed").code()).isZero();
    switch (use) {
      case "write" -> standby.call(written(1, TAG));
      case "record" -> standby.call(fed(0, TAG));
      default ->
          TableStory.done(standby.run("publish", dir.resolve("table.jsonl"), "--at", 0, "--wait"));
    }
    long head = standby.head();

    Outcome again =
        standby.run("follow", "--from", primary.url(), "--until-end", "--allow-doubled-lines");

    assertThat(again.code()).isOne();
    assertThat(again.err()).contains("of its own", "an empty cluster");
    assertThat(standby.head()).isEqualTo(head);
    try (var empty = new OneOrigin(dir.resolve("empty"))) {
      copy(standby, empty);
      assertThat(empty.rows()).containsExactlyInAnyOrderElementsOf(standby.rows());
    }
  }

  @Test
  void norFromAFollowerThatHadStartedBeforeItWasUsed() throws IOException {
    primary.call(written(1, ERASE));
    assertThat(standby.run("sources", "retire", "tidemark.followed").code()).isZero();
    try (var link = new HttpProxy(primary.url())) {
      link.before("/v1/log", () -> standby.call(fed(0, TAG)));
      assertThat(standby.run("follow", "--from", link.url(), "--until-end").err())
          .contains("of its own");
    }
    assertThat(standby.rows()).hasSize(2);
  }

  @Test
  void anUnusedTableFollowsAgainAndItsWritesWaitAgain() {
    assertThat(standby.run("sources", "retire", "tidemark.followed").code()).isZero();
    primary.call(written(1, TAG));
    copy(primary, standby);
    assertThat(standby.rows()).hasSize(2);
    assertHeldBack(standby, fed(0, ERASE));
    assertThat(standby.run("sources", "retire", "tidemark.followed").code()).isZero();
    standby.call(fed(0, ERASE));
  }

  @Test
  void aFollowerThatWasLeftRunningBringsNoTableAfterATakeover() throws IOException {
    Path table = dir.resolve("table.jsonl");
    try (var link = new HttpProxy(primary.url())) {
      TableStory.done(primary.run("publish", table, "--at", 0, "--wait"));
      link.before(
          "/v1/export",
          () -> {
            // It asks this before each copy. One of those would be refused before the table is.
            link.block("/v1/feeds").join();
            TableStory.done(standby.run("sources", "retire", "tidemark.followed"));
            TableStory.done(standby.run("publish", table, "--at", 0, "--id", "own", "--wait"));
          });
      assertThat(standby.run("follow", "--from", link.url(), "--reload", "--until-end").err())
          .contains("of its own");
    }
    assertThat(standby.call(Call.get("/v1/versions")).findValuesAsString("id"))
        .last()
        .isEqualTo("own");
  }

  @Test
  void checkNamesATableWhoseWritesWaitForAFollowerThatHasStopped() {
    assertThat(standby.run("sources", "retire", "tidemark.followed").code()).isZero();
    primary.call(written(1, TAG));
    copy(primary, standby);
    assertHeldBack(standby, fed(0, ERASE));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> standby.run("check").out().contains("takes no writes until `tidemark follow`"));
  }

  @Test
  void aStandbyOfAStandbyWaitsForBothFollowers() throws Exception {
    try (var third = new OneOrigin(dir.resolve("third"))) {
      copy(standby, third);
      follow(standby, third);
      primary.call(written(1, TAG));
      assertHeldBack(third, fed(0, ERASE));
      follow(primary, standby);
      third.call(fed(0, ERASE));
      stopFollowers();
      copy(standby, third);
      assertThat(third.log()).hasSize(2);
      assertThat(third.rows()).containsExactly(TABLE);
    }
  }

  /** As with a far primary, the follower's word comes only after the first try has been refused. */
  @Test
  void aRetryKeepsItsTurnThoughAnotherWriteInItsPlaceDoesNot() {
    assertHeldBack(standby, written(1, TAG));
    String token = standby.call(Call.post("/v1/feeds/token")).path("token").asString();
    standby.call(
        Call.post("/v1/copies/level").query("token", token).query("through", 0).query("lag_ms", 0));
    assertHeldBack(standby, written(1, ERASE));
    standby.call(written(1, TAG).retryFor(Duration.ZERO));
    assertThat(standby.rows()).hasSize(2);
  }

  private void declareDeadFeed() {
    String feed = "{\"feed\": \"t\", \"ends\": {\"t-0\": -1}}";
    primary.call(Call.post("/v1/feeds/proof").json(feed.getBytes(UTF_8)));
  }

  @Test
  void aStandbyOfAStandbyDoesNotWaitForTheFirstPrimarysFeeds() throws Exception {
    declareDeadFeed();
    try (var third = new OneOrigin(dir.resolve("third"))) {
      copy(standby, third);
      follow(primary, standby);
      follow(standby, third);
      primary.call(written(1, TAG));
      third.call(fed(0, ERASE));
      stopFollowers();
      assertThat(third.log()).hasSize(2);
      assertThat(third.rows()).containsExactly(TABLE);
    }
  }

  @Test
  void butTakesThemOverWithWhatThatOneHadSetAside() throws IOException {
    declareDeadFeed();
    primary.write(
        """
        {"source": "t-0", "after": -1, "through": 0, "changes": [],
         "unusable": [{"offset": 0, "error": "bad"}]}\
        """);
    copy(primary, standby);
    try (var third = new OneOrigin(dir.resolve("third"))) {
      copy(standby, third);
      assertThat(third.run("sources", "retire", "tidemark.followed").code()).isZero();
      assertThat(third.call(Call.get("/v1/feeds")).findValuesAsString("name")).containsExactly("t");
      assertThat(third.run("set-aside").out()).contains("set_aside_there");
    }
  }
}
