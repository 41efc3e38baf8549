package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.net.FileDisk;
import io.tidemark.net.NodeFiles;
import io.tidemark.node.NodeOptions;
import io.tidemark.server.relay.RelayNode;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.nio.file.Files;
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

  private void awaitSnapshot(String relay, String table) {
    await()
        .atMost(LIMIT)
        .ignoreExceptions()
        .untilAsserted(() ->
            assertThat(
                    Bulk.logsIn(new FileDisk(dir.resolve(relay + "/tables/" + table + "/chunks"))))
                .isNotEmpty());
  }

  @Test
  void aRestartedRelayDoesNotTakeADroppedTableBackFromOneThatMissedTheDrop() throws Exception {
    create("gone");
    try (RelayNode _ = relay("told", List.of())) {
      try (RelayNode _ = relay("absent", List.of())) {
        awaitSnapshot("absent", "gone");
      }
      awaitSnapshot("told", "gone");
    }
    create("users");
    try (RelayNode _ = relay("absent", List.of())) {
      awaitSnapshot("absent", "users");
    }
    run("table", "drop", "gone", "--yes");
    try (RelayNode _ = relay("told", List.of())) {
      await().atMost(LIMIT).until(() -> !Files.exists(dir.resolve("told/tables/gone")));
    }
    origin.close();
    NodeFiles.deleteTable(new FileDisk(dir.resolve("told")), Role.RELAY, new TableName("users"));

    try (RelayNode absent = relay("absent", List.of());
        RelayNode _ = relay("told", List.of(absent.node().http()))) {
      awaitSnapshot("told", "users");
      assertThat(dir.resolve("told/tables/gone")).doesNotExist();
    }
  }

  @Test
  void itDoesTakeTheNextTableOfThatName() throws Exception {
    create("users");
    try (RelayNode _ = relay("told", List.of())) {
      awaitSnapshot("told", "users");
      run("table", "drop", "users", "--yes");
      await().atMost(LIMIT).until(() -> !Files.exists(dir.resolve("told/tables/users")));
    }
    create("users");
    try (RelayNode other = relay("other", List.of())) {
      awaitSnapshot("other", "users");
      origin.close();
      try (RelayNode _ = relay("told", List.of(other.node().http()))) {
        awaitSnapshot("told", "users");
      }
    }
  }

  @Test
  void aNewRelayTakesTheNamedTablesOfAnother() throws Exception {
    run("table", "create", "users");
    run("publish", build("monday"), "--at", 0, "--table", "users");
    try (RelayNode old = relay("old", List.of())) {
      awaitSnapshot("old", "users");
      origin.close();
      try (RelayNode _ = relay("new", List.of(old.node().http()))) {
        awaitSnapshot("new", "users");
      }
    }
  }
}
