package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Role;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeHostTest {
  private static void start(Role role, Path folder) throws IOException {
    new NodeHost(role, NodeOptions.loopback(folder, "node", List.of())).close();
  }

  @Test
  void onlyARelayStartsThoughTheDiskCannotMakeItsFolder(@TempDir Path dir) {
    // Java reports a name that is too long just as it does a full disk.
    Path folder = dir.resolve("x".repeat(300));
    assertThatCode(() -> start(Role.RELAY, folder)).doesNotThrowAnyException();
    assertThatThrownBy(() -> start(Role.ORIGIN, folder)).isInstanceOf(IOException.class);
  }

  @Test
  void aRelayRefusesAPathThatIsAFile(@TempDir Path dir) throws IOException {
    Path file = Files.createFile(dir.resolve("file"));
    assertThatThrownBy(() -> start(Role.RELAY, file))
        .isInstanceOf(FileAlreadyExistsException.class);
  }
}
