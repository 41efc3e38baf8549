package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.soon;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Three origins, two relays and two sidecars, each a process, with several tables. */
@Timeout(300)
class TablesNightsTest {
  private static final String READ = "{\"keys\": [\"count\"]}";

  @TempDir Path dir;
  private volatile boolean stopped;

  /**
   * Every change of a table adds one to a tag that is named after it. So a right count is its
   * view's position.
   */
  private CompletableFuture<Void> count(ProcessCluster cluster, String table, AtomicLong saved) {
    List<String> urls = cluster.origins.stream().map(NodeProcess::url).toList();
    return CompletableFuture.runAsync(
        () -> {
          try (var writer =
              Writer.builder()
                  .origins(urls)
                  .table(table)
                  .timeout(Duration.ofMinutes(2))
                  .connect()) {
            while (!stopped) {
              long position = writer.write(Change.increment("count", table, 1)).join().last();
              assertThat(position).isEqualTo(saved.incrementAndGet());
            }
          }
        },
        Thread::startVirtualThread);
  }

  /** Checks each answer until one has reached the position. */
  private static void awaitCount(NodeProcess host, String table, long position) {
    soon()
        .until(() -> {
          var answer = host.post("/v1/read?table=" + table, READ);
          if (answer.statusCode() != 200) {
            return false;
          }
          JsonNode view = NodeProcess.JSON.readTree(answer.body());
          long at = view.path("position").asLong();
          assertThat(view.at("/rows/0").toString())
              .isEqualTo(at == 0 ? "null" : "{\"%s\":\"%d\"}".formatted(table, at));
          return at >= position;
        });
  }

  private static boolean hasFilesOf(NodeProcess node, String table) throws IOException {
    try (var paths = Files.walk(node.dir.resolve("tables"))) {
      return paths
          .filter(Files::isRegularFile)
          .map(path -> node.dir.relativize(path).getName(1).toString())
          .anyMatch(folder -> folder.startsWith(table) || folder.startsWith("."));
    } catch (java.io.UncheckedIOException beingDeleted) {
      return true;
    }
  }

  @Test
  void tablesStayApartAndRightWhileNodesDieAndOneIsRebuiltAndAnotherDropped() throws Exception {
    try (var cluster = new ProcessCluster(dir, 3).start()) {
      NodeProcess relay = cluster.relay("relay-1").start();
      NodeProcess narrow = cluster.relay("relay-2");
      narrow.args.addAll(List.of("--table", "spend"));
      narrow.start();
      List<NodeProcess> hosts = List.of(cluster.subscriber("a", "a"), cluster.subscriber("b", "b"));
      cluster.run("table", "create", "users");
      cluster.run("table", "create", "spend", "--no-builds");
      cluster.run("table", "create", "trial", "--no-builds");
      cluster.publish(1000, "monday", "--table", "users");
      for (NodeProcess host : hosts) {
        host.args.addAll(List.of("--table", "users", "--table", "spend", "--table", "trial"));
        host.start();
      }
      var saved = Map.of("users", new AtomicLong(), "spend", new AtomicLong());
      var writers =
          saved.keySet().stream().map(table -> count(cluster, table, saved.get(table))).toList();
      Runnable allMoveOn =
          () ->
              hosts.forEach(
                  host -> saved.forEach((table, head) -> awaitCount(host, table, head.get() + 10)));
      try {
        hosts.forEach(NodeProcess::awaitReady);
        allMoveOn.run();
        soon().until(() -> hasFilesOf(hosts.getLast(), "trial"));

        relay.close();
        NodeProcess leader = ProcessCluster.leaderAmong(cluster.origins);
        leader.close();
        allMoveOn.run();
        leader.start().awaitReady();

        hosts.getLast().close();
        cluster.run("table", "drop", "trial", "--yes");
        soon().until(() -> cluster.attempt("forget", "b").code() == 0);
        cluster.publish(1000, "tuesday", "--table", "users");
        relay.start();
        hosts.getLast().start();
        allMoveOn.run();
      } finally {
        stopped = true;
      }
      writers.forEach(CompletableFuture::join);

      for (NodeProcess host : hosts) {
        saved.forEach((table, head) -> awaitCount(host, table, head.get()));
        soon()
            .until(() ->
                host.post("/v1/read?table=users", "{\"keys\": [\"user-7\"]}")
                    .body()
                    .contains("tuesday"));
        soon().until(() -> host.post("/v1/read?table=trial", READ).statusCode() == 421);
        host.awaitReady();
        assertThat(host.log()).contains("Replica [spend]: ");
      }
      for (NodeProcess node :
          Stream.of(hosts, List.of(relay), cluster.origins).flatMap(List::stream).toList()) {
        soon().until(() -> !hasFilesOf(node, "trial"));
      }
      assertThat(narrow.get("/v1/status").path("tables").propertyNames()).containsExactly("spend");
      soon().untilAsserted(() -> cluster.run("check"));
    }
  }
}
