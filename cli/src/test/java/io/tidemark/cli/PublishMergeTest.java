package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.core.Features;
import io.tidemark.simkit.Seed;
import io.tidemark.transfer.backup.StateExport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

class PublishMergeTest {
  private static final String TABLE =
      """
      {"key": "ann", "tags": {"score": "1", "seg": "", "cap": "2"}, "expires": {"seg": 4000000000, "score": 4000000000}}
      {"key": "bob", "tags": {"score": "2"}}
      {"key": "cy", "tags": {"score": "3", "city": "Oslo"}}
      """;

  @TempDir Path dir;
  private OneOrigin origin;
  private int cuts;

  @BeforeEach
  void start() throws IOException {
    origin = new OneOrigin(dir, TABLE);
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  private Path cut(String file, String text) throws IOException {
    Path folder = dir.resolve("cut-" + ++cuts);
    assertThat(origin.run("cut", "--stamp", folder).code()).isZero();
    Files.writeString(folder.resolve(file), text.replace('\'', '"'));
    return folder;
  }

  private void publish(Path folder, String... more) {
    var arguments = new ArrayList<Object>(List.of("publish", folder, "--wait", "--force=size"));
    arguments.addAll(List.of(more));
    Outcome outcome = origin.run(arguments.toArray());
    assertThat(outcome.code()).as(outcome.err()).isZero();
  }

  private List<String> rows() {
    return origin.rows().stream().map(row -> row.replace('"', '\'')).toList();
  }

  @Test
  void aLineSetsOnlyItsTagsAndLaterChangesStay() throws IOException {
    Path job =
        cut(
            "rows.jsonl",
            """
            {'key': 'ann', 'tags': {'score': 9, 'new': 'x'}, 'expires': {'new': 4000000001}}
            {'key': 'bob', 'tags': {'score': null}}
            {'key': 'cy', 'deleted': true}
            {'key': 'dee', 'tags': [{'name': 'score', 'value': 4}, {'name': 'old', 'value': null}]}
            {'key': 'nobody', 'tags': {'score': null}}
            """);
    origin.write(
        "{\"changes\": [{\"op\": \"increment\", \"key\": \"ann\", \"name\": \"cap\", \"by\": 1}], \"writer\": \"w\", \"seq\": 1}");
    publish(job, "--merge", "--id", "scores", "--expect-rows", "5");

    assertThat(rows())
        .containsExactlyInAnyOrder(
            "{'key':'ann','tags':{'cap':'3','new':'x','score':'9','seg':''},'expires':{'new':4000000001,'seg':4000000000}}",
            "{'key':'bob','tags':{}}",
            "{'key':'dee','tags':{'score':'4'}}");
    assertThat(origin.run("publish", job, "--merge", "--id", "scores").out()).contains("already");
  }

  private void awaitFeatures() {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> StateExport.features(origin.http()).contains(Features.RELEASE_5_1));
  }

  @Test
  void aRetryIsKnownByItsLinesOnceItsCutIsGone() throws IOException {
    awaitFeatures();
    String write =
        "{\"changes\": [{\"op\": \"delete\", \"key\": \"x\"}], \"writer\": \"w\", \"seq\": %d}";
    origin.write(write.formatted(1));
    Path job = cut("rows.jsonl", "{'key': 'ann', 'tags': {'score': 9}}");
    origin.write(write.formatted(2));
    publish(job, "--merge", "--id", "scores");
    assertThat(origin.run("cut", "release", "--stamp", job).code()).isZero();

    Outcome again = origin.run("publish", job, "--merge", "--id", "scores");
    assertThat(again.out()).as(again.err()).contains("Version 2 was already published");
    assertThat(origin.run("publish", job, "--merge", "--id", "scores", "--replace", "s").err())
        .contains("other rows");
    Files.writeString(job.resolve("rows.jsonl"), "{\"key\": \"ann\", \"tags\": {\"score\": 8}}");
    assertThat(origin.run("publish", job, "--merge", "--id", "scores").err())
        .contains("other rows");
  }

  private Path cutOfMany(String tags) throws IOException {
    return cut(
        "rows.jsonl",
        IntStream.range(0, 2_000)
            .mapToObj(n -> "{'key': 'u%d', 'tags': {%s}}\n".formatted(n, tags.replace("#", "" + n)))
            .collect(Collectors.joining()));
  }

  @Test
  void aNullIsNoRuinButAnEmptyReplacementIs() throws IOException {
    awaitFeatures();
    publish(cutOfMany("'age': 3, 'old-score': 1, 'seg:#': ''"), "--merge", "--force=table");
    Path job = cutOfMany("'score': #, 'old-score': null");

    assertThat(origin.run("publish", job, "--merge", "--replace", "seg:", "--force=size").err())
        .contains("\"seg:*\" would vanish")
        .doesNotContain("old-score", "whole row");
    publish(job, "--merge");
    assertThat(rows()).contains("{'key':'u7','tags':{'age':'3','score':'7','seg:7':''}}");
  }

  @Test
  void aLineReplacesItsRowsTagsUnderAPrefix() throws IOException {
    publish(
        cut(
            "rows.jsonl",
            """
            {'key': 'ann', 'tags': {'seg:1': '', 'seg:2': ''}}
            {'key': 'bob', 'tags': {'seg:1': ''}}
            {'key': 'cy', 'tags': {'seg:1': ''}}
            """),
        "--merge");
    Path job =
        cut(
            "rows.jsonl",
            "{'key': 'ann', 'tags': {'seg:2': '', 'seg:3': ''}}\n{'key': 'bob'}\n{'key': 'nobody'}");
    assertThat(origin.run("publish", job, "--replace", "seg:").code()).isEqualTo(2);
    assertThat(origin.run("publish", job, "--merge", "--replace", "").code()).isEqualTo(2);
    publish(job, "--merge", "--replace", "seg:");

    assertThat(rows())
        .containsExactlyInAnyOrder(
            "{'key':'ann','tags':{'cap':'2','score':'1','seg':'','seg:2':'','seg:3':''},'expires':{'score':4000000000,'seg':4000000000}}",
            "{'key':'bob','tags':{'score':'2'}}",
            "{'key':'cy','tags':{'city':'Oslo','score':'3','seg:1':''}}");
  }

  @Test
  void aNightlyBuildKeepsItAndAnEmptyCellIsARemoval() throws IOException {
    Path nightly = cut("rows.jsonl", TABLE.replace("Oslo", "Bergen"));
    publish(
        cut("rows.csv", "key,score,until\ncy,,\nbob,7,4000000002\n"),
        "--merge",
        "--expires-column",
        "until");
    publish(nightly);

    assertThat(rows())
        .contains(
            "{'key':'cy','tags':{'city':'Bergen'}}",
            "{'key':'bob','tags':{'score':'7'},'expires':{'score':4000000002}}");
  }

  @Test
  void mistakesAreNamedByTheJobsOwnLines() throws IOException {
    Path twice =
        cut("rows.jsonl", "{'key': 'ann', 'tags': {'a': 1}}\n{'key': 'ann', 'deleted': true}");
    assertThat(origin.run("publish", twice, "--merge").err())
        .contains("twice", "rows.jsonl line 2");
    assertThat(origin.run("publish", twice, "--merge", "--expect-rows", "3").err())
        .contains("2 rows");
    Path nulls = cut("rows.jsonl", "{'key': 'nobody', 'tags': {'a': null}}");
    assertThat(origin.run("publish", nulls, "--changed-only").err()).contains("a tag's value");
    Path offsets = Files.writeString(dir.resolve("offsets"), "{\"tags-0\": 1}");
    assertThat(
            origin
                .run(
                    "publish",
                    Files.copy(nulls.resolve("rows.jsonl"), dir.resolve("bare.jsonl")),
                    "--merge",
                    "--at-offsets",
                    offsets)
                .err())
        .contains("cut --stamp");
    publish(nulls, "--merge");
    assertThat(rows()).hasSize(3);
  }

  @Test
  void anyLinesGiveWhatSettingAndRemovingTheirTagsWould() throws IOException {
    var random = new Random(Seed.fresh());
    var json = new JsonMapper();
    var model = new TreeMap<String, Map<String, String>>();
    for (int round = 0; round < 3; round++) {
      var lines = new StringBuilder();
      for (int user = random.nextInt(3); user < 3000; user += 1 + random.nextInt(3)) {
        var tags = new TreeMap<String, String>();
        random
            .ints(random.nextInt(4), 0, 5)
            .forEach(tag ->
                tags.put("t" + tag, random.nextInt(3) == 0 ? null : "v" + random.nextLong()));
        String key = "u\"é" + user;
        tags.forEach((name, value) -> {
          if (value != null || model.containsKey(key)) {
            model.computeIfAbsent(key, _ -> new TreeMap<>()).compute(name, (_, _) -> value);
          }
        });
        lines.append(json.writeValueAsString(Map.of("key", key, "tags", tags))).append('\n');
      }
      publish(cut("rows.jsonl", lines.toString()), "--merge", "--force=table");
    }
    var found = new TreeMap<String, Object>();
    origin.rows().stream()
        .map(json::readTree)
        .forEach(row ->
            found.put(row.get("key").asString(), json.convertValue(row.get("tags"), Map.class)));
    assertThat(found.tailMap("u")).isEqualTo(model);
  }
}
