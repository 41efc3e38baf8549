package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Writer;
import io.tidemark.client.http.Call;
import io.tidemark.core.Change;
import io.tidemark.node.NodeOptions;
import io.tidemark.sidecar.SidecarNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Two origins start from one disk, so they have one log id and two histories. */
abstract class ForkedOrigins {
  @TempDir Path dir;
  OneOrigin lost;
  OneOrigin copy;

  static String row(String key) {
    return "{\"key\":\"%s\",\"tags\":{\"n\":\"1\"}}\n".formatted(key);
  }

  static void write(OneOrigin origin, Change... changes) {
    try (var writer = Writer.connect(List.of(origin.url()))) {
      writer.write(List.of(changes)).join();
    }
  }

  static Change add(String key) {
    return Change.increment(key, "n", 1);
  }

  static byte[] list(OneOrigin origin) {
    return origin.http().call(Call.get("/v1/erasures"));
  }

  static Outcome ok(Outcome outcome) {
    assertThat(outcome.code()).as(outcome.err()).isZero();
    return outcome;
  }

  @BeforeEach
  void fork() throws IOException {
    Path first = Files.createDirectory(dir.resolve("lost"));
    try (var origin = new OneOrigin(first, row("ann") + row("bob") + row("carl"))) {
      write(origin, Change.erase("shared"), add("shared"));
      // Both histories then have the list's secret.
      await().until(() -> Arrays.equals(list(origin), list(origin)));
      ok(origin.run("cut", "--stamp", dir.resolve("before")));
    }
    try (Stream<Path> files = Files.walk(first)) {
      for (Path file : files.toList()) {
        Files.copy(file, dir.resolve("copy").resolve(first.relativize(file)));
      }
    }
    lost = new OneOrigin(first);
    copy = new OneOrigin(dir.resolve("copy"));
  }

  @AfterEach
  void stop() {
    lost.close();
    copy.close();
  }

  Path backUp(OneOrigin origin, String name, boolean fromSubscriber) throws Exception {
    Path to = dir.resolve(name);
    if (!fromSubscriber) {
      ok(origin.run("backup", "--to", to));
      return to;
    }
    var options = NodeOptions.loopback(dir.resolve(name + "-node"), name, List.of(origin.url()));
    try (var sidecar = SidecarNode.start(options)) {
      sidecar.subscriber().awaitPosition(origin.head(), Duration.ofMinutes(1));
      ok(origin.run("backup", "--to", to, "--subscriber", sidecar.node().http()));
    }
    return to;
  }
}
