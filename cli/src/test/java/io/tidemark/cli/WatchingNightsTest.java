package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.local.LocalNode;
import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import io.tidemark.core.Role;
import io.tidemark.formats.Json;
import io.tidemark.simkit.Seed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Watchers of real sidecars, while nodes are killed. The change at each position adds one to a
 * known row, so every state follows from its version and position alone.
 */
@Timeout(600)
class WatchingNightsTest {
  private static final int KEYS = 300;

  /** Makes one row so large that its changes soon fill a stopped watcher's queue. */
  private static final String PADDING = "x".repeat(1_000_000);

  @TempDir Path dir;

  /** Which build each version has. */
  private final Map<Long, Integer> builds = new ConcurrentHashMap<>();

  private Map<String, Map<String, String>> state(int build, long position) {
    var rows = new HashMap<String, Map<String, String>>();
    for (int key = 0; key < KEYS; key++) {
      var row = new HashMap<String, String>();
      if ((key + build) % 7 != 0) {
        row.put("built", (key % 3 == 0 ? build : 0) + (key == 0 ? PADDING : ""));
      }
      long count = (position + KEYS - 1 - key) / KEYS;
      if (count > 0) {
        row.put("n", String.valueOf(count));
      }
      if (!row.isEmpty()) {
        rows.put("k" + key, row);
      }
    }
    return rows;
  }

  private static long write(Writer writer, long head, int count) {
    return writer
        .write(
            LongStream.range(head, head + count)
                .mapToObj(at -> Change.increment("k" + at % KEYS, "n", 1))
                .toList())
        .join()
        .last();
  }

  private void publish(LiveCluster cluster, int build) throws IOException {
    builds.put(builds.size() + 1L, build);
    cluster.run(
        "publish", cluster.file(state(build, 0)), "--at=0", "--force", "--one-wave", "--wait");
  }

  /** Connects again whenever it loses its sidecar. */
  private final class Watcher implements AutoCloseable {
    final List<String> resets = new CopyOnWriteArrayList<>();
    final ReentrantLock stopped = new ReentrantLock();
    private final HttpClient http = HttpClient.newHttpClient();
    private final Map<String, JsonNode> rows = new HashMap<>();
    private final FutureTask<Void> running;
    private volatile List<Long> reached = List.of();
    private volatile boolean closed;

    Watcher(LocalNode sidecar) {
      var request = HttpRequest.newBuilder(URI.create(sidecar.http() + "/v1/watch")).build();
      running =
          new FutureTask<>(() -> {
            while (!closed) {
              try (var lines = http.send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
                lines.map(Json.mapper()::readTree).forEach(this::take);
              } catch (IOException | UncheckedIOException e) {
                // Its sidecar is down.
              }
              Thread.sleep(100);
            }
            return null;
          });
      Thread.ofPlatform().daemon().start(running);
    }

    private void take(JsonNode event) {
      stopped.lock();
      try {
        switch (event.path("event").asString("")) {
          case "reset" -> {
            rows.clear();
            resets.add(event.path("reason").asString());
          }
          case "changed" -> {
            String key = event.path("key").asString();
            assertThat(event.path("before"))
                .isEqualTo(rows.getOrDefault(key, Json.mapper().nullNode()));
            rows.compute(key, (_, _) -> event.path("after").isNull() ? null : event.path("after"));
          }
          case "synced" -> {
            long version = event.path("version").asLong();
            long position = event.path("position").asLong();
            assertThat(Json.mapper().<JsonNode>valueToTree(rows))
                .isEqualTo(Json.mapper().valueToTree(state(builds.get(version), position)));
            reached = List.of(version, position);
          }
          default -> {}
        }
      } finally {
        stopped.unlock();
      }
    }

    void awaitLevel(long position) throws Exception {
      await()
          .atMost(LiveCluster.LIMIT)
          .pollInterval(Duration.ofMillis(5))
          .until(() -> running.isDone() || reached.equals(List.of((long) builds.size(), position)));
      if (running.isDone()) {
        running.get();
      }
    }

    @Override
    public void close() {
      closed = true;
      http.shutdownNow();
    }
  }

  @Test
  void everySyncedStateIsTheModelsThroughKillsBuildsAndAStoppedReader() throws Exception {
    var random = new Random(Seed.fresh());
    try (var cluster = new LiveCluster(dir, 2);
        Writer writer = Writer.connect(cluster.origins())) {
      List<LocalNode> sidecars = cluster.nodes(Role.SUBSCRIBER);
      try (var steady = new Watcher(sidecars.get(0));
          var slow = new Watcher(sidecars.get(0));
          var orphaned = new Watcher(sidecars.get(1))) {
        publish(cluster, 1);
        long head = 0;
        for (Role victim : List.of(Role.RELAY, Role.ORIGIN, Role.SUBSCRIBER)) {
          head = write(writer, head, 1 + random.nextInt(2000));
          cluster.restart(cluster.nodes(victim).getLast());
          for (int i = 0; i < 20; i++) {
            head = write(writer, head, 1 + random.nextInt(30));
          }
          publish(cluster, builds.size() + 1);
          steady.awaitLevel(head);
        }
        builds.put(builds.size() + 1L, builds.size() - 1);
        cluster.run("rollback", "--one-wave", "--wait");
        slow.awaitLevel(head);

        slow.stopped.lock();
        try {
          for (int i = 0; i < 70; i++) {
            head = write(writer, head, KEYS);
            steady.awaitLevel(head);
          }
        } finally {
          slow.stopped.unlock();
        }
        slow.awaitLevel(head);
        orphaned.awaitLevel(head);
        assertThat(steady.resets).hasSize(1);
        assertThat(slow.resets).hasSizeGreaterThan(1);
      }
    }
  }
}
