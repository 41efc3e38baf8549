package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.RefusedException;
import io.tidemark.client.Writer;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Change;
import io.tidemark.sidecar.SidecarNode;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class TableCommandsTest extends SharedTableStory {
  @Test
  void aBadOrUnknownNameIsRefusedAndNothingIsSaved() throws IOException {
    create("ids");
    Path erase = lines("{'op': 'erase', 'key': 'k'}");
    for (String bad : List.of("", "Ids", "../ids", "ids,")) {
      assertThat(origin.run("write", erase, "--table", bad).code()).isEqualTo(2);
      assertThat(origin.run("table", "create", bad).code()).isEqualTo(2);
    }
    assertThat(origin.run("write", erase, "--table", "isd").err()).contains("isd");
    assertThat(origin.run("write", erase, "--table", "ids,isd").err()).contains("isd");
    assertThat(origin.run("get", "k", "--table", "ids,default").code()).isEqualTo(2);
    assertThat(origin.run("table", "create", "ids").code()).isOne();
    assertThat(origin.run("table", "drop", "default", "--yes").code()).isOne();

    JsonNode list = run("table", "list", "--json").json();
    assertThat(list.findValuesAsString("name")).containsExactly("default", "ids");
    assertThat(list.findValuesAsString("position")).containsExactly("0", "1");
  }

  @Test
  void aDropAsksFirst() throws Exception {
    create("ids");
    for (String answer : List.of("", "y\n", "ids\n")) {
      assertThat(value(origin, "ids")).isEqualTo("ids");
      Process drop =
          Launcher.launch(
              List.of("table", "drop", "ids", "--origin", origin.url()), dir.resolve("said"));
      try (var in = drop.getOutputStream()) {
        in.write(answer.getBytes(UTF_8));
      }
      assertThat(drop.waitFor()).isEqualTo(answer.startsWith("ids") ? 0 : 1);
    }
    assertThat(run("table", "list").out()).doesNotContain("ids");
  }

  @Test
  void aLoadsNameCountsOnceInEachTable() throws IOException {
    long head = origin.head();
    create("a", "b");
    Path file = lines("{'op': 'increment', 'key': 'n', 'name': 'v', 'by': 1}");
    for (String table : List.of("a", "b")) {
      assertThat(run("write", file, "--name", "monday", "--table", table).out())
          .contains("position 2");
      assertThat(run("write", file, "--name", "monday", "--table", table).out())
          .contains("already");
    }
    assertThat(origin.head()).isEqualTo(head);
  }

  @Test
  void aStampOfOneTableIsRefusedByAnother() throws IOException {
    for (String table : List.of("a", "b")) {
      run("table", "create", table);
      run("publish", build(table), "--at", 0, "--table", table);
    }
    Path folder = dir.resolve("nightly");
    run("cut", "--table", "a", "--stamp", folder);
    Files.move(build("c"), folder.resolve("part.jsonl"));

    assertThat(origin.run("publish", folder, "--table", "b", "--force").code()).isOne();
    assertThat(value(origin, "b")).isEqualTo("b");
    run("publish", folder, "--table", "a", "--force");
  }

  @Test
  void oneErasureCoversSeveralTablesAndNoOtherChangeDoes() throws IOException {
    create("a", "b", "c");
    assertThat(origin.run("write", lines("{'op': 'delete', 'key': 'k'}"), "--all-tables").err())
        .contains("only erase");

    Path erase = lines("{'op': 'erase', 'key': 'k'}");
    JsonNode saved = run("write", erase, "--table", "a", "--table", "b", "--json").json();
    assertThat(saved.path("tables").propertyNames()).containsExactly("a", "b");
    assertThat(Stream.of("a", "b", "c").map(table -> value(origin, table)))
        .containsExactly(null, null, "c");

    run("write", erase, "--all-tables");
    assertThat(value(origin, "c")).isNull();
    assertThat(origin.head()).as("the unused default table").isOne();
    await().atMost(LIMIT).untilAsserted(() -> run("check"));
  }

  @Test
  void checkJudgesEveryTableButNotAnUnusedDefaultOrTheAgeOfOneWithNoBuilds() {
    create("spend");
    await().atMost(LIMIT).untilAsserted(() -> run("check", "--max-version-age", "1ms"));

    run("table", "create", "users");
    await()
        .atMost(LIMIT)
        .untilAsserted(() ->
            assertThat(origin.run("check").out())
                .startsWith("WARNING: in users: no table has been published"));
    assertThat(run("status").out())
        .containsPattern("spend +ok +1 ")
        .containsPattern("users +warning");
    run("check", "--table", "spend");
    run("check", "--table", "default");
    assertThat(new String(origin.http().call(Call.get("/metrics")), UTF_8))
        .contains(
            "tidemark_fleet_verdict 0",
            "tidemark_fleet_verdict{table=\"users\"} 1",
            "tidemark_head_position{table=\"spend\"} 1");

    run("table", "drop", "users", "--yes");
    await()
        .atMost(LIMIT)
        .until(
            () -> !new String(origin.http().call(Call.get("/metrics")), UTF_8).contains("users"));
  }

  @Test
  void aSidecarAnswersByTable() throws Exception {
    create("spend");
    try (SidecarNode node = sidecar("spend", "late");
        var http = new Origins(List.of(node.node().http()), null)) {
      String url = node.node().http();
      assertThat(run("get", "k", "--subscriber", url, "--table", "spend").out()).contains("spend");
      for (String query : List.of("", "?table=default", "?table=ids")) {
        assertThatThrownBy(() -> http.call(Call.get("/v1/dump" + query)))
            .isInstanceOfSatisfying(
                RefusedException.class,
                e -> assertThat(e.status() + e.code()).isEqualTo("421not_held"));
      }
      http.call(Call.get("/readyz?table=spend"));
      for (String path : List.of("/readyz", "/readyz?table=late", "/v1/dump?table=late")) {
        assertThatThrownBy(() -> http.call(Call.get(path).retryFor(Duration.ZERO)))
            .cause()
            .isInstanceOfSatisfying(
                RefusedException.class, e -> assertThat(e.code()).isEqualTo("not_ready"));
      }
      JsonNode status = Replies.tree(http.call(Call.get("/v1/status")));
      assertThat(status.at("/tables/spend/position").asLong()).isOne();
      assertThat(status.at("/tables/late/state").asString()).isEqualTo("loading");
      assertThat(new String(http.call(Call.get("/metrics")), UTF_8))
          .contains("tidemark_rows{table=\"spend\"} 1");
    }
  }

  @Test
  void aRunningWriterIsRefusedByANewTableOfItsName() {
    create("ids");
    try (var writer =
        Writer.builder()
            .origins(List.of(origin.url()))
            .table("ids")
            .timeout(Duration.ofSeconds(10))
            .connect()) {
      writer.write(Change.delete("k")).join();
      run("table", "drop", "ids", "--yes");
      create("ids");

      assertThatThrownBy(writer.write(Change.delete("k"))::join).hasMessageContaining("log");
    }
    assertThat(value(origin, "ids")).isEqualTo("ids");
  }

  @Test
  void adviceNamesTheTableWhereItsCommandTakesOne() {
    run("table", "create", "users");

    assertThat(origin.run("cut", "release", 5, "--table", "users", "--json").out())
        .contains("`tidemark cut list --table users`");
    assertThat(origin.run("export", "--at", 0, "--table", "users").err())
        .contains("`tidemark log --table users`");
    assertThat(origin.run("get", "k", "--table", "other").err()).contains("`tidemark table list`");
  }
}
