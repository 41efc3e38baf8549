package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Call;
import io.tidemark.formats.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Deadlines through the commands and ports of a real origin. */
class ExpiryTest {
  private static final long FAR = 4_000_000_000L;
  @TempDir Path dir;
  private int writers;

  private static String json(String text) {
    return text.replace('\'', '"');
  }

  private static Outcome ok(Outcome outcome) {
    assertThat(outcome.code()).as(outcome.out() + outcome.err()).isZero();
    return outcome;
  }

  private OneOrigin start() throws IOException {
    return new OneOrigin(
        dir, json("{'key':'u','expires':{'auto':4000000000},'tags':{'auto':'','seen':'3'}}"));
  }

  private void write(OneOrigin origin, String change) {
    origin.write(json("{'writer':'w%d','seq':1,'changes':[{%s}]}".formatted(++writers, change)));
  }

  private static JsonNode read(OneOrigin origin, String key) {
    return origin.call(
        Call.post("/v1/read")
            .json(json("{'expires':true,'keys':['" + key + "']}").getBytes(UTF_8)));
  }

  private static List<JsonNode> log(OneOrigin origin) {
    return ok(origin.run("log", "--after", 0, "--positions"))
        .out()
        .lines()
        .map(Json.mapper()::readTree)
        .toList();
  }

  @Test
  void aWindowIsFixedAndItsDeadlineReachesTheLogAndABackup() throws IOException {
    try (OneOrigin origin = start();
        var restored = new OneOrigin(dir.resolve("restored"))) {
      write(origin, "'op':'increment','key':'u','name':'cap','by':1,'ttl':'24h'");
      write(origin, "'op':'increment','key':'u','name':'cap','by':1,'ttl':'30d'");
      write(origin, "'op':'increment','key':'u','name':'cap','by':1");
      JsonNode first = log(origin).getFirst();
      long deadline = first.at("/expires/cap").asLong();
      assertThat(deadline - first.get("time").asLong()).isBetween(86_400L, 86_401L);

      ok(origin.run("backup", "--to", dir.resolve("backup")));
      ok(restored.run("restore", "--from", dir.resolve("backup")));
      assertThat(restored.rows())
          .containsExactly(
              json(
                  "{'key':'u','tags':{'auto':'','cap':'3','seen':'3'},'expires':{'auto':%d,'cap':%d}}"
                      .formatted(FAR, deadline)));

      write(origin, "'op':'set_tags','key':'u','tags':{'cap':'0'}");
      assertThat(read(origin, "u").get("expires")).hasToString(json("[{'auto':4000000000}]"));
    }
  }

  private static void resend(OneOrigin origin, int offset, long made) {
    origin.write(
        json(
            """
            {'source':'s','after':%d,'through':%d,'changes':[
              {'op':'increment','key':'u','name':'cap','by':1,'ttl':'1h','offset':%2$d,'made':%d}]}
            """
                .formatted(offset - 1, offset, made)));
  }

  @Test
  void aJobThatDropsExpiredTagsLeavesResentIncrementsTheirWindows() throws IOException {
    try (OneOrigin origin = start();
        var restored = new OneOrigin(dir.resolve("restored"))) {
      ok(origin.run("backup", "--to", dir.resolve("backup")));
      ok(restored.run("restore", "--from", dir.resolve("backup")));
      long end = System.currentTimeMillis() / 1000 - 600;
      resend(restored, 0, end - 3600);

      Path build = dir.resolve("build");
      ok(restored.run("cut", "--stamp", build));
      Files.writeString(build.resolve("rows.jsonl"), json("{'key':'u','tags':{'seen':'4'}}"));
      ok(restored.run("publish", build, "--force=size", "--wait"));
      assertThat(read(restored, "u").get("rows")).hasToString(json("[{'seen':'4'}]"));

      resend(restored, 1, end - 1);
      resend(restored, 2, end);
      assertThat(read(restored, "u").get("rows")).hasToString(json("[{'cap':'1','seen':'4'}]"));
    }
  }

  @Test
  void aBuildsCounterThatExpiredWhileTheTimeWasHeldTakesNoLaterIncrement() throws IOException {
    try (OneOrigin origin = start();
        var restored = new OneOrigin(dir.resolve("restored"))) {
      ok(origin.run("backup", "--to", dir.resolve("backup")));
      ok(restored.run("restore", "--from", dir.resolve("backup")));
      Path build = dir.resolve("build");
      ok(restored.run("cut", "--stamp", build));
      long end = System.currentTimeMillis() / 1000 + 2;
      Files.writeString(
          build.resolve("rows.jsonl"),
          json("{'key':'u','tags':{'cap':'5'},'expires':{'cap':%d}}".formatted(end)));
      await().until(() -> System.currentTimeMillis() / 1000 > end);
      write(restored, "'op':'increment','key':'u','name':'cap','by':1,'ttl':'1h'");

      ok(restored.run("publish", build, "--force=size", "--wait"));
      assertThat(read(restored, "u").get("rows")).hasToString(json("[{'cap':'1'}]"));
    }
  }

  @Test
  void mistakesAreRefusedWithTheirCause() throws IOException {
    String set = "'op':'set_tags','key':'u','tags':{'a':''},";
    try (OneOrigin origin = start()) {
      Map.of(
              set + "'expires':{'a':1799000000000}",
              "not milliseconds",
              set + "'ttl':'-5s'",
              "negative",
              set + "'ttl':'0s'",
              "more than zero",
              set + "'ttl':60",
              "with its unit",
              set + "'expires':{'b':1799000000}",
              "not set here",
              set + "'expires':{'a':'soon'}",
              "Unix seconds",
              set + "'expires':{'a':1799000000},'ttl':'1h'",
              "not both",
              "'op':'delete','key':'u','ttl':'1h'",
              "take a ttl",
              "'op':'delete','key':'u','expires':1799000000",
              "take a deadline",
              "'op':'remove_tags','key':'u','names':['a'],'expires':{'a':1799000000}",
              "take a deadline")
          .forEach((change, cause) ->
              assertThatThrownBy(() -> write(origin, change)).hasMessageContaining(cause));
      assertThat(origin.head()).isZero();
    }
  }

  @Test
  void aStandbyKeepsEachWritesTimeAndCopiesTheSweeps() throws IOException {
    try (OneOrigin origin = start();
        var standby = new OneOrigin(dir.resolve("standby"))) {
      ok(standby.run("follow", "--from", origin.url(), "--until-end"));
      write(
          origin,
          "'op':'increment','key':'v','name':'cap','by':1,'ttl':'1s'},{'op':'increment','key':'v','name':'cap','by':1,'ttl':'1h'");
      await().atMost(Duration.ofMinutes(2)).until(() -> origin.head() > 2);
      assertThat(read(origin, "v").at("/rows/0").isNull()).isTrue();
      assertThat(origin.log()).hasSize(2);

      ok(standby.run("follow", "--from", origin.url(), "--until-end"));
      assertThat(log(standby).subList(0, 3)).isEqualTo(log(origin).subList(0, 3));
      assertThat(log(standby).get(2).get("op").asString()).isEqualTo("sweep");
      assertThat(standby.rows()).isEqualTo(origin.rows()).hasSize(1);
    }
  }

  @Test
  void aSweepIsNoChangeThatAStampByOffsetsMustHold() throws IOException {
    try (OneOrigin origin = start()) {
      origin.write(
          json(
              "{'source':'s','after':-1,'through':0,'changes':[{'op':'put','key':'v','tags':{'a':''},'ttl':'1s','offset':0}]}"));
      await().atMost(Duration.ofMinutes(2)).until(() -> origin.head() > 1);
      Path table =
          Files.writeString(dir.resolve("night.csv"), "key,auto,seen,until\nu,1,3,4000000000\n");
      Path offsets = Files.writeString(dir.resolve("offsets.json"), json("{'s':0}"));
      ok(
          origin.run(
              "publish",
              table,
              "--expires-column",
              "until",
              "--at-offsets",
              offsets,
              "--force=size",
              "--wait"));
      assertThat(origin.call(Call.get("/v1/cursors")).at("/cursors/sourceless").asBoolean())
          .isFalse();
      assertThat(read(origin, "u").get("expires"))
          .hasToString(json("[{'auto':4000000000,'seen':4000000000}]"));
    }
  }

  @Test
  void theLogGivesTheTimeOfAChangeWithADeadlineAndCanBeWrittenAgain() throws IOException {
    try (OneOrigin origin = start()) {
      write(origin, "'op':'increment','key':'u','name':'cap','by':1,'ttl':'24h'");
      String line = ok(origin.run("log", "--after", 0)).out();
      assertThat(Json.mapper().readTree(line).get("time"))
          .isEqualTo(log(origin).getFirst().required("time"));

      ok(origin.run("write", Files.writeString(dir.resolve("log.jsonl"), line), "--name", "again"));

      assertThat(read(origin, "u").at("/rows/0/cap").asString()).isEqualTo("2");
    }
  }

  private static boolean hasHadDeadlines(OneOrigin origin) {
    return origin.call(Call.get("/v1/cursors")).requiredAt("/cursors/has_deadlines").asBoolean();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableIsKnownToHaveHadADeadlineOnceNoneIsLeft(boolean inBuild) throws IOException {
    try (OneOrigin origin = inBuild ? start() : new OneOrigin(dir, json("{'key':'u','tags':{}}"));
        var restored = new OneOrigin(dir.resolve("restored"));
        var standby = new OneOrigin(dir.resolve("standby"))) {
      assertThat(hasHadDeadlines(origin)).isEqualTo(inBuild);
      if (!inBuild) {
        write(origin, "'op':'put','key':'u','tags':{'a':''},'ttl':'1h'");
      }
      write(origin, "'op':'put','key':'u','tags':{'a':''}");

      ok(origin.run("backup", "--to", dir.resolve("backup")));
      ok(restored.run("restore", "--from", dir.resolve("backup")));
      ok(standby.run("follow", "--from", origin.url(), "--until-end"));

      assertThat(List.of(restored, standby)).allMatch(ExpiryTest::hasHadDeadlines);
    }
    try (var restarted = new OneOrigin(dir)) {
      assertThat(hasHadDeadlines(restarted)).isTrue();
    }
  }
}
