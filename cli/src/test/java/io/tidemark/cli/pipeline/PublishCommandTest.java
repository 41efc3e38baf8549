package io.tidemark.cli.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.UploadBlock;
import io.tidemark.cli.OneOrigin;
import io.tidemark.cli.Outcome;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Response;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class PublishCommandTest {
  @TempDir static Path folder;

  private static OneOrigin origin;

  @BeforeAll
  static void start() throws IOException {
    origin = new OneOrigin(folder);
    assertThat(origin.run("publish", table(10, "first"), "--at", 0, "--wait").code()).isZero();
  }

  @AfterAll
  static void stop() {
    origin.close();
  }

  private static Path table(int rows, String value) throws IOException {
    Stream<String> lines = IntStream.range(0, rows).mapToObj(n -> "u" + n + "," + value);
    return Files.write(
        Files.createTempFile(folder, "t", ".csv"),
        Stream.concat(Stream.of("key,v"), lines).toList());
  }

  private static String versions() {
    return origin.run("versions", "--json").json().findValuesAsString("version").toString();
  }

  private static void assertNothingIsLeft() {
    await().untilAsserted(() -> assertThat(folder.resolve("origin/scratch")).isEmptyDirectory());
  }

  @Test
  void theSameIdPublishesOnce() throws IOException {
    Object[] command = {"publish", table(10, "again"), "--at", 0, "--id", "night-1", "--json"};
    JsonNode first = origin.run(command).json();
    String before = versions();
    assertThat(origin.run(command).json().get("version")).isEqualTo(first.get("version"));
    assertThat(versions()).isEqualTo(before);
  }

  @Test
  void forcePassesOnlyTheCheckThatItNamesAndNeverTheFormat() throws IOException {
    Path small = table(2, "small");
    String before = versions();
    assertThat(
            origin
                .run("publish", small, "--at", 0, "--force=seam", "--json")
                .json()
                .path("error")
                .asString())
        .isEqualTo("size_changed");
    assertThat(origin.run("publish", small, "--at", 0, "--force=size", "--dry-run").out())
        .contains("8 removed");
    assertThat(origin.run("publish", "--force", small, "--at", 0, "--dry-run").code()).isZero();
    assertThat(origin.run("publish", small, "--at", 0, "--force", "--expect-rows", 3).err())
        .contains("has 2 rows, not the 3");
    assertThat(origin.run("publish", small, table(1, "twice"), "--at", 0, "--force").err())
        .contains("duplicate key \"u0\"", small + " line 2");
    Outcome malformed = origin.run("publish", table(1, "\"open"), "--at", 0, "--force");
    assertThat(malformed.code()).isOne();
    assertThat(malformed.err()).contains("line 2: a quote is not closed");
    assertThat(versions()).isEqualTo(before);
    assertNothingIsLeft();
  }

  @Test
  void whenAnOriginDiesInTheMiddleTheNextOneTakesTheWholeTable() throws IOException {
    try (var dying = new HttpServer()) {
      dying.post("/v1/publish", Permission.PUBLISH, _ -> Response.json(Map.of("upload", "lost")));
      dying.start();
      Outcome outcome =
          origin.run(
              "publish",
              table(10, "moved"),
              "--at",
              0,
              "--wait",
              "--origin",
              dying.url() + "," + origin.url(),
              "--json");
      assertThat(outcome.err()).contains("starting again");
      assertThat(outcome.json().path("rows").asLong()).isEqualTo(origin.rows().size());
      assertThat(origin.rows()).hasSizeBetween(9, 10); // Another test deletes one.
      assertThat(origin.rows()).anyMatch(row -> row.contains("moved"));
      assertThat(outcome.json().path("version").asLong()).isGreaterThan(1);
    }
  }

  @Test
  void theLeaderTakesAPublishOnlyWhenNoOtherOriginDoes() throws IOException {
    try (var other = new HttpServer()) {
      var willing = new AtomicBoolean(true);
      other.post(
          "/v1/publish",
          Permission.PUBLISH,
          _ -> {
            if (!willing.get()) {
              throw ApiException.unavailable("catching up");
            }
            return Response.json(Map.of("earlier", 77));
          });
      other.start();
      String both = origin.url() + "," + other.url();
      Object[] command = {"publish", table(10, "v"), "--at", 0, "--origin", both, "--dry-run"};
      assertThat(origin.run(command).out()).contains("Version 77");
      willing.set(false);
      assertThat(origin.run(command).out()).contains("Dry run");
    }
  }

  @Test
  void wrongUsageExitsWithTwo() throws IOException {
    assertThat(origin.run("publish", table(10, "v")).code()).isEqualTo(2);
    assertThat(origin.run("publish", table(10, "v"), "--at", 0, "--force=format").code())
        .isEqualTo(2);
    assertThat(origin.run("log", "--after", 2, "--through", 1).code()).isEqualTo(2);
  }

  @Test
  void whatAPublisherThatHangsUpHasSentGoesWithTheNextPublishOfOtherFiles() throws IOException {
    String before = versions();
    var request = PublishRequest.builder(0, List.of("t line")).id("gone").build();
    String upload;
    try (Reply reply =
        origin
            .http()
            .open(Call.post("/v1/publish").query("confirms", true).json(Json.bytes(request)))) {
      String first = new BufferedReader(new InputStreamReader(reply.body(), UTF_8)).readLine();
      var block = new UploadBlock();
      block.add(0, 1, new byte[] {1, 'k'}, 2);
      upload = Json.mapper().readTree(first).path("upload").asString();
      origin
          .http()
          .call(
              Call.post("/v1/publish/" + upload + "/rows")
                  .body(Call.BINARY, block.pack().getFirst()));
      assertThat(folder.resolve("origin/scratch")).isNotEmptyDirectory();
    }
    Call prints =
        Call.get("/v1/publish/" + upload + "/prints").query("from", 0).retryFor(Duration.ZERO);
    await()
        .untilAsserted(() ->
            assertThatThrownBy(() -> origin.http().callAt(URI.create(origin.url()), prints))
                .hasMessageContaining("no such upload"));

    assertThat(origin.run("publish", table(10, "v"), "--at", 0, "--force", "--dry-run").code())
        .isZero();
    await().untilAsserted(() -> assertThat(folder.resolve("origin/scratch")).isEmptyDirectory());
    assertThat(versions()).isEqualTo(before);
  }

  @Test
  void aCutKeepsItsRowsThroughLaterVersionsAndARollbackKeepsLaterChanges() throws IOException {
    origin.run("publish", table(10, "old"), "--at", 0, "--wait");
    origin.write(
        "{\"writer\": \"w\", \"seq\": 1, \"changes\": [{\"op\": \"set_tags\", \"key\": \"u1\", \"tags\": {\"v\": \"cut\"}}]}");
    JsonNode cut = origin.run("cut", "--json").json();
    List<String> atCut = origin.rows();
    origin.write(
        "{\"writer\": \"w\", \"seq\": 2, \"changes\": [{\"op\": \"delete\", \"key\": \"u2\"}]}");
    origin.run("publish", table(10, "new"), "--at", cut.get("position"), "--wait");

    assertThat(origin.run("export", "--at", cut.get("position")).out().lines())
        .containsExactlyInAnyOrderElementsOf(atCut)
        .contains(
            "{\"key\":\"u1\",\"tags\":{\"v\":\"cut\"}}",
            "{\"key\":\"u2\",\"tags\":{\"v\":\"old\"}}");
    assertThat(origin.run("log", "--after", 1, "--positions").out())
        .matches(
            "\\{\"op\":\"delete\",\"key\":\"u2\",\"position\":2,\"time\":\\d{10},\"writer\":\"w\"}\n");
    assertThat(origin.run("rollback", "--wait").code()).isZero();
    assertThat(origin.rows())
        .containsExactlyInAnyOrderElementsOf(
            atCut.stream().filter(row -> !row.contains("u2")).toList());

    assertThat(origin.run("cut", "release", cut.get("position")).code()).isZero();
    assertThat(origin.run("export", "--at", cut.get("position")).err()).contains("take a new cut");
  }

  @Test
  void anExportIsCompressedAsItsNameSays() throws IOException {
    JsonNode position = origin.run("cut", "--json").json().get("position");
    Path file = folder.resolve("rows.jsonl.gz");
    assertThat(origin.run("export", "--at", position, "-o", file).code()).isZero();
    origin.run("cut", "release", position);
    try (var in = new GZIPInputStream(Files.newInputStream(file))) {
      assertThat(new String(in.readAllBytes(), UTF_8).lines()).hasSameSizeAs(origin.rows());
    }
  }

  @Test
  void aCopyDoesNotMarkACutAsRead() {
    JsonNode position = origin.run("cut", "--json").json().get("position");
    try (var http = new Origins(List.of(origin.url()), null)) {
      http.call(Call.get("/v1/export").query("at", position).query("copy", true));
    }
    assertThat(origin.run("cut", "list", "--json").json().findValuesAsString("read"))
        .containsOnly("false");
    origin.run("cut", "release", position);
  }
}
