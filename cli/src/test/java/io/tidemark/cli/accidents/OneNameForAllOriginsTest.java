package io.tidemark.cli.accidents;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OneNameForAllOriginsTest {
  @Test
  void aSubscriberGetsPastADeadAddressAndAFrozenOne(@TempDir Path dir) throws Exception {
    Path hosts =
        Files.writeString(
            dir.resolve("hosts"),
            "127.0.0.2 localhost\n127.0.0.3 localhost\n127.0.0.1 localhost\n");
    try (var cluster = new ProcessCluster(dir, 1).start();
        var frozen =
            new ServerSocket(
                cluster.origins.getFirst().port + 2, 50, InetAddress.ofLiteral("127.0.0.3"))) {
      cluster.publish(10, "first");
      NodeProcess reader = cluster.subscriber("reader", "reader");
      reader.args.set(
          reader.args.indexOf("--origin") + 1, "http://localhost:" + frozen.getLocalPort());
      reader.jvmFlags.add("-Djdk.net.hosts.file=" + hosts);
      assertThat(reader.start().awaitReady().get("/v1/status").get("version").asLong()).isOne();
    }
  }
}
