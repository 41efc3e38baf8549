package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.http.Call;
import io.tidemark.core.Catalog;
import io.tidemark.core.version.VersionChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Builds that change a few rows of a table, as a job publishes them. */
class SmallBuildsTest {
  private static final int ROWS = 3_000;

  @TempDir Path dir;
  private OneOrigin origin;
  private int files;

  private static Outcome ok(Outcome outcome) {
    assertThat(outcome.code()).as(outcome.out() + outcome.err()).isZero();
    return outcome;
  }

  private static String row(int key, Object value) {
    String noise =
        new SplittableRandom(key)
            .longs(10)
            .mapToObj(Long::toHexString)
            .collect(Collectors.joining());
    return "{\"key\":\"u%d\",\"tags\":{\"n\":\"%s\",\"z\":\"%s\"}}".formatted(key, value, noise);
  }

  private static List<String> table() {
    return new ArrayList<>(IntStream.range(0, ROWS).mapToObj(key -> row(key, 0)).toList());
  }

  @BeforeEach
  void start() throws IOException {
    origin = new OneOrigin(dir, String.join("\n", table()));
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  private Path cut() {
    Path stamp = dir.resolve("cut-" + ++files);
    ok(origin.run("cut", "--stamp", stamp));
    return stamp;
  }

  private void increment(int key) {
    origin.write(
        "{\"writer\": \"w%d\", \"seq\": 1, \"changes\": [{\"op\": \"increment\", \"key\": \"u%d\", \"name\": \"n\", \"by\": 1}]}"
            .formatted(++files, key));
  }

  private Outcome publish(Path stamp, List<String> lines, Object... flags) throws IOException {
    Path file = Files.write(dir.resolve("night.jsonl"), lines);
    return origin.run(
        Stream.concat(Stream.of("publish", file, "--stamp", stamp, "--wait"), Stream.of(flags))
            .toArray());
  }

  private Outcome change(Path stamp, String... lines) throws IOException {
    return publish(stamp, List.of(lines), "--changed-only");
  }

  private static String deletion(int key) {
    return "{\"key\": \"u%d\", \"deleted\": true}".formatted(key);
  }

  private VersionChain chain() {
    Catalog catalog = Catalog.fromBytes(origin.http().call(Call.get("/v1/catalog")));
    return catalog.versions().getLast().chain();
  }

  @Test
  void changedRowsAloneTakeTheChangesSinceTheirCutAndLeaveTheRest() throws IOException {
    increment(1);
    Path stamp = cut();
    IntStream.of(1, 3).forEach(this::increment);
    ok(change(stamp, row(1, 100), deletion(2), deletion(-1), row(ROWS, 7)));

    List<String> expected = table();
    expected.set(1, row(1, 101));
    expected.set(2, row(ROWS, 7));
    expected.set(3, row(3, 1));
    assertThat(new TreeSet<>(origin.rows())).isEqualTo(new TreeSet<>(expected));
    assertThat(chain().deltas()).singleElement().matches(delta -> delta.bytes() < 500);

    ok(origin.run("rollback", "--wait"));
    assertThat(origin.rows()).hasSize(ROWS).contains(row(1, 2), row(2, 0), row(3, 1));
    assertThat(chain().snapshot().position()).isZero();
  }

  @Test
  void theyAreRefusedOnceAnotherVersionHasComeButARetryFindsItsOwn() throws IOException {
    Path stamp = cut();
    ok(publish(stamp, List.of(deletion(1)), "--changed-only", "--id", "a"));
    assertThat(ok(publish(stamp, List.of(deletion(1)), "--changed-only", "--id", "a")).out())
        .contains("already");
    assertThat(publish(stamp, List.of("{\"key\": \"u1\"}"), "--changed-only", "--id", "a").err())
        .contains("other rows");
    assertThat(change(stamp, row(2, 5)).err()).contains("before version 2 was live");
  }

  @Test
  void theyPassTheChecksOfAWholeTable() throws IOException {
    Path stamp = cut();
    increment(1);
    assertThat(change(stamp, row(2, 5), deletion(2)).err())
        .contains("duplicate key", "line 1", "line 2");
    assertThat(change(stamp, row(1, "1.5")).err()).contains("not a whole number");
    assertThat(
            change(
                    stamp,
                    IntStream.range(0, ROWS / 2)
                        .mapToObj(SmallBuildsTest::deletion)
                        .toArray(String[]::new))
                .err())
        .contains("size check");
    assertThat(publish(stamp, List.of(row(2, 5)), "--changed-only", "--expect-rows", 2).err())
        .contains("not the 2 expected");
    assertThat(chain().deltas()).isEmpty();
  }

  @Test
  void theSeamAuditSeesChangedRowsThatWereReadAfterTheirStamp() throws IOException {
    Path stale = cut();
    IntStream.range(0, 200).forEach(this::increment);
    ok(origin.run("export", "--stamp", cut()));
    assertThat(
            change(
                    stale,
                    IntStream.range(0, 200)
                        .mapToObj(key -> row(key, 1).replace("\"z\"", "\"y\""))
                        .toArray(String[]::new))
                .err())
        .contains("200", "--force=");
  }

  @Test
  void aDeletionIsNeverTakenForARow() throws IOException {
    Path stamp = cut();
    assertThat(publish(stamp, List.of(deletion(1))).err())
        .contains("unexpected field \"deleted\"", "--changed-only");
    assertThat(change(stamp, "{\"key\": \"u1\", \"deleted\": \"yes\"}").err())
        .contains("true or false");
    assertThat(change(stamp, "{\"key\": \"u1\", \"deleted\": true, \"tags\": {\"a\": 1}}").err())
        .contains("has no tags");
    Path csv = Files.writeString(dir.resolve("night.csv"), "key,deleted\nu1,true\n");
    assertThat(origin.run("publish", csv, "--stamp", stamp, "--changed-only").err())
        .contains("deletes no row");
  }

  @Test
  void wholeFilesSendOnlyTheirChangedLinesAndARetryKnowsThem() throws IOException {
    Path stamp = cut();
    var lines = new ArrayList<>(ok(origin.run("export", "--stamp", stamp)).out().lines().toList());
    lines.set(lines.indexOf(row(5, 0)), row(5, 9));
    lines.remove(row(6, 0));
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .until(() ->
            ok(publish(stamp, lines, "--dry-run", "--json")).json().path("uploaded_bytes").asLong()
                < 25 * ROWS);

    var twice = new ArrayList<>(lines);
    twice.add(row(7, 1));
    assertThat(publish(stamp, twice).err()).contains("duplicate key \"u7\"", "line " + ROWS);
    twice.set(ROWS - 1, row(7, 0));
    assertThat(publish(stamp, twice).err()).contains("duplicate key \"u7\"", "line " + ROWS);

    assertThat(ok(publish(stamp, lines, "--id", "a")).out())
        .contains("0 rows added, 1 removed, 1 changed");
    assertThat(new TreeSet<>(origin.rows())).isEqualTo(new TreeSet<>(lines));
    assertThat(ok(publish(stamp, lines, "--id", "a")).out()).contains("already");

    ok(origin.run("cut", "release", "--stamp", stamp));
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(dir.resolve("origin/scratch")).isEmptyDirectory());
  }

  @Test
  void theCommandParsesOnlyTheLinesThatDifferFromTheExport() throws IOException {
    Path stamp = cut();
    var lines = new ArrayList<>(ok(origin.run("export", "--stamp", stamp)).out().lines().toList());
    lines.set(lines.indexOf(row(5, 0)), row(5, 9));
    lines.set(lines.indexOf(row(6, 0)), row(6, 0).replace(",", ", "));

    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() ->
            assertThat(ok(publish(stamp, lines, "--dry-run")).err())
                .contains("2,998 lines were as in the cut's export, and needed no parsing"));
  }

  private void feed(String source, int offset, int key) {
    origin.write(
        "{\"source\": \"%s\", \"after\": %d, \"through\": %d, \"changes\": [{\"op\": \"increment\", \"key\": \"u%d\", \"name\": \"n\", \"by\": 1, \"offset\": %d}]}"
            .formatted(source, offset - 1, offset, key, offset));
  }

  @Test
  void aBuildByOffsetsThatLagUnevenlyIsADeltaTooAndItsBackupRestores() throws IOException {
    feed("slow", 0, 1);
    feed("fast", 0, 2);
    feed("fast", 1, 1);
    List<String> lines = table();
    lines.set(1, row(1, 1));
    lines.set(2, row(2, 1));
    lines.set(3, row(3, 9));
    Path offsets = Files.writeString(dir.resolve("offsets.json"), "{\"slow\": -1, \"fast\": 1}");
    ok(
        origin.run(
            "publish",
            Files.write(dir.resolve("night.jsonl"), lines),
            "--at-offsets",
            offsets,
            "--wait"));
    assertThat(chain().deltas()).singleElement().matches(delta -> delta.bytes() < 100);

    lines.set(1, row(1, 2));
    ok(origin.run("backup", "--to", dir.resolve("backup")));
    try (var restored = new OneOrigin(dir.resolve("restored"))) {
      ok(restored.run("restore", "--from", dir.resolve("backup")));
      assertThat(new TreeSet<>(restored.rows())).isEqualTo(new TreeSet<>(lines));
    }
  }
}
