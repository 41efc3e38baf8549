package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.net.FileDisk;
import io.tidemark.node.NodeOptions;
import io.tidemark.server.relay.RelayNode;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RelayWithoutOriginsTest extends TableStory {
  private RelayNode relay(String name, List<String> others) throws IOException {
    return RelayNode.start(
        NodeOptions.loopback(dir.resolve(name), name, List.of(origin.url())),
        others,
        BulkSettings.defaults(),
        StreamSettings.defaults());
  }

  private void awaitSnapshot(String relay) {
    await()
        .atMost(LIMIT)
        .ignoreExceptions()
        .untilAsserted(() ->
            assertThat(Bulk.logsIn(new FileDisk(dir.resolve(relay + "/tables/users/chunks"))))
                .isNotEmpty());
  }

  @Test
  void aNewRelayTakesTheNamedTablesOfAnother() throws Exception {
    run("table", "create", "users");
    run("publish", build("monday"), "--at", 0, "--table", "users");
    try (RelayNode old = relay("old", List.of())) {
      awaitSnapshot("old");
      origin.close();
      try (RelayNode _ = relay("new", List.of(old.node().http()))) {
        awaitSnapshot("new");
      }
    }
  }
}
