package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.http.Call;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Each story begins after the way back, with one write of the new cluster in the old one's table.
 */
class AfterTheWayBackTest {
  private static final String WITHOUT = "{\"key\":\"u\",\"tags\":{\"n\":\"0\"}}";
  private static final String WITH = "{\"key\":\"u\",\"tags\":{\"n\":\"1\"}}";

  @TempDir Path dir;
  private OneOrigin old;
  private String source;

  private static Outcome ok(Outcome outcome) {
    assertThat(outcome.code()).as(outcome.out() + outcome.err()).isZero();
    return outcome;
  }

  @BeforeEach
  void moveAndGoBack() throws IOException {
    old = new OneOrigin(dir, WITHOUT);
    Path backup = dir.resolve("backup");
    try (var next = new OneOrigin(dir.resolve("next"))) {
      ok(next.run("follow", "--from", old.url(), "--until-end"));
      ok(next.run("sources", "retire", "tidemark.followed"));
      next.write(
          """
          {"writer": "w", "seq": 1,
           "changes": [{"op": "increment", "key": "u", "name": "n", "by": 1}]}\
          """);
      export("early");
      Object[] back = {"follow", "--from", old.url(), "--send-erasures-back", "--json"};
      ok(next.run(back));
      source = ok(next.run(back)).json().path("source").asString("none");
      ok(next.run("backup", "--to", backup));
    }
    var offsets = new HashMap<String, Long>();
    Replies.tree(Files.readAllBytes(backup.resolve("backup.json")))
        .at("/cursors/sources")
        .forEach(each -> offsets.put(each.path("name").asString(), each.path("offset").asLong()));
    Long at = offsets.remove("tidemark.followed");
    Path stamp = Files.write(dir.resolve("offsets.json"), Json.bytes(offsets));
    ok(
        old.run(
            "publish",
            backup.resolve("rows.jsonl.zst"),
            "--at",
            at,
            "--at-offsets",
            stamp,
            "--wait"));
    assertThat(old.rows()).containsExactly(WITH);
  }

  @AfterEach
  void stop() {
    old.close();
  }

  private Path export(String name) {
    Path input = dir.resolve(name);
    ok(old.run("cut", "--stamp", input));
    ok(old.run("export", "--stamp", input, "--output", input.resolve("rows.jsonl")));
    return input;
  }

  private Outcome publish(String row, Map<String, Integer> offsets) throws IOException {
    Path stamp = Files.write(dir.resolve("offsets.json"), Json.bytes(offsets));
    Path file = Files.writeString(dir.resolve("night.jsonl"), row);
    return old.run("publish", file, "--at-offsets", stamp, "--wait");
  }

  @Test
  void aBuildByOffsetsMustSayThatItHoldsTheWrite() throws IOException {
    assertThat(publish(WITHOUT, Map.of("t-0", -1)).err()).contains("the offsets lack", source);
    assertThat(publish(WITHOUT, Map.of(source, -1)).err()).contains("--force=gap");
    assertThat(old.rows()).containsExactly(WITH);
    ok(publish(WITH, Map.of(source, 0)));
  }

  @Test
  void aBuildFromAnEarlierCutIsRefusedAndOneFromALaterCutIsTaken() {
    assertThat(old.run("publish", dir.resolve("early"), "--wait").err()).contains(source);
    ok(old.run("publish", export("late"), "--wait"));
    assertThat(old.rows()).containsExactly(WITH);
  }

  @Test
  void aRollbackDoesNotRemoveTheWriteUnasked() {
    assertThat(old.run("rollback", "--wait").err()).contains("another cluster", source);
    assertThat(old.rows()).containsExactly(WITH);
  }

  @Test
  void aRollbackBetweenTablesThatHoldTheWriteGoesOn() {
    ok(old.run("publish", export("late"), "--wait"));
    ok(old.run("rollback", "--wait"));
    assertThat(old.run("rollback", "--to", 1, "--wait").code()).isOne();
    assertThat(old.rows()).containsExactly(WITH);
  }

  @Test
  void theWriteIsGivenUpOnlyByForceAndARollbackBringsItBack() throws IOException {
    JsonNode sources = old.call(Call.get("/v1/sources"));
    assertThat(sources.findValuesAsString("retired")).containsExactly("true");

    Path stamp = Files.write(dir.resolve("offsets.json"), Json.bytes(Map.of(source, -1)));
    Path file = Files.writeString(dir.resolve("night.jsonl"), WITHOUT);
    ok(old.run("publish", file, "--at-offsets", stamp, "--force=gap,older", "--wait"));
    assertThat(old.rows()).containsExactly(WITHOUT);

    ok(old.run("rollback", "--to", 2, "--wait"));
    assertThat(old.rows()).containsExactly(WITH);
    assertThat(old.call(Call.get("/v1/set-aside")).path("records")).isEmpty();
  }
}
