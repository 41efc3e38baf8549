package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.seed.LogCursors;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.formats.Json;
import io.tidemark.node.NodeOptions;
import io.tidemark.sidecar.SidecarNode;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** A backup's files, and a restore's refusals and retries. */
class BackupTest {
  private static final List<String> FILES = List.of("SHA256SUMS", "backup.json", "rows.jsonl.zst");
  private static final String ADD =
      "{\"op\": \"increment\", \"key\": \"ann\", \"name\": \"n\", \"by\": 1";

  @TempDir static Path dir;
  static OneOrigin former;
  static Path backup;

  private static String sourced(long offset) {
    return "{\"source\": \"tags-0\", \"identity\": \"t\", \"after\": %d, \"through\": %d, \"changes\": [%s, \"offset\": %d}]}"
        .formatted(offset - 1, offset, ADD, offset);
  }

  private static String numbered(String writer, long seq) {
    return "{\"writer\": \"%s\", \"seq\": %d, \"changes\": [%s}]}".formatted(writer, seq, ADD);
  }

  @BeforeAll
  static void start() throws IOException {
    former = new OneOrigin(dir, "{\"key\": {\"base64\": \"/wo=\"}, \"tags\": {\"a\\nb\": \"\"}}\n");
    for (int i = 0; i < 3; i++) {
      former.write(sourced(i));
      former.write(numbered("clerk", i + 1));
    }
    for (int i = 0; i < 70; i++) {
      former.write(numbered("other-" + i, 1));
    }
    backup = dir.resolve("backup");
    Outcome taken = former.run("backup", "--to", backup, "--json");
    assertThat(taken.code()).as(taken.err()).isZero();
    assertThat(taken.json().path("position").asLong()).isEqualTo(76);
  }

  @AfterAll
  static void stop() {
    former.close();
  }

  @Test
  void aSubscribersBackupHasTheSourceThatItsTableStarted(@TempDir Path own) throws Exception {
    String row = "{\"key\": \"ann\", \"tags\": {\"n\": \"%d\"}}";
    Path build = Files.writeString(own.resolve("night.jsonl"), row.formatted(100));
    Path offsets = Files.writeString(own.resolve("offsets.json"), "{\"t-0\": 99}");
    try (var origin = new OneOrigin(own, row.formatted(0));
        var sidecar =
            SidecarNode.start(
                NodeOptions.loopback(own.resolve("bidder"), "bidder", List.of(origin.url())))) {
      awaitVersion(sidecar, 1);
      origin.run("publish", build, "--at-offsets", offsets, "--force", "--wait");
      awaitVersion(sidecar, 2);
      JsonNode started = restoredSource(sidecar, own.resolve("started"));
      assertThat(started.path("offset").asLong(-1)).isEqualTo(99);
      assertThat(started.path("unresolved").asLong()).isZero();

      origin.run("rollback", "--wait");
      awaitVersion(sidecar, 3);
      JsonNode undone = restoredSource(sidecar, own.resolve("undone"));
      assertThat(undone.path("unresolved").asLong()).isEqualTo(100);
    }
  }

  @Test
  void aBackupAcrossAPublishHasTheSourceThatItsTableStarted(@TempDir Path own) throws IOException {
    String row = "{\"key\": \"ann\", \"tags\": {\"n\": \"%d\"}}";
    Path build = Files.writeString(own.resolve("night.jsonl"), row.formatted(100));
    Path offsets = Files.writeString(own.resolve("offsets.json"), "{\"t-0\": 99}");
    try (var origin = new OneOrigin(own, row.formatted(0));
        var proxy = new HttpProxy(origin.url());
        var restored = new OneOrigin(own.resolve("restored"))) {
      proxy.before(
          "/v1/export",
          () -> origin.run("publish", build, "--at-offsets", offsets, "--force", "--wait"));
      Outcome.at(proxy.url(), "backup", "--to=" + own.resolve("across"));
      restored.run("restore", "--from", own.resolve("across"));
      assertThat(restored.rows()).singleElement().asString().contains("100");
      JsonNode source = restored.call(Call.get("/v1/sources")).at("/sources/0");
      assertThat(source.path("offset").asLong(-1)).isEqualTo(99);
    }
  }

  @Test
  void aCutAtPositionZeroOfARestoredLogCountsOnlyForTheBuildThatHasItsStamp(@TempDir Path own)
      throws IOException {
    try (var restored = new OneOrigin(own)) {
      assertThat(restored.run("restore", "--from", backup).code()).isZero();
      Path build = own.resolve("build");
      restored.run("cut", "--stamp", build);
      restored.run("export", "--at", 0, "--output", build.resolve("rows.jsonl"));
      Path stamp = build.resolve("_stamp.json");
      String ofCut = Files.readString(stamp).strip();
      String offsets = ", \"offsets\": {\"tags-0\": 2}}";

      JsonNode logId = Json.mapper().readTree(ofCut).path("log_id");
      Files.writeString(stamp, "{\"log_id\": " + logId + offsets);
      assertRefused(restored.run("publish", build), "--force=former");

      Files.writeString(stamp, ofCut.substring(0, ofCut.length() - 1) + offsets);
      Outcome published = restored.run("publish", build);
      assertThat(published.code()).as(published.err()).isZero();
    }
  }

  private static long ageMs(OneOrigin origin) {
    return origin.call(Call.get("/v1/fleet")).path("version_age_ms").asLong();
  }

  private static long restoredAgeMs(SidecarNode sidecar, long version, Path in) throws IOException {
    awaitVersion(sidecar, version);
    try (var restored = new OneOrigin(in)) {
      restored.run("backup", "--to", in.resolve("rescue"), "--subscriber", sidecar.node().http());
      Outcome outcome = restored.run("restore", "--from", in.resolve("rescue"));
      assertThat(outcome.code()).as(outcome.err()).isZero();
      return ageMs(restored);
    }
  }

  @Test
  void aSubscribersBackupKnowsItsTablesAge(@TempDir Path own) throws Exception {
    try (var origin = new OneOrigin(own, "{\"key\": \"first\"}");
        var sidecar =
            SidecarNode.start(
                NodeOptions.loopback(own.resolve("bidder"), "bidder", List.of(origin.url())))) {
      await().atMost(Duration.ofSeconds(30)).until(() -> ageMs(origin) > 3000);
      long first = ageMs(origin);
      assertThat(restoredAgeMs(sidecar, 1, own.resolve("first"))).isGreaterThan(first - 1000);

      long publishedMillis = System.currentTimeMillis();
      Path next = Files.writeString(own.resolve("next.jsonl"), "{\"key\": \"next\"}");
      origin.run("publish", next, "--at", 0, "--force", "--one-wave");
      assertThat(restoredAgeMs(sidecar, 2, own.resolve("second")))
          .isLessThan(System.currentTimeMillis() - publishedMillis + 1000);

      origin.run("rollback", "--to", 1, "--one-wave");
      first += System.currentTimeMillis() - publishedMillis;
      assertThat(restoredAgeMs(sidecar, 3, own.resolve("third"))).isGreaterThan(first - 1000);
    }
  }

  @Test
  void changedRowsMakeNoBackupOfATableYounger(@TempDir Path own) throws Exception {
    try (var origin = new OneOrigin(own, "{\"key\": \"first\"}");
        var sidecar =
            SidecarNode.start(
                NodeOptions.loopback(own.resolve("bidder"), "bidder", List.of(origin.url())))) {
      await().atMost(Duration.ofSeconds(30)).until(() -> ageMs(origin) > 3000);
      Path hourly = own.resolve("hourly");
      origin.run("cut", "--stamp", hourly);
      Files.writeString(hourly.resolve("rows.jsonl"), "{\"key\": \"next\"}");
      long age = ageMs(origin);
      TableStory.done(
          origin.run("publish", hourly, "--changed-only", "--force", "--one-wave", "--wait"));

      assertThat(origin.call(Call.get("/v1/cursors")).path("age_ms").asLong())
          .isGreaterThan(age - 1000);
      awaitVersion(sidecar, 2);
      origin.run("backup", "--to", own.resolve("rescue"), "--subscriber", sidecar.node().http());
      assertThat(Json.mapper().readTree(own.resolve("rescue/backup.json")).path("age_ms").asLong())
          .isGreaterThan(age - 1000);
    }
  }

  @Test
  @ExpectedToFail("nothing in it says when its table was built")
  void soDoesOneOfReleaseTwo(@TempDir Path own) throws Exception {
    await().atMost(Duration.ofSeconds(30)).until(() -> ageMs(former) > 3000);
    Path old = own.resolve("old");
    former.run("backup", "--to", old);
    Path described = old.resolve("backup.json");
    String sum = sha256(described);
    Files.writeString(
        described, Files.readString(described).replaceAll(",\\s*\"age_ms\"\\s*:\\s*\\d+", ""));
    Path sums = old.resolve("SHA256SUMS");
    Files.writeString(sums, Files.readString(sums).replace(sum, sha256(described)));
    try (var restored = new OneOrigin(own.resolve("restored"))) {
      restored.run("restore", "--from", old);
      long ageMs = ageMs(former);
      assertThat(ageMs(restored)).isGreaterThan(ageMs - 1000);
    }
  }

  private static void awaitVersion(SidecarNode sidecar, long version) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> {
          try (var view = sidecar.subscriber().view()) {
            return view.version() == version;
          }
        });
  }

  private static JsonNode restoredSource(SidecarNode sidecar, Path in) throws IOException {
    try (var restored = new OneOrigin(in)) {
      restored.run("backup", "--to", in.resolve("rescue"), "--subscriber", sidecar.node().http());
      Outcome outcome = restored.run("restore", "--from", in.resolve("rescue"));
      assertThat(outcome.code()).as(outcome.err()).isZero();
      return restored.call(Call.get("/v1/sources")).at("/sources/0");
    }
  }

  private static Path copy() throws IOException {
    Path copy = Files.createTempDirectory(dir, "copy");
    for (String name : FILES) {
      Files.copy(backup.resolve(name), copy.resolve(name));
    }
    return copy;
  }

  private static String sha256(Path file) throws Exception {
    return HexFormat.of()
        .formatHex(MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(file)));
  }

  private static void assertRefused(Outcome outcome, String words) {
    assertThat(outcome.code()).isOne();
    assertThat(outcome.err()).contains(words);
  }

  @Test
  void onlyItsOwnerCanReadItAndNoOtherBackupOverwritesIt() throws IOException {
    assertThat(Files.getPosixFilePermissions(backup))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    for (String name : FILES) {
      assertThat(Files.getPosixFilePermissions(backup.resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    assertRefused(former.run("backup", "--to", backup), "is not empty");
    assertThat(former.run("restore", "--from", backup, "--dry-run").code()).isZero();
  }

  @Test
  void aFileThatIsMissingCutShortOrChangedIsRefusedByName() throws IOException {
    for (String name : FILES) {
      Path file = copy().resolve(name);
      byte[] bytes = Files.readAllBytes(file);
      Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
      assertRefused(former.run("restore", "--from", file.getParent()), file + " is damaged");
      bytes[bytes.length / 3] ^= 1;
      Files.write(file, bytes);
      assertRefused(former.run("restore", "--from", file.getParent()), name);
      Files.delete(file);
      assertRefused(former.run("restore", "--from", file.getParent()), file + " is missing");
    }
  }

  @Test
  void aLaterFormatOrAMissingListOfErasuresIsRefused() throws Exception {
    for (var edit :
        List.of(
            List.of("\"format\" : 3", "\"format\" : 4", "backup format 4"),
            List.of("\"erasures\" : null", "\"erasures\" : 1", "erasures.bin is missing"))) {
      Path json = copy().resolve("backup.json");
      String before = sha256(json);
      Files.writeString(json, Files.readString(json).replace(edit.get(0), edit.get(1)));
      Path sums = json.resolveSibling("SHA256SUMS");
      Files.writeString(sums, Files.readString(sums).replace(before, sha256(json)));
      assertRefused(former.run("restore", "--from", json.getParent()), edit.get(2));
    }
  }

  @Test
  void aClusterThatIsNotEmptyIsLeftAlone() throws IOException {
    assertRefused(former.run("restore", "--from", backup), "a table has been published");
    try (var written = new OneOrigin(dir.resolve("written"))) {
      written.write(numbered("early", 1));
      assertRefused(written.run("restore", "--from", backup), "it has saved 1 changes");
      written.write(numbered("early", 2));
    }
  }

  @Test
  void aRestoreThatStoppedAfterAnyStepLetsNoWriteInAndIsFinishedByTheNext() throws Exception {
    String id = "restore-" + sha256(backup.resolve("SHA256SUMS"));
    var all = Replies.as(LogCursors.class, former.call(Call.get("/v1/cursors")));
    var part = new LogCursors(all.logId(), all.cursors().split(1).getLast());
    Path home = dir.resolve("restored");
    try (var origin = new OneOrigin(home)) {
      origin.call(Call.post("/v1/seed").query("id", id).json(Json.bytes(part)));
      assertClosed(origin);
      assertThatThrownBy(() -> origin.call(Call.post("/v1/seed/finish").query("id", id)))
          .hasMessageContaining("first publish");
      Outcome published =
          origin.run("publish", backup.resolve("rows.jsonl.zst"), "--at", 0, "--id", id, "--force");
      assertThat(published.code()).as(published.err()).isZero();
    }
    try (var origin = new OneOrigin(home)) {
      assertClosed(origin);
      Outcome restored = origin.run("restore", "--from", backup);
      assertThat(restored.code()).as(restored.err()).isZero();
      assertThat(origin.run("check").out()).doesNotContain("restore");
      assertThat(origin.rows()).hasSize(2).containsExactlyInAnyOrderElementsOf(former.rows());

      origin.write(numbered("clerk", 1));
      origin.write(numbered("other-69", 1));
      assertThatThrownBy(() -> origin.write(sourced(2))).hasMessageContaining("stands at offset 2");
      assertThatThrownBy(() -> origin.write(sourced(3).replace("\"t\"", "\"u\"")))
          .isInstanceOfSatisfying(
              RefusedException.class, e -> assertThat(e.code()).isEqualTo("wrong_identity"));
      assertThat(origin.head()).isZero();
      origin.write(numbered("clerk", 4));
      origin.write(sourced(3));

      Outcome again = origin.run("restore", "--from", backup, "--json");
      assertThat(again.json().path("already_restored").asBoolean()).isTrue();
      origin.write(sourced(4));
      assertThat(origin.rows()).anyMatch(row -> row.contains("\"n\":\"79\""));

      Path offsets = Files.writeString(dir.resolve("offsets.json"), "{\"tags-0\": 1}");
      assertRefused(
          origin.run(
              "publish", backup.resolve("rows.jsonl.zst"), "--at-offsets", offsets, "--force"),
          "a later state of a former one");
    }
  }

  @Test
  void aSubscribersTableIsEnoughWithNoOriginLeft() throws Exception {
    Path last = dir.resolve("last");
    SidecarNode sidecar;
    try (var origin = new OneOrigin(dir.resolve("doomed"))) {
      assertThat(origin.run("restore", "--from", backup).code()).isZero();
      sidecar =
          SidecarNode.start(
              NodeOptions.loopback(dir.resolve("bidder"), "bidder", List.of(origin.url())));
      origin.write(sourced(3));
      origin.write(sourced(4));
      origin.write(numbered("clerk", 4));
      sidecar.subscriber().awaitPosition(3, Duration.ofMinutes(1));
    }
    try (sidecar;
        var origin = new OneOrigin(dir.resolve("heir"))) {
      Outcome taken =
          Outcome.of(
              Map.of(), "backup", "--to", last.toString(), "--subscriber", sidecar.node().http());
      assertThat(taken.code()).as(taken.err()).isZero();
      assertThat(origin.run("restore", "--from", last).code()).isZero();
      assertThat(origin.call(Call.get("/v1/seed")).at("/seed/former_version").asLong()).isOne();
      origin.write(numbered("clerk", 4));
      origin.write(numbered("other-0", 1));
      assertThatThrownBy(() -> origin.write(numbered("clerk", 3)))
          .hasMessageContaining("next is 5");
      assertThatThrownBy(() -> origin.write(sourced(4))).hasMessageContaining("stands at offset 4");
      origin.write(sourced(5));
      assertThat(origin.rows()).anyMatch(row -> row.contains("\"n\":\"80\""));
    }
  }

  private static void assertClosed(OneOrigin origin) {
    Call write = Call.post("/v1/changes").json(sourced(0).getBytes(UTF_8));
    for (Call call : List.of(write, Call.get("/v1/sources"))) {
      assertThatThrownBy(() -> origin.call(call.retryFor(Duration.ZERO)))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("`tidemark restore` to finish");
    }
    assertThat(origin.call(Call.get("/v1/status")).path("reason").asString()).contains("no writes");
    Outcome check = origin.run("check");
    assertThat(check.code()).isEqualTo(2);
    assertThat(check.out()).contains("`tidemark restore` to finish");
  }
}
