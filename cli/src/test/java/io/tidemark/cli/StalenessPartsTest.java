package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.core.Role;
import io.tidemark.net.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The parts of staleness that lie outside the log, on real processes. */
class StalenessPartsTest {
  @TempDir static Path dir;
  static LiveCluster cluster;
  static Readings subscriber;
  static Readings origin;

  @BeforeAll
  static void start() throws IOException {
    cluster = new LiveCluster(dir, 1);
    cluster.run("publish", cluster.file(Map.of("k", Map.of("a", "1"))), "--at", "0", "--wait");
    subscriber = new Readings(cluster.nodes(Role.SUBSCRIBER).getFirst().http());
    origin = new Readings(cluster.nodes(Role.ORIGIN).getFirst().http());
  }

  @AfterAll
  static void stop() throws IOException {
    subscriber.close();
    origin.close();
    cluster.close();
  }

  private static List<String> problems() {
    return cluster.get("/v1/fleet").get("problems").findValuesAsString("text");
  }

  @Test
  void aLateFeedIsInEveryReadAndRaisesOneAlarmUntilItIsRetired() throws IOException {
    try (var feed = new OffsetFeed(cluster, "tags", 300)) {
      subscriber.awaitFresh();
      await().untilAsserted(() -> assertThat(problems()).isEmpty());

      long first = feed.produce();
      subscriber.assertLackingSince(first, ofSeconds(3));
      long second = feed.produce();
      subscriber.assertLackingSince(first, ofMillis(5100));
      assertThat(origin.millisLackingSince(first)).isLessThan(Readings.UNKNOWN);
      Outcome check = cluster.attempt("check");
      assertThat(check.code()).isEqualTo(1);
      assertThat(check.out()).startsWith("WARNING: the feed tags is up to").doesNotContain(";");
      assertThat(cluster.attempt("status").out()).contains("feed         tags, at most");
      assertThat(origin.metrics()).contains("tidemark_feed_lag_seconds{feed=\"tags\"}");
      for (JsonNode said :
          List.of(subscriber.status(), cluster.get("/v1/fleet").at("/subscribers/0"))) {
        assertThat(said.get("state").asString()).isEqualTo("live");
        assertThat(said.get("staleness_ms").asLong()).isGreaterThan(5000);
        assertThat(said.get("log_staleness_ms").asLong()).isLessThan(5000);
      }

      int port = Address.parse(subscriber.status().get("resp").asString()).port();
      try (var redis = new Socket(InetAddress.getLoopbackAddress(), port)) {
        redis.getOutputStream().write("INFO\r\nQUIT\r\n".getBytes(UTF_8));
        var info = new Properties();
        info.load(redis.getInputStream());
        assertThat(Long.parseLong(info.getProperty("staleness_ms"))).isGreaterThan(5000);
        assertThat(Long.parseLong(info.getProperty("log_staleness_ms"))).isLessThan(5000);
      }

      // A feed that stays behind still proves how far it has come.
      feed.save(0);
      await()
          .until(() ->
              subscriber.millisLackingSince(second)
                  < (System.nanoTime() - first) / 1_000_000 - 1000);
      feed.save(1);
      subscriber.awaitFresh();

      feed.stopProving();
      subscriber.assertLackingSince(feed.produce(), ofMillis(500));
      cluster.run("sources", "retire", "tags");
      subscriber.awaitFresh();
      await().untilAsserted(() -> assertThat(problems()).isEmpty());
    }
  }

  @Test
  void aProofCountsFromItsTokenHoweverLateItComesAndMustBeWhole() {
    try (var feed = new OffsetFeed(cluster, "late", 2)) {
      feed.stopProving();
      String token = feed.token();
      Map<String, Long> ends = Map.copyOf(feed.ends);
      long produced = feed.produce();
      subscriber.assertLackingSince(produced, ofMillis(700));
      assertThat(feed.present(token, ends)).contains("\"proved\":true");
      assertThat(feed.present(feed.token(), feed.ends)).contains("\"proved\":false");
      assertThatThrownBy(() -> feed.present(feed.token(), Map.of("late-1", -1L)))
          .hasMessageContaining("leaves out late-0");
      String damaged =
          token.substring(0, 14) + (token.charAt(14) == 'A' ? 'B' : 'A') + token.substring(15);
      assertThatThrownBy(() -> feed.present(damaged, ends))
          .hasMessageContaining("not one that an origin gave");
      subscriber.assertLackingSince(produced, ofMillis(1500));
      cluster.run("sources", "retire", "late-0", "late-1");
      subscriber.awaitFresh();
    }
  }

  @Test
  void aSourceThatEndsBeforeWhatWasSavedProvesNothing() {
    try (var feed = new OffsetFeed(cluster, "cut", 1)) {
      feed.produce();
      feed.produce();
      feed.save(0);
      feed.save(1);
      await().until(() -> origin.millis() < 250);
      subscriber.awaitFresh();
      feed.ends.put("cut-0", 0L);
      await().until(() -> subscriber.millis() > 1000);
      feed.stopProving();
      cluster.run("sources", "retire", "cut");
    }
  }

  @Test
  void timeLeftOnAnOldVersionByTheMemoryCapIsStaleness() throws Exception {
    Path log = dir.resolve("small.log");
    String arguments =
        "subscriber --name small --memory-cap 24MiB --http 127.0.0.1:0 --listen 127.0.0.1:0 --dir %s --origin %s"
            .formatted(dir.resolve("small"), cluster.origins());
    Process process = Launcher.launch(List.of(arguments.split(" ")), log);
    try (var small =
        new Readings(
            await().atMost(LiveCluster.LIMIT).until(() -> urlOf("small"), url -> !url.isEmpty()))) {
      small.awaitFresh();
      var rows = new HashMap<String, Map<String, String>>();
      for (int i = 0; i < 500; i++) {
        rows.put("large-" + i, Map.of("blob", "x".repeat(60_000)));
      }
      cluster.run(
          "publish",
          cluster.file(rows),
          "--at",
          cluster.run("cut", "--quiet").strip(),
          "--force",
          "--one-wave");
      await()
          .atMost(LiveCluster.LIMIT)
          .until(() -> small.status().get("reason").asString("").contains("memory"));
      long refused = System.nanoTime();
      await().until(() -> small.millis() > 1000);
      small.assertLackingSince(refused, ofMillis(1500));
      assertThat(small.status().get("state").asString()).isEqualTo("live");
      assertThat(small.status().get("log_staleness_ms").asLong()).isLessThan(small.millis());
      await()
          .untilAsserted(() ->
              assertThat(cluster.attempt("check").out())
                  .containsPattern(
                      "1 of 2 subscribers left on an outdated version \\(1, built .* ago\\): small"));
      subscriber.awaitFresh();
    } finally {
      process.destroy();
      process.waitFor();
    }
    await().until(() -> urlOf("small").isEmpty());
  }

  private static String urlOf(String name) {
    return cluster
        .get("/v1/fleet")
        .get("subscribers")
        .valueStream()
        .filter(node -> node.get("name").asString().equals(name))
        .map(node -> node.get("http").asString())
        .findAny()
        .orElse("");
  }
}
