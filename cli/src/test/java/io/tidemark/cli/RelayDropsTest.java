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
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

class RelayDropsTest extends TableStory {
  private RelayNode relay() throws IOException {
    return RelayNode.start(
        NodeOptions.loopback(dir.resolve("relay"), "relay", List.of(origin.url())),
        BulkSettings.defaults(),
        StreamSettings.defaults());
  }

  private boolean hasSnapshot() throws IOException {
    return !Bulk.logsIn(new FileDisk(dir.resolve("relay/tables/users/chunks"))).isEmpty();
  }

  private void carryUsers() throws IOException {
    run("table", "create", "users");
    run("publish", build("monday"), "--at", 0, "--table", "users");
    try (RelayNode _ = relay()) {
      await().atMost(LIMIT).ignoreExceptions().until(this::hasSnapshot);
    }
  }

  @Test
  void aDroppedSnapshotGoesThoughItsNameIsUsedAgain() throws Exception {
    carryUsers();
    run("table", "drop", "users", "--yes");
    run("table", "create", "users");

    try (RelayNode _ = relay()) {
      await().atMost(LIMIT).ignoreExceptions().until(() -> !hasSnapshot());
    }
  }

  @Test
  void aTableThatTheOriginsHaveLostStays() throws Exception {
    carryUsers();
    origin.close();
    origin = origin.replacedBy(dir.resolve("empty"));

    for (String next : List.of("a", "b", "c")) {
      create(next);
      try (RelayNode _ = relay()) {
        await().atMost(LIMIT).until(() -> Files.exists(dir.resolve("relay/tables/" + next)));
      }
      assertThat(hasSnapshot()).isTrue();
    }
  }
}
