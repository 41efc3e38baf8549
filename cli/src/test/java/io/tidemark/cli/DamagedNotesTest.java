package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.Subscriber;
import io.tidemark.net.FileTrees;
import io.tidemark.node.NodeOptions;
import io.tidemark.server.relay.RelayNode;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the simulator's {@code DamagedFilesTest} does, for the files that only real nodes have. */
class DamagedNotesTest extends TableStory {
  enum Damage {
    /** A link to itself, which not even root can open. */
    READ_ERROR,
    FLIPPED_BIT,
    CUT,
    DELETION
  }

  private Path shared;

  @AfterEach
  void deleteSharedFolder() throws IOException {
    FileTrees.delete(shared);
  }

  @ParameterizedTest
  @EnumSource
  void aRelayAndAnAgentStartAgainAndReadersFollow(Damage damage) throws Exception {
    shared = Files.createTempDirectory(Path.of("/dev/shm"), "tidemark-test");
    List<Path> files =
        List.of(
            dir.resolve("relay/dropped-logs"),
            dir.resolve("host/claims"),
            shared.resolve("tables"),
            shared.resolve("a.table"));
    create("a", "b", "gone");
    try (RelayNode _ = relay();
        Subscriber _ = agent()) {
      await()
          .atMost(LIMIT)
          .until(() -> Files.exists(dir.resolve("relay/tables/gone/stream/catalog")));
      run("table", "drop", "gone", "--yes");
      await().atMost(LIMIT).until(() -> files.stream().allMatch(Files::exists));
    }
    for (Path file : files) {
      // A tmpfs has no sectors to go bad.
      if (damage != Damage.READ_ERROR || !file.startsWith(shared)) {
        inflict(damage, file);
      }
    }

    try (RelayNode _ = relay();
        Subscriber agent = agent();
        Subscriber reader = Subscriber.attach(shared)) {
      for (String table : List.of("a", "b")) {
        assertFollows(reader, table, "after");
        await().atMost(LIMIT).until(() -> "relay".equals(agent.table(table).status().upstream()));
      }
      assertThat(shared.resolve("tables")).hasContent("a.table\nb.table");
    }
  }

  private static void inflict(Damage damage, Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    Files.delete(file);
    switch (damage) {
      case READ_ERROR -> Files.createSymbolicLink(file, file);
      case FLIPPED_BIT -> {
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
      }
      case CUT -> Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
      case DELETION -> {}
    }
  }

  private Subscriber agent() throws Exception {
    return ready(holding("a", "b").share(shared).memoryCapBytes(1L << 30));
  }

  private RelayNode relay() throws IOException {
    return RelayNode.start(
        NodeOptions.loopback(dir.resolve("relay"), "relay", List.of(origin.url())),
        BulkSettings.defaults(),
        StreamSettings.defaults());
  }
}
