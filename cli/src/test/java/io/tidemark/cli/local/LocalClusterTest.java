package io.tidemark.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Call;
import io.tidemark.core.Role;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  private static final Layout SMALL = new Layout(1, 1, 0, 1, null, true, true);

  @TempDir Path dir;

  @Test
  void aKilledNodeStartsAgainOnAnEmptiedFolderAndAllLeaveCleanly() throws IOException {
    try (var cluster = LocalCluster.openOrCreate(dir)) {
      cluster.up(SMALL, null);
    }
    try (var cluster = LocalCluster.open(dir);
        var _ = HeldPorts.of(cluster);
        var caller = cluster.connect()) {
      try {
        assertThatThrownBy(() -> cluster.up(SMALL, null)).hasMessageContaining("is running");
        assertThatThrownBy(() -> cluster.start(List.of("relay-9"))).isInstanceOf(Failure.class);
        LocalNode relay = cluster.nodes(Role.RELAY).getFirst();
        assertThat(ProcessHandle.of(relay.pid()).orElseThrow().info().command().orElseThrow())
            .endsWith("/java");
        relay.kill();
        await().until(() -> !relay.alive());
        Files.move(Path.of(relay.dir()), dir.resolve("discarded"));

        assertThat(cluster.start(List.of("relay-1"))).containsExactly("relay-1");
        caller.callAt(
            URI.create(relay.http()), Call.get("/readyz").retryFor(Duration.ofMinutes(1)));
        var saved = Json.mapper().readTree(dir.resolve("cluster.json")).path("nodes").get(1);
        assertThat(saved.propertyNames()).contains("name", "role", "zone", "pid", "dir", "http");
        assertThat(saved.path("pid").asLong()).isNotEqualTo(relay.pid());
      } finally {
        cluster.down();
      }
      for (LocalNode node : cluster.description().nodes()) {
        assertThat(node.alive()).isFalse();
        assertThat(Files.readString(Path.of(node.log())))
            .contains(": stopped")
            .doesNotContain("ERROR");
      }
    }
  }

  @Test
  void aTakenPortIsNamedBeforeAnythingStarts() throws IOException {
    // Among free ports: beside an ephemeral one, any connection may hold another that it needs.
    int base;
    try (var free = SMALL.claimPorts(null)) {
      base = free.base();
    }
    try (var taken = new ServerSocket(base, 1, InetAddress.getLoopbackAddress());
        var cluster = LocalCluster.openOrCreate(dir)) {
      assertThatThrownBy(() -> cluster.up(SMALL, taken.getLocalPort()))
          .hasMessageContaining("port " + taken.getLocalPort());
    }
    assertThat(dir.resolve("cluster.json")).doesNotExist();
  }

  @Test
  void aProcessThatTookOverANodesNumberIsNotTheNode() {
    long own = ProcessHandle.current().pid();
    assertThat(
            new LocalNode(
                    "n", "relay", "z", own, "", "", null, "", "long ago", List.of(), List.of())
                .alive())
        .isFalse();
  }
}
