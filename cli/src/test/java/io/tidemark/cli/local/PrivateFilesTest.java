package io.tidemark.cli.local;

import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static java.nio.file.attribute.PosixFilePermissions.fromString;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Outcome;
import io.tidemark.client.Subscriber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
  private static final List<String> NODES = List.of("origin-1", "relay-1", "subscriber-1");

  @TempDir Path dir;

  @Test
  void noOtherUserCanReadWhatANodeKeepsInAnOpenFolder() throws Exception {
    var folders = new ArrayList<>(NODES.stream().map(dir::resolve).toList());
    folders.add(dir.resolve("embedded"));
    var notOurs = new ArrayList<Path>();
    for (Path folder : folders) {
      notOurs.add(Files.writeString(Files.createDirectory(folder).resolve("notes.txt"), "mine"));
      openToAll(folder);
    }
    Path table = Files.writeString(dir.resolve("t.jsonl"), "{\"key\":\"k\",\"tags\":{}}\n");
    try (var cluster = LocalCluster.openOrCreate(dir)) {
      cluster.up(new Layout(1, 1, 1, 1, null, false, true), null);
      try (var _ = HeldPorts.of(cluster)) {
        String origin = cluster.description().origin();
        assertThat(Outcome.at(origin, "publish", table.toString(), "--at", "0", "--wait").code())
            .isZero();
        embed(origin);
        cluster.down();
        assertThat(readable(folders)).containsExactlyInAnyOrderElementsOf(notOurs);

        // As earlier releases left them.
        for (Path folder : folders) {
          openToAll(folder);
        }
        cluster.start(NODES);
        embed(origin);
        assertThat(Outcome.at(origin, "publish", table.toString(), "--at", "0", "--wait").code())
            .isZero();
      } finally {
        cluster.down();
      }
    }
    assertThat(readable(folders)).containsExactlyInAnyOrderElementsOf(notOurs);
  }

  private void embed(String origin) throws Exception {
    try (var subscriber =
        Subscriber.builder().origins(List.of(origin)).directory(dir.resolve("embedded")).start()) {
      subscriber.awaitReady(Duration.ofMinutes(1));
    }
  }

  private static void openToAll(Path folder) throws IOException {
    try (var tree = Files.walk(folder)) {
      for (Path path : tree.toList()) {
        Files.setPosixFilePermissions(
            path, fromString(Files.isDirectory(path) ? "rwxr-xr-x" : "rw-r--r--"));
      }
    }
  }

  /** The files that others may read, and that lie in no folder closed to them. */
  private static List<Path> readable(List<Path> paths) throws IOException {
    var found = new ArrayList<Path>();
    for (Path path : paths) {
      if (Collections.disjoint(
          Files.getPosixFilePermissions(path), Set.of(GROUP_READ, OTHERS_READ))) {
        continue;
      }
      if (Files.isDirectory(path)) {
        try (var entries = Files.list(path)) {
          found.addAll(readable(entries.toList()));
        }
      } else {
        found.add(path);
      }
    }
    return found;
  }
}
