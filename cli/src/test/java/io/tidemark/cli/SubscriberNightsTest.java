package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Writer;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Change;
import io.tidemark.formats.Json;
import io.tidemark.net.FileTrees;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Sidecars, each a process of its own, that restart with no source or run out of memory. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class SubscriberNightsTest {
  private static final long CAP_BYTES = 24 << 20;

  @TempDir Path dir;
  private final List<Sidecar> sidecars = new ArrayList<>();

  @AfterEach
  void stopSidecars() {
    sidecars.forEach(Sidecar::kill);
  }

  @Test
  void restartedCutOffItRebuildsTheRollbackAndNeverServesTheBadBuild() throws Exception {
    Sidecar whole;
    Sidecar damaged;
    long head;
    try (var cluster = new LiveCluster(dir, 0)) {
      cluster.run("publish", cluster.file(table(5000, "good")), "--at", "0");
      var bad = table(5000, "good");
      bad.put("u0", Map.of("night", "bad"));
      cluster.run("publish", cluster.file(bad), "--at", "0", "--force", "--wait");
      // They start on the bad build, so that is their checkpoint.
      whole = new Sidecar(cluster, "whole");
      damaged = new Sidecar(cluster, "damaged");
      sidecars.forEach(sidecar -> sidecar.awaitServing(2, 0));
      head = write(cluster, List.of(Change.delete("u1")));
      cluster.run("rollback", "--one-wave");
      for (Sidecar sidecar : sidecars) {
        sidecar.awaitServing(3, head);
        sidecar.kill();
      }
    }
    FileTrees.delete(dir.resolve("damaged/log"));
    damaged.start();
    whole.start();

    whole.until(status -> status.get("ready").asBoolean());
    JsonNode read = whole.read("u0", "u1");
    assertThat(read.get("version").asLong()).isEqualTo(3);
    assertThat(read.get("position").asLong()).isEqualTo(head);
    assertThat(read.get("staleness_ms").isNull()).isTrue();
    assertThat(read.get("rows").toString()).isEqualTo("[{\"night\":\"good\"},null]");

    await().during(Duration.ofSeconds(5)).until(() -> !damaged.status().get("ready").asBoolean());
    assertThat(damaged.status().get("reason").asString()).contains("last served version 3");
  }

  @ParameterizedTest(name = "by a refresh: {0}")
  @ValueSource(booleans = {true, false})
  void stuckAtItsCapItRecoversOnceTheTableHasShrunk(boolean byRefresh) throws Exception {
    try (var cluster = new LiveCluster(dir, 0)) {
      String wide = "x".repeat(1000);
      cluster.run("publish", cluster.file(table(3000, wide)), "--at", "0");
      var sidecar = new Sidecar(cluster, "small", "--memory-cap", CAP_BYTES + "B");
      sidecar.awaitServing(1, 0);
      List<String> more = IntStream.range(3000, 30_000).mapToObj(key -> "u" + key).toList();
      long head =
          write(cluster, more.stream().map(key -> Change.put(key, Map.of("n", wide))).toList());
      sidecar.until(status -> status.path("reason").asString("").contains("memory cap"));

      if (byRefresh) {
        String cut = cluster.run("cut", "--quiet").strip();
        cluster.run("publish", cluster.file(table(3000, wide)), "--at", cut, "--force");
      } else {
        head = write(cluster, more.stream().map(Change::delete).toList());
      }
      sidecar.awaitServing(byRefresh ? 2 : 1, head);
      sidecar.until(status -> status.get("state").asString().equals("live"));
      assertThat(sidecar.status().get("rows").asLong()).isEqualTo(3000);
      assertThat(sidecar.mostMemoryBytes).isLessThanOrEqualTo(CAP_BYTES);
      assertThat(sidecar.read("u1", "u3000").get("rows").toString())
          .isEqualTo("[{\"night\":\"" + wide + "\"},null]");
    }
  }

  @Test
  void aRollbackThatWaitsForAStuckCanaryGetsAFreshSnapshotOnceTheTableHasShrunk() throws Exception {
    try (var cluster = new LiveCluster(dir, 0)) {
      String wide = "x".repeat(1000);
      cluster.run("publish", cluster.file(table(3000, wide)), "--at", "0");
      var sidecar = new Sidecar(cluster, "small", "--memory-cap", CAP_BYTES + "B");
      sidecar.awaitServing(1, 0);
      List<String> more = IntStream.range(3000, 30_000).mapToObj(key -> "u" + key).toList();
      write(cluster, more.stream().map(key -> Change.put(key, Map.of("n", wide))).toList());
      sidecar.until(status -> status.path("reason").asString("").contains("memory cap"));
      cluster.run("rollback", "--to", "1");

      long head = write(cluster, more.stream().map(Change::delete).toList());

      // An origin rests for 30 s after the live version's snapshot.
      await()
          .atMost(Duration.ofMinutes(5))
          .until(sidecar::status, status -> status.path("version").asLong(0) == 2);
      sidecar.awaitServing(2, head);
    }
  }

  private static Map<String, Map<String, String>> table(int rows, String night) {
    var table = new HashMap<String, Map<String, String>>();
    for (int key = 0; key < rows; key++) {
      table.put("u" + key, Map.of("night", night));
    }
    return table;
  }

  /** Saves each hundred changes by themselves, so that a subscriber fills up to the brim. */
  private static long write(LiveCluster cluster, List<Change> changes) {
    long last = 0;
    try (var writer = Writer.connect(cluster.origins())) {
      for (int from = 0; from < changes.size(); from += 100) {
        List<Change> part = changes.subList(from, Math.min(changes.size(), from + 100));
        last = writer.write(part).join().last();
      }
    }
    return last;
  }

  private final class Sidecar {
    private final List<String> arguments = new ArrayList<>();
    private final Path log;
    private final URI url;
    private Process process;
    private long mostMemoryBytes;

    Sidecar(LiveCluster cluster, String name, String... flags) throws IOException {
      try (var free = new ServerSocket(0)) {
        url = URI.create("http://127.0.0.1:" + free.getLocalPort());
      }
      log = dir.resolve(name + ".log");
      arguments.addAll(List.of("subscriber", "--name", name, "--origin", cluster.origins()));
      arguments.addAll(
          List.of("--dir", dir.resolve(name).toString(), "--http", url.getAuthority()));
      arguments.addAll(List.of(flags));
      process = Launcher.launch(arguments, log);
      sidecars.add(this);
    }

    void start() throws IOException {
      process = Launcher.launch(arguments, log);
    }

    void kill() {
      process.destroyForcibly().onExit().join();
    }

    JsonNode status() {
      JsonNode status = call(Call.get("/v1/status"));
      mostMemoryBytes = Math.max(mostMemoryBytes, status.get("memory_bytes").asLong());
      return status;
    }

    JsonNode read(String... keys) {
      String body = Json.mapper().writeValueAsString(Map.of("keys", keys));
      return call(Call.post("/v1/read").json(body.getBytes(StandardCharsets.UTF_8)));
    }

    private JsonNode call(Call call) {
      try (var http = new Origins(List.of(url.toString()), null)) {
        return Json.mapper().readTree(http.call(call.retryFor(Duration.ofSeconds(20))));
      }
    }

    void awaitServing(long version, long position) {
      until(status ->
          status.get("ready").asBoolean()
              && status.path("version").asLong(0) == version
              && status.path("position").asLong(-1) == position);
    }

    void until(Predicate<JsonNode> condition) {
      await().atMost(Duration.ofSeconds(75)).until(this::status, condition);
    }
  }
}
