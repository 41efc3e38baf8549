package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.RefusedException;
import io.tidemark.client.Subscriber;
import io.tidemark.client.Writer;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Change;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Blocks, freezes and limits of size, through the commands and clients. */
class RestrictionsTest extends TableStory {
  private Outcome as(String writer, String table, String line) throws IOException {
    String change = "{'op': %s}".formatted(line);
    return origin.run("write", lines(change), "--table", table, "--name", writer, "--again");
  }

  private static void assertRefused(Outcome outcome, String why) {
    assertThat(outcome.code()).as(outcome.out()).isOne();
    assertThat(outcome.err()).contains(why);
  }

  /** Named writer etl's write of this number, whose answer or refusal's code is returned. */
  private String numbered(int seq, String op) {
    byte[] body =
        "{'writer': 'etl', 'seq': %d, 'changes': [{'op': '%s', 'key': 'k'}]}"
            .formatted(seq, op)
            .replace('\'', '"')
            .getBytes(UTF_8);
    try (var origins = new Origins(List.of(origin.url()), null)) {
      return "saved "
          + Replies.tree(origins.call(Call.post("/v1/changes").json(body))).path("last");
    } catch (RefusedException e) {
      return e.status() + " " + e.code();
    }
  }

  @Test
  void aBlockStopsOneWriterInEveryTableAndStillAnswersItsRetries() throws IOException {
    create("spend");
    run("publish", build("1"), "--at", 0, "--writer", "etl");
    assertThat(numbered(1, "delete")).isEqualTo("saved 1");

    run("writers", "block", "etl", "--reason", "junk");

    assertThat(numbered(1, "delete")).isEqualTo("saved 1");
    assertThat(numbered(2, "delete")).isEqualTo("403 writer_blocked");
    assertThat(numbered(2, "erase")).isEqualTo("403 writer_blocked");
    assertRefused(as("etl", "spend", "'delete', 'key': 'k'"), "etl is blocked (junk)");
    assertRefused(
        origin.run("publish", build("2"), "--at", 0, "--writer", "etl"), "etl is blocked");
    done(as("other", "default", "'delete', 'key': 'j'"));
    assertThat(origin.run("check").out())
        .contains("etl is blocked (junk), and that stops its erasures");
    assertThat(run("versions", "--json").json().at("/versions/0/publisher").asString())
        .isEqualTo("etl");
    assertThat(
            run("writers", "--table", "default", "--json")
                .json()
                .path("writers")
                .valueStream()
                .map(each ->
                    each.path("name").asString()
                        + " "
                        + each.path("changes")
                        + " "
                        + each.path("blocked")))
        .containsExactlyInAnyOrder("etl 1 true", "other 1 false");

    run("writers", "unblock", "etl");
    assertThat(numbered(2, "delete")).isEqualTo("saved 3");
  }

  @Test
  void aBlockOfAnyUploaderStopsABuildUntilItsCommit() throws IOException {
    try (var way = new Gate()) {
      way.open();
      String url = way.before(origin.url());
      way.interpose("/commit", () -> run("writers", "block", "west"));
      var parts = new ArrayList<CompletableFuture<Outcome>>();
      for (String name : List.of("east", "west")) {
        Path rows =
            Files.writeString(
                dir.resolve(name + ".jsonl"), "{\"key\": \"%s\", \"tags\": {}}\n".formatted(name));
        String[] words =
            "publish %s --part %d/2 --id night --at 0 --expect-rows 2 --writer %s"
                .formatted(rows, parts.size() + 1, name)
                .split(" ", -1);
        parts.add(
            CompletableFuture.supplyAsync(
                () -> Outcome.at(url, words), Thread::startVirtualThread));
      }
      parts.forEach(part -> assertRefused(part.join(), "west is blocked"));
    }
    assertThat(run("versions", "--json").json().path("versions")).isEmpty();
  }

  @Test
  void aFreezeLetsErasuresAndRollbacksThroughAndEndsByItself() throws IOException {
    run("publish", build("1"), "--at", 0);
    run("publish", build("2"), "--at", 0, "--wait");
    run("table", "freeze", "default", "--reason", "looking");

    assertThat(numbered(1, "delete")).isEqualTo("409 table_frozen");
    assertRefused(origin.run("publish", build("3"), "--at", 0), "builds are frozen (looking)");
    assertThat(origin.run("status").out()).contains("writes are frozen", "builds are frozen");
    run("rollback");
    try (var writer = Writer.builder().origins(List.of(origin.url())).connect()) {
      var puts = new ArrayList<CompletableFuture<?>>();
      var erasures = new ArrayList<CompletableFuture<?>>();
      for (int i = 0; i < 50; i++) {
        puts.add(writer.write(Change.put("p" + i, Map.of("v", "1"))));
        erasures.add(writer.write(Change.erase("e" + i)));
      }
      assertThat(erasures).allSatisfy(each -> assertThat(each).succeedsWithin(LIMIT));
      assertThat(puts)
          .allSatisfy(each ->
              assertThat(each)
                  .failsWithin(LIMIT)
                  .withThrowableThat()
                  .withMessageContaining("frozen"));
    }

    run("table", "freeze", "default", "--writes", "--until", "1s", "--reason", "briefly");
    await().atMost(LIMIT).until(() -> numbered(1, "delete").equals("saved 51"));
    assertThat(run("check", "--max-version-age", "1ms").out()).startsWith("OK");
  }

  private static List<Change> rows(int from, int to, int bytes) {
    return IntStream.range(from, to)
        .mapToObj(i -> Change.put("r" + i, Map.of("v", "x".repeat(bytes))))
        .toList();
  }

  @Test
  void aFullTableRefusesWhatGrowsItAndTakesTheRest() throws IOException {
    create("caps");
    write("caps", List.of(Change.increment("k", "n", 9)));
    write("caps", rows(0, 1000, 1000));
    run("table", "limit", "caps", "--max-size", "1MB");
    await().atMost(LIMIT).until(() -> origin.run("check").out().contains("of its limit of 1.0 MB"));

    assertThatThrownBy(() -> write("caps", rows(1000, 1001, 1)))
        .hasMessageContaining("limited to 1.0 MB");
    assertThatThrownBy(() -> write("caps", rows(0, 1, 1001))).hasMessageContaining("limited");
    assertThatThrownBy(() -> write("caps", List.of(Change.increment("k", "m", 1))))
        .hasMessageContaining("limited");
    write("caps", rows(0, 10, 1000));
    write("caps", List.of(Change.increment("k", "n", 2500), Change.erase("r999")));
    assertThat(run("versions", "--table", "caps", "--json").json().at("/versions/0/rows").asInt())
        .isBetween(1000, 1001);

    write("caps", rows(0, 900, 1));
    await().atMost(LIMIT).ignoreExceptions().until(() -> write("caps", rows(1000, 1100, 1000)) > 0);
    assertThatThrownBy(() -> write("caps", rows(2000, 3000, 1000))).hasMessageContaining("limited");
    run("table", "limit", "caps", "--max-size", "none");
    write("caps", rows(2000, 3000, 1000));
  }

  private long size() {
    return Json.mapper()
        .readTree(origin.run("status", "--json").out())
        .at("/tables/0/size_bytes")
        .asLong();
  }

  @Test
  void theSizeShowsRowsThatPackWorseThanThoseTheyReplace() throws IOException {
    String segments =
        IntStream.range(0, 100).mapToObj("'segment:%d': ''"::formatted).collect(joining(", "));
    String table =
        IntStream.range(0, 2000)
            .mapToObj(i -> "{'key': 'r%d', 'tags': {%s}}".formatted(i, segments))
            .collect(joining("\n"));
    run("publish", lines(table), "--at", 0);
    await().atMost(LIMIT).until(() -> size() > 0);
    assertThat(size()).isLessThan(1_000_000);

    write("default", rows(0, 2000, 1000));
    await().atMost(LIMIT).until(() -> size() > 2_000_000);
  }

  @Test
  void theLimitHoldsForABuildThatHasYetToGoLive() throws Exception {
    run("publish", build("1"), "--at", 0);
    run("table", "limit", "default", "--max-size", "1MB");
    try (Subscriber canary =
        Subscriber.builder().origins(origin.url()).directory(dir.resolve("host")).start()) {
      canary.awaitReady(LIMIT);
      run("publish", build("x".repeat(600_000)), "--at", 0, "--force", "--hold", "--wait");

      // Together they are a third of the limit.
      assertThatThrownBy(() ->
              IntStream.range(0, 25)
                  .forEach(i -> write("default", rows(10 * i, 10 * i + 10, 1000))))
          .hasMessageContaining("limited to 1.0 MB");
    }
  }

  @Test
  void aBuildMayShrinkATablePastItsLimitButNotGrowIt() throws IOException {
    run("publish", build("1234"), "--at", 0);
    run("table", "limit", "default", "--max-size", "1B");

    assertRefused(origin.run("publish", build("12345"), "--at", 0), "would grow it past that");
    run("publish", build("123"), "--at", 0);
  }

  @Test
  void theyAreRestoredWithTheirTable() throws IOException {
    create("spend");
    run("writers", "block", "etl", "--table", "spend");
    run("table", "freeze", "spend", "--reason", "looking");
    run("backup", "--table", "spend", "--to", dir.resolve("backup"));

    run("restore", "--from", dir.resolve("backup"), "--as", "again");

    assertThat(value(origin, "again")).isEqualTo("spend");
    assertRefused(as("etl", "again", "'erase', 'key': 'k'"), "etl is blocked");
    assertRefused(as("other", "again", "'delete', 'key': 'k'"), "frozen");
  }

  @Test
  void aRateOfZeroIsRefusedAndNamesWhatStopsWrites() {
    Outcome zero = origin.run("table", "limit", "default", "--max-rate", 0);

    assertThat(zero.code()).isEqualTo(2);
    assertThat(zero.err()).contains("table freeze", "writers block");
  }
}
