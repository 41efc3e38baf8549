package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Role;
import io.tidemark.node.NodeOptions;
import io.tidemark.server.tables.TableServerNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleServersTest {
  @Test
  void everyOriginHearsOfAServerThatWasGivenOne(@TempDir Path dir) throws IOException {
    try (var cluster = new LiveCluster(dir, 0);
        var server =
            new TableServerNode(
                NodeOptions.loopback(
                    dir.resolve("s1"), "s1", List.of(cluster.origins().split(",", -1)[0])),
                BulkSettings.defaults())) {
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .untilAsserted(() ->
              assertThat(cluster.nodes(Role.ORIGIN))
                  .map(origin ->
                      cluster.getAt(origin, "/v1/table-servers").at("/idle/0").asString(""))
                  .containsOnly(server.node().name()));
    }
  }
}
