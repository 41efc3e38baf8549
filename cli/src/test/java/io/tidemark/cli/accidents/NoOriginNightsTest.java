package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.soon;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.Ports;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Every origin is down, and nodes start on empty folders. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class NoOriginNightsTest {
  @Test
  void aNewSubscriberAndNewRelaysFindTheRelayThatIsLeft(@TempDir Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 1).start()) {
      NodeProcess relay = cluster.relay("relay").start().awaitReady();
      cluster.publish(100, "built");
      cluster.subscriber("earlier", "earlier").start().awaitReady();
      assertThat(cluster.write("w", 1, "user-0", "written")).isEqualTo(200);
      soon().until(() -> relay.get("/v1/status").get("position").asLong() == 1);
      cluster.origins.getFirst().close();

      String relays = "http://127.0.0.1:" + Ports.three() + "," + relay.url();
      NodeProcess host = cluster.subscriber("new", "new");
      List<NodeProcess> nodes = List.of(host, cluster.relay("a"), cluster.relay("b"));
      for (NodeProcess node : nodes) {
        node.args.addAll(List.of("--relay", relays));
        node.start();
      }

      for (NodeProcess node : nodes) {
        node.awaitReady();
        soon().until(() -> node.get("/v1/status").get("position").asLong() == 1);
      }
      assertThat(host.post("/v1/read", "{\"keys\":[\"user-0\",\"user-99\"]}").body())
          .contains("written", "built");
    }
  }
}
