package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.soon;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.Ports;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Until the members change, an origin can also be moved by a new {@code --peers} on each. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class MovedOriginNightsTest {
  @ParameterizedTest(name = "with its disk: {0}")
  @ValueSource(booleans = {true, false})
  void theMovedOriginVotesAndFeedsASubscriberThatWasNeverToldOfIt(
      boolean withDisk, @TempDir Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 3).start()) {
      cluster.publish(10, "first");
      NodeProcess reader = cluster.subscriber("reader", "reader").start().awaitReady();
      soon().until(() -> cluster.write("w", 1, "user-1", "before") == 200);

      NodeProcess old = cluster.origins.removeLast();
      old.stop();
      List<NodeProcess> others = List.copyOf(cluster.origins);
      var moved =
          new NodeProcess(
              "origin", "origin-3", withDisk ? old.dir : dir.resolve("new"), Ports.three());
      String peers =
          old.args
              .getLast()
              .replace("origin-3=127.0.0.1:" + old.port, "origin-3=127.0.0.1:" + moved.port);
      moved.args.addAll(List.of("--peers", peers));
      cluster.origins.add(moved);
      moved.start();
      soon().until(() -> moved.get("/healthz").has("alive"));
      int seq = 1;
      for (NodeProcess other : others) {
        other.stop();
        other.args.set(other.args.size() - 1, peers);
        other.start().awaitReady();
        int next = ++seq;
        soon().until(() -> cluster.write("w", next, "user-2", "during") == 200);
      }
      moved.awaitReady();
      soon().until(() -> reader.get("/v1/status").get("position").asLong() == 3);
      soon().untilAsserted(() -> assertThat(cluster.attempt("check").out()).startsWith("OK"));
      assertThat(cluster.run("status", "--json").out()).contains(moved.url());

      others.getLast().close();
      soon().until(() -> cluster.write("w", 4, "user-3", "after") == 200);
      soon().until(() -> reader.get("/v1/status").get("position").asLong() == 4);
      assertThat(moved.post("/v1/read", "{\"keys\": [\"user-1\"]}").body()).contains("before");

      others.getFirst().close();
      soon().until(() -> reader.get("/v1/status").get("upstream").asString("").equals("origin-3"));
    }
  }
}
