package io.tidemark.replica;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.simkit.Simulation;
import io.tidemark.store.Scan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoomTest {
  private final Simulation sim = new Simulation(1);
  private final Versions versions = new Versions(sim.host("origin"), sim.random());

  private void rewrite(String letter) {
    Map<String, String> row = Map.of("blob", letter.repeat(1000));
    versions.publish(rows -> IntStream.range(0, 30_000).forEach(i -> rows.put("b" + i, row)));
    versions.cutSnapshot();
  }

  @Test
  void aScanOfAnOldVersionDrainsNoHostThatHasRoomForTwo() {
    versions.chunksEach = 32;
    rewrite("a");
    try (var host = new Host(sim, versions)) {
      host.table = host.table.withMemoryCapBytes(86 << 20);
      host.start();
      sim.afterEachEvent(() -> assertThat(host.replica.draining()).isFalse());
      try (Scan _ = host.replica.table().scan()) {
        for (String letter : new String[] {"b", "c"}) {
          rewrite(letter);
          host.assertLevel();
        }
      }
    }
  }

  @Test
  void anAgentWhoseNewFileWasDeletedIsNeverReady(@TempDir Path folder) throws Exception {
    try (var host = new Host(sim, versions)) {
      host.sharedFile = folder.resolve("table");
      host.launch();
      Files.delete(folder.resolve("table.new"));

      assertThatThrownBy(() -> sim.runFor(ofSeconds(5))).hasStackTraceContaining("table.new");
      assertThat(host.replica.ready()).isFalse();
    }
  }
}
