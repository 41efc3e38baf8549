package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Call;
import io.tidemark.node.NodeOptions;
import io.tidemark.sidecar.SidecarNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A commit moves cursors with no change in the log. Of a source's two increments one is set aside,
 * and the night's job reads both.
 */
class CapturedStateTest {
  private static final String ROW = "{\"key\":\"u\",\"tags\":{\"n\":\"%d\"}}";
  private static final String ADD =
      "\"op\": \"increment\", \"key\": \"u\", \"name\": \"n\", \"by\": 1";

  @TempDir Path dir;
  OneOrigin origin;
  SidecarNode sidecar;

  @BeforeEach
  void start() throws IOException {
    origin = new OneOrigin(dir, ROW.formatted(0));
    sidecar =
        SidecarNode.start(NodeOptions.loopback(dir.resolve("bid"), "bid", List.of(origin.url())));
    awaitVersion(1);
    origin.write(
        "{\"source\": \"t-0\", \"after\": -1, \"through\": 0, \"changes\": [{%s, \"offset\": 0}]}"
            .formatted(ADD));
    origin.write(
        """
        {"source": "t-0", "after": 0, "through": 1, "changes": [],
         "unusable": [{"offset": 1, "error": "bad"}]}
        """);
    Files.writeString(dir.resolve("offsets.json"), "{\"t-0\": 1}");
    Files.writeString(dir.resolve("night.jsonl"), ROW.formatted(2));
    Files.writeString(dir.resolve("mended.json"), "{" + ADD + "}");
  }

  @AfterEach
  void stop() throws Exception {
    sidecar.close();
    origin.close();
  }

  private static void ok(Outcome outcome) {
    assertThat(outcome.code()).as(outcome.err()).isZero();
  }

  private void awaitVersion(long version) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> {
          try (var view = sidecar.subscriber().view()) {
            return view.version() == version;
          }
        });
  }

  private Outcome publish(String... more) {
    Stream<Object> words =
        Stream.of(
            "publish", dir.resolve("night.jsonl"), "--at-offsets", dir.resolve("offsets.json"));
    return origin.run(Stream.concat(words, Stream.of(more)).toArray());
  }

  private Outcome replay() {
    String id = origin.call(Call.get("/v1/set-aside")).at("/records/0/id").asString();
    return origin.run("set-aside", "replay", id, "--value", dir.resolve("mended.json"));
  }

  private void restore() throws IOException {
    origin.close();
    origin = new OneOrigin(dir.resolve("restored"));
    ok(origin.run("restore", "--from", dir.resolve("backup")));
  }

  private void restoreSubscribers(long version) throws IOException {
    awaitVersion(version);
    ok(origin.run("backup", "--to", dir.resolve("backup"), "--subscriber", sidecar.node().http()));
    restore();
  }

  private void assertNothingCountsTwice() {
    assertThat(origin.call(Call.get("/v1/sources")).at("/sources/0/offset").asLong()).isOne();
    assertThat(replay().err()).contains("a build has read this source through offset 1");
    assertThat(origin.rows()).containsExactly(ROW.formatted(2));
  }

  @Test
  void aBackupAcrossAPublishKnowsWhatThatBuildHasRead() throws IOException {
    try (var proxy = new HttpProxy(origin.url())) {
      proxy.before("/v1/export", () -> publish("--wait", "--one-wave"));
      ok(Outcome.at(proxy.url(), "backup", "--to=" + dir.resolve("backup")));
    }
    restore();
    assertNothingCountsTwice();
  }

  @Test
  void soDoesASubscribersThoughNoChangeHasFollowed() throws IOException {
    ok(publish("--wait", "--one-wave"));
    restoreSubscribers(2);
    assertNothingCountsTwice();
  }

  @Test
  void aSubscribersBackupKnowsThatItsBuildHasPassedAReplay() throws IOException {
    ok(replay());
    ok(publish("--wait", "--one-wave", "--force=replayed"));
    restoreSubscribers(2);
    ok(publish());
  }

  @Test
  void andThatARollbackHasBroughtItBack() throws IOException {
    ok(replay());
    ok(publish("--wait", "--one-wave", "--force=replayed"));
    origin.write("{\"writer\": \"w\", \"seq\": 1, \"changes\": [{" + ADD + "}]}");
    ok(origin.run("rollback", "--wait"));
    restoreSubscribers(3);
    assertThat(publish("--force=former").err()).contains("--force=replayed");
  }

  @Test
  void aCapturedStateSeedsAClusterAsItIs() throws IOException {
    byte[] state = origin.http().call(Call.get("/v1/cursors"));
    try (var empty = new OneOrigin(dir.resolve("empty"))) {
      var answer = empty.call(Call.post("/v1/seed").query("id", "by-hand").json(state));
      assertThat(answer.at("/seed/former_position").asLong()).isOne();
    }
  }
}
