package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.cli.local.Jvm;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Reply;
import io.tidemark.core.digest.Digest;
import io.tidemark.formats.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** A command has gone, and its origin has seen no connection close. */
class StoppedCommandsTest {
  @TempDir Path dir;
  private OneOrigin origin;

  @BeforeEach
  void start() throws IOException {
    origin = new OneOrigin(dir, "{\"key\": \"a\", \"tags\": {\"n\": \"1\"}}\n");
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  private int versions() {
    return origin.call(Call.get("/v1/versions")).path("versions").size();
  }

  private void assertVersionsStayAt(int count) {
    await().during(Duration.ofSeconds(1)).until(() -> versions() == count);
  }

  private String ticket() {
    return origin
        .call(Call.post("/v1/tickets").query("lifetime_ms", 600_000))
        .path("ticket")
        .asString();
  }

  private static JsonNode nextBesidesProgress(Iterator<JsonNode> events) {
    JsonNode event = events.next();
    while (event.has("step") && !event.has("confirm")) {
      event = events.next();
    }
    return event;
  }

  /** Publishes an empty table as far as its commit. */
  private Reply open(Boolean confirms) {
    var request =
        PublishRequest.builder(0, List.of("t line"))
            .id("empty")
            .force(Set.of(Guess.values()))
            .build();
    return origin
        .http()
        .open(Call.post("/v1/publish").query("confirms", confirms).json(Json.bytes(request)));
  }

  private static Iterator<JsonNode> events(Reply reply) {
    var lines = new BufferedReader(new InputStreamReader(reply.body(), UTF_8)).lines();
    return lines.map(Json.mapper()::readTree).iterator();
  }

  private String endUpload(Iterator<JsonNode> events) {
    String upload = "/v1/publish/" + events.next().path("upload").asString();
    origin.call(Call.post(upload + "/end").query("rows", 0).query("digest", Digest.ZERO));
    return upload;
  }

  @Test
  void aBuildIsCommittedOnlyOnAFreshWordUnderAnOpenTicket() throws IOException {
    try (Reply reply = open(true)) {
      Iterator<JsonNode> events = events(reply);
      Call word = Call.post(endUpload(events) + "/commit");
      assertThat(nextBesidesProgress(events).path("confirm").asInt(0)).isOne();
      assertVersionsStayAt(1);

      String ended = ticket();
      origin.call(Call.of("DELETE", "/v1/tickets/" + ended));
      origin.call(word.query("ticket", ended));
      assertThat(nextBesidesProgress(events).path("confirm").asInt(0)).isEqualTo(2);
      assertThat(versions()).isOne();

      assertThat(origin.run("rollback", "--to", 1).code()).isZero();
      origin.call(word.query("ticket", ticket()));
      assertThat(nextBesidesProgress(events).path("confirm").asInt(0))
          .as("built again, as the rollback took its number")
          .isEqualTo(3);
      assertThat(versions()).isEqualTo(2);

      origin.call(word.query("ticket", ticket()));
      assertThat(nextBesidesProgress(events).at("/result/version").asInt(0)).isEqualTo(3);
    }
  }

  @Test
  void aCommandThatCannotConfirmItsCommitIsRefusedAtOnce() {
    assertThatThrownBy(() -> open(null).close()).hasMessageContaining("upgrade the command");
    assertThat(versions()).isOne();
  }

  @Test
  void publishGivesItsWordAndThenEndsItsTicket() throws IOException {
    try (var way = new Gate()) {
      var seen = new ArrayList<Integer>();
      way.interpose("POST /v1/tickets", () -> seen.add(versions()));
      way.interpose("DELETE /v1/tickets", () -> seen.add(versions()));
      way.open();
      String table = dir.resolve("table.jsonl").toString();
      Outcome outcome = Outcome.at(way.before(origin.url()), "publish", table, "--at", "0");
      assertThat(outcome.code()).as(outcome.err()).isZero();
      assertThat(seen).containsExactly(1, 2);
    }
  }

  @Test
  void aWordThatStalledForSecondsCountsOnlyIfTheCommandGivesItAgain() throws IOException {
    try (var way = new Gate()) {
      var seen = new ArrayList<Integer>();
      way.interpose(
          "/commit",
          () -> {
            await().pollDelay(Duration.ofSeconds(5)).until(() -> true);
            way.interpose("POST /v1/tickets", () -> seen.add(versions()));
          });
      way.open();
      String table = dir.resolve("table.jsonl").toString();
      Outcome outcome = Outcome.at(way.before(origin.url()), "publish", table, "--at", "0");
      assertThat(outcome.code()).as(outcome.err()).isZero();
      assertThat(seen).as("versions when it was asked again").containsExactly(1);
    }
  }

  @Test
  void aWordThatIsOnItsWayWhileTheVersionsAreListedPublishesNothing() throws IOException {
    try (var way = new Gate()) {
      var seen = new ArrayList<Integer>();
      way.interpose(
          "/commit",
          () -> {
            seen.add(versions());
            way.interpose("POST /v1/tickets", () -> seen.add(versions()));
          });
      way.open();
      String table = dir.resolve("table.jsonl").toString();
      Outcome outcome = Outcome.at(way.before(origin.url()), "publish", table, "--at", "0");
      assertThat(outcome.code()).as(outcome.err()).isZero();
      assertThat(seen).as("as it was sent, and when it was asked again").containsExactly(1, 1);
    }
  }

  @Test
  void aListThatCannotWaitForACommitSaysSo() {
    Call open = Call.post("/v1/tickets").query("lifetime_ms", 600_000).query("for_commit", true);
    String ticket = origin.call(open).path("ticket").asString();
    Call list = Call.get("/v1/versions").patience(Duration.ofMinutes(1));
    assertThat(origin.call(list).path("committing").asBoolean()).isTrue();

    origin.call(Call.of("DELETE", "/v1/tickets/" + ticket));
    ticket();
    assertThat(origin.call(list).path("committing").asBoolean()).isFalse();
  }

  @Test
  @ExpectedToFail("the command's last word may be on its way when it dies")
  void aCommandThatIsCutOffJustAfterItsWordPublishesNothing() throws IOException {
    try (Reply reply = open(true)) {
      Iterator<JsonNode> events = events(reply);
      Call word = Call.post(endUpload(events) + "/commit");
      assertThat(nextBesidesProgress(events).has("confirm")).isTrue();
      // The command is killed here, with this request sent and its ticket open.
      origin.call(word.query("ticket", ticket()));
      nextBesidesProgress(events);
      assertThat(versions()).isOne();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/rollback, rollback --to 1",
    "/v1/rollout/pause, rollout pause",
    "/v1/rollout/resume, rollout resume",
    "/v1/forget, forget --silent-for 1h",
    "/v1/adopt, adopt --give-up",
    "/v1/sources/retire, sources retire s",
    "/v1/set-aside/replay, set-aside replay 1",
    "/v1/tables/other, table create other",
    "/v1/tables/t/limits, table limit t --max-rate 5",
    "/v1/origins/remove, origins remove absent"
  })
  void noCopyOfARequestActsOnceItsCommandHasEnded(String path, String command) throws IOException {
    assertThat(origin.run("table", "create", "t").code()).isZero();
    assertThat(origin.run("cut").code()).isZero();
    assertThat(origin.run("publish", dir.resolve("table.jsonl"), "--at", 0, "--hold").code())
        .isZero();
    origin.write(
        """
        {"source": "s", "after": -1, "through": 0, "changes": [], "unusable":
         [{"offset": 0, "error": "bad", "value": "{\\"op\\": \\"delete\\", \\"key\\": \\"a\\"}"}]}
        """);
    try (var proxy = new HttpProxy(origin.url())) {
      Outcome outcome = Outcome.at(proxy.url(), command.split(" "));
      assertThat(proxy.last(path)).as(outcome.err()).isNotNull();
      assertThatThrownBy(() -> origin.call(proxy.lastWithBody(path)))
          .isInstanceOfSatisfying(
              RefusedException.class, e -> assertThat(e.code()).isEqualTo("ticket_ended"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/cuts/0, cut, cut release 0, cut list",
    "/v1/tables/t, table create t, table drop t --yes, table list"
  })
  void norDoesItEndWhatWasMadeAgain(String path, String make, String end, String list)
      throws IOException {
    try (var proxy = new HttpProxy(origin.url())) {
      assertThat(Outcome.at(origin.url(), make.split(" ")).code()).isZero();
      assertThat(Outcome.at(proxy.url(), end.split(" ")).code()).isZero();
      assertThat(Outcome.at(origin.url(), make.split(" ")).code()).isZero();
      String listed = Outcome.at(origin.url(), list.split(" ")).out();

      Throwable refusal = catchThrowable(() -> origin.call(proxy.last(path)));

      assertThat(Outcome.at(origin.url(), list.split(" ")).out())
          .as("after %s", refusal)
          .hasLineCount((int) listed.lines().count());
    }
  }

  private HttpResponse<String> send(String method, String url) throws Exception {
    try (var http = HttpClient.newHttpClient()) {
      var body =
          HttpRequest.BodyPublishers.ofString(
              url.contains("dismiss") ? "{\"ids\": [1]}" : "{\"changes\": []}");
      return http.send(
          HttpRequest.newBuilder(URI.create(url))
              .header("Content-Type", "application/json")
              .method(method, body)
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  /** Sends an order as a user of curl does, and returns its last answer. */
  private HttpResponse<String> follow(String method, HttpResponse<String> refusal)
      throws Exception {
    assertThat(refusal.statusCode()).as(refusal.body()).isEqualTo(428);
    String url = Json.mapper().readTree(refusal.body()).path("url").asString();
    return await().until(() -> send(method, url), answer -> answer.statusCode() != 202);
  }

  private List<String> state() {
    return Stream.of("versions", "cuts", "set-aside", "sources", "tables", "rollout")
        .map(part -> origin.call(Call.get("/v1/" + part)))
        .flatMap(answer ->
            Stream.of("state", "name", "id", "retired")
                .map(field -> answer.findValues(field).toString()))
        .toList();
  }

  @ParameterizedTest
  @CsvSource({
    "POST, /v1/rollback?to=1",
    "POST, /v1/rollout/resume",
    "POST, /v1/adopt?give_up=true",
    "POST, /v1/sources/retire?name=s",
    "POST, /v1/set-aside/replay?id=1",
    "POST, /v1/set-aside/dismiss",
    "DELETE, /v1/cuts/0",
    "DELETE, /v1/cuts/0?table=t",
    "DELETE, /v1/tables/t"
  })
  void aHarmfulOrderWithNoTicketActsOnlyIfItsCallerFollowsTheAnswer(String method, String path)
      throws Exception {
    assertThat(origin.run("table", "create", "t").code()).isZero();
    assertThat(origin.run("cut").code()).isZero();
    assertThat(origin.run("cut", "--table", "t").code()).isZero();
    if (path.contains("resume")) {
      assertThat(origin.run("publish", dir.resolve("table.jsonl"), "--at", 0, "--hold").code())
          .isZero();
    }
    origin.write(
        """
        {"source": "s", "after": -1, "through": 0, "changes": [], "unusable": [{"offset": 0, "error": "bad"}]}
        """);
    List<String> before = state();

    HttpResponse<String> refusal = send(method, origin.url() + path);

    assertThat(state()).isEqualTo(before);
    HttpResponse<String> answer = follow(method, refusal);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
  }

  @Test
  void aLateCopyOfAnOfferedDropSparesANewTableOfThatName() throws Exception {
    assertThat(origin.run("table", "create", "t").code()).isZero();
    HttpResponse<String> offer = send("DELETE", origin.url() + "/v1/tables/t?lifetime_ms=600000");
    assertThat(follow("DELETE", offer).statusCode()).isEqualTo(200);
    assertThat(origin.call(Call.get("/v1/tables")).findValuesAsString("name")).doesNotContain("t");
    assertThat(origin.run("table", "create", "t").code()).isZero();

    follow("DELETE", offer);

    assertThat(origin.call(Call.get("/v1/tables")).findValuesAsString("name")).contains("t");
  }

  @Test
  void aCutIsTakenAndReleasedByNameWithNoTicket() {
    String name = origin.call(Call.post("/v1/cuts")).path("name").asString();
    origin.call(Call.of("DELETE", "/v1/cuts/" + name));
    assertThat(origin.call(Call.get("/v1/cuts")).path("cuts")).isEmpty();
  }

  @Test
  void aRollbackThatIsBegunAgainWithItsIdIsMadeOnce() throws Exception {
    String url = origin.url() + "/v1/rollback?to=1&id=";
    String first = follow("POST", send("POST", url + "a")).body();
    assertThat(follow("POST", send("POST", url + "a")).body()).isEqualTo(first);
    assertThat(versions()).isEqualTo(2);
    follow("POST", send("POST", url + "b"));
    assertThat(versions()).isEqualTo(3);
  }

  @Test
  void aRollbackWhoseTicketIsStillOpenWaitsForItsCallerToAskAgain() {
    Call rollback = Call.post("/v1/rollback").query("to", 1).query("ticket", ticket());
    assertThat(origin.call(rollback).has("building")).isTrue();
    assertVersionsStayAt(1);
    await().until(() -> origin.call(rollback).has("version"));
    assertThat(versions()).isEqualTo(2);
  }

  @Test
  void aCommandThatIsToldToStopEndsItsTicket() throws Exception {
    try (var proxy = new HttpProxy(origin.url())) {
      var asked = new CompletableFuture<Boolean>();
      var gone = new CompletableFuture<Boolean>();
      proxy.edit(
          "/v1/rollback",
          answer -> {
            asked.complete(true);
            gone.join();
            return answer;
          });
      var command = new ArrayList<>(Jvm.command(List.of("brief"), List.of(), Main.class));
      command.addAll(List.of("rollback", "--to", "1", "--origin", proxy.url()));
      Process process = new ProcessBuilder(command).start();
      try {
        await().atMost(Duration.ofMinutes(1)).until(asked::isDone);
        process.destroy();
        await().atMost(Duration.ofMinutes(1)).until(() -> !process.isAlive());
      } finally {
        process.destroyForcibly();
        gone.complete(true);
      }
      assertThatThrownBy(() -> origin.call(proxy.last("/v1/rollback")))
          .isInstanceOfSatisfying(
              RefusedException.class, e -> assertThat(e.code()).isEqualTo("ticket_ended"));
      assertThat(versions()).isOne();
    }
  }
}
