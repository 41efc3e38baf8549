package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.publish.RevertReport;
import io.tidemark.api.write.BookmarkedWrite;
import io.tidemark.api.write.Erased;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Change;
import io.tidemark.core.TableName;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** From a wrong tag to a mended table, as the runbook has it. */
class RevertTest extends TableStory {
  private void write(String writer, String line) throws IOException {
    run("write", lines(line), "--table", "spend", "--name", writer, "--again");
  }

  /** The second of the key's last change, once it has ended. */
  private long lastSecond() {
    JsonNode entries = run("history", "k", "--table", "spend", "--json").json().path("entries");
    long second = entries.get(entries.size() - 1).path("time").asLong();
    await().until(() -> System.currentTimeMillis() > 1000 * second + 1200);
    return second;
  }

  private String tags(Object... more) {
    return run(Stream.concat(Stream.of("get", "k", "--table", "spend", "--json"), Stream.of(more))
            .toArray())
        .json()
        .path("tags")
        .toString()
        .replace('"', '\'');
  }

  @Test
  void oneWriterIsUndoneInAFrozenTableThatTakesNoBuilds() throws IOException {
    create("spend");
    write("good", "{'op': 'increment', 'key': 'k', 'name': 'n', 'by': 1}");
    long before = lastSecond();
    write(
        "etl",
        "{'op': 'increment', 'key': 'k', 'name': 'n', 'by': 100}\n{'op': 'set_tags', 'key': 'k', 'tags': {'v': 'junk'}}\n{'op': 'put', 'key': 'junk', 'tags': {}}");
    write("good", "{'op': 'increment', 'key': 'k', 'name': 'n', 'by': 10}");
    run("table", "freeze", "spend", "--reason", "looking");

    assertThat(
            run("history", "k", "--table", "spend", "--tag", "v", "--since", before + 1)
                .out()
                .lines()
                .skip(1))
        .singleElement(STRING)
        .contains("etl", "set_tags", "v: \"spend\" -> \"junk\"");
    assertThat(tags("--at-time", before)).isEqualTo("{'n':'1','v':'spend'}");
    assertThat(
            run("revert", "--table", "spend", "--writer", "etl", "--since", "1h", "--dry-run")
                .out())
        .contains("3 changes of 'etl'", "2 rows differ", "Dry run");
    assertThat(tags()).isEqualTo("{'n':'111','v':'junk'}");

    run("revert", "--table", "spend", "--writer", "etl", "--since", "1h", "--wait");

    assertThat(tags()).isEqualTo("{'n':'11','v':'spend'}");
    assertThat(run("diff", 1, 2, "--table", "spend").out())
        .contains("0 rows added, 1 removed, 1 changed", "\"111\" -> \"11\"");
    assertThat(run("history", "k", "--table", "spend").out()).contains("revert, version 2");
    assertThat(run("revert", "--table", "spend", "--writer", "etl", "--since", "1h").out())
        .contains("0 rows differ");
    assertThat(run("cut", "list", "--table", "spend").out()).contains("No cuts");
    run("rollback", "--table", "spend", "--wait");
    assertThat(tags()).isEqualTo("{'n':'111','v':'junk'}");
  }

  @Test
  void writesWithNoNameAreRevertedAsTheyAreListedButCannotBeBlocked() throws IOException {
    create("spend");
    write("spend", List.of(Change.increment("k", "n", 5)));
    assertThat(run("writers").out()).contains("(no name)");

    assertThat(origin.run("writers", "block", "(no name)").err()).contains("table freeze");
    assertThat(
            run("revert", "--table", "spend", "--writer", "(no name)", "--since", "1h", "--dry-run")
                .out())
        .contains("1 rows differ");
  }

  @Test
  void theReportOfAnOriginOfTheReleaseBeforeIsPublished() {
    String report = "{\"changes\": 20, \"rows\": 20}";
    assertThat(Replies.as(RevertReport.class, Replies.tree(report.getBytes(UTF_8))).needsVersion())
        .isTrue();
  }

  @Test
  void aNameThatMatchesNoChangeFails() throws IOException {
    create("spend");
    write("etl", "{'op': 'delete', 'key': 'k'}");
    var revert = origin.run("revert", "--table", "spend", "--writer", "elt", "--since", "1h");
    assertThat(revert.code()).isOne();
    assertThat(revert.out()).contains("no change of 'elt'");
  }

  private void post(Call call) {
    try (var origins = new Origins(List.of(origin.url()), null)) {
      origins.table(new TableName("spend")).call(call);
    }
  }

  private void post(String path, String json) {
    post(Call.post(path).json(json.replace('\'', '"').getBytes(UTF_8)));
  }

  @Test
  void aFeedsNameCoversASourceThatWasRetired() {
    create("spend");
    post("/v1/feeds/proof", "{'feed': 'tags', 'ends': {'tags-0': -1, 'tags-1': -1}}");
    post(
        "/v1/changes",
        "{'source': 'tags-1', 'after': -1, 'through': 0, 'changes': [{'op': 'delete', 'key': 'k', 'offset': 0}]}");
    assertThat(run("writers", "block", "tags").err()).doesNotContain("no write is listed");
    run("sources", "retire", "tags-1", "--table", "spend");

    run("revert", "--table", "spend", "--writer", "tags", "--since", "1h", "--wait");
    assertThat(tags()).isEqualTo("{'v':'spend'}");
  }

  @Test
  void aFollowedFileIsRevertedByItsFeedsName() {
    create("spend");
    var line =
        new BookmarkedWrite(
            "follow/00001b09da4b",
            1,
            BookmarkedWrite.Follows.of(null),
            "place",
            1,
            Erased.ASK,
            List.of(Change.delete("k")));
    post(Call.post(BookmarkedWrite.PATH).body(Call.BINARY, line.toBytes()));

    run("revert", "--table", "spend", "--writer", "feed.jsonl@1b09da4b", "--since", "1h", "--wait");
    assertThat(tags()).isEqualTo("{'v':'spend'}");
  }

  @Test
  void aRevertThatLeavesARowPublishesTheOthersAndFails() throws IOException {
    create("spend");
    write("spend", List.of(Change.erase("gone")));
    String junk = "{'op': 'set_tags', 'key': '%s', 'tags': {'v': 'junk'}}";
    write("etl", junk.formatted("k") + "\n" + junk.formatted("gone"));

    var revert =
        origin.run("revert", "--table", "spend", "--writer", "etl", "--since", "1h", "--wait");

    assertThat(revert.code()).isOne();
    assertThat(revert.out()).startsWith("NOT MENDED").contains("gone", "Published version 2");
    assertThat(tags()).isEqualTo("{'v':'spend'}");
  }

  @Test
  void soDoesOneThatLeavesATagToABuild() throws IOException {
    run("publish", lines("{'key': 'k', 'tags': {'v': 'old'}}"), "--at", 0);
    run("write", lines("{'op': 'set_tags', 'key': 'k', 'tags': {'v': 'junk'}}"), "--name", "etl");
    run("cut", "--stamp", dir.resolve("job"));
    var built = lines("{'key': 'k', 'tags': {'v': 'JUNK'}}");
    run("publish", built, "--stamp", dir.resolve("job"), "--force", "--wait");

    var revert = origin.run("revert", "--writer", "etl", "--since", "1h", "--wait");

    assertThat(revert.code()).isOne();
    assertThat(revert.out())
        .startsWith("NOT MENDED")
        .contains("--over-builds", "Published version 3");
    run("revert", "--writer", "etl", "--since", "1h", "--over-builds", "--wait");
    assertThat(run("get", "k").out()).contains("old");
  }

  @Test
  void noReadOfThePastShowsWhatWasErasedSince() throws IOException {
    create("spend");
    long before = lastSecond();
    assertThat(run("export", "--table", "spend", "--at-time", before).out()).contains("spend");

    write("spend", List.of(Change.erase("k")));
    write("spend", List.of(Change.unerase("k")));

    assertThat(tags("--at-time", before)).isEqualTo("null");
    assertThat(run("export", "--table", "spend", "--at-time", before).out()).isEmpty();
    assertThat(run("history", "k", "--table", "spend").out())
        .contains("erase")
        .doesNotContain("spend");
    assertThat(origin.run("get", "k", "--table", "spend", "--at-time", "2h").err())
        .contains("the earliest is 20");
  }

  @Test
  void aRestoredTablesPastBeginsAtItsRestoreAndGoesByWhenChangesWereSaved() throws IOException {
    create("former");
    run("backup", "--table", "former", "--to", dir.resolve("backup"));
    run("restore", "--from", dir.resolve("backup"), "--as", "spend");
    assertThat(origin.run("revert", "--table", "spend", "--writer", "", "--since", "1h").err())
        .contains("the earliest is 20");
    assertThat(run("history", "k", "--table", "spend").out()).contains("build, version 1");
    long restored = lastSecond();

    write("etl", "{'op': 'set_tags', 'key': 'k', 'tags': {'v': 'junk'}}");

    assertThat(lastSecond()).isGreaterThan(restored);
    assertThat(tags("--at-time", restored)).isEqualTo("{'v':'former'}");
    run("revert", "--table", "spend", "--writer", "etl", "--since", restored + 1, "--wait");
    assertThat(tags()).isEqualTo("{'v':'former'}");
  }
}
