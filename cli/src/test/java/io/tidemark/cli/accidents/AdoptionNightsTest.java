package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.soon;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfSystemProperty(named = "long", matches = "true")
class AdoptionNightsTest {
  private static Path table(Path dir) throws Exception {
    var random = new Random(1);
    var rows = new ArrayList<String>();
    byte[] value = new byte[1000];
    for (int row = 0; row < 15_000; row++) {
      random.nextBytes(value);
      rows.add(
          "{\"key\": \"user-%d\", \"tags\": {\"t\": \"%s\"}}"
              .formatted(row, HexFormat.of().formatHex(value)));
    }
    return Files.write(dir.resolve("rows.jsonl"), rows);
  }

  private static Set<String> rows(NodeProcess host) throws Exception {
    List<String> dump = host.lines("/v1/dump");
    return new HashSet<>(dump.subList(1, dump.size()));
  }

  private static long status(NodeProcess host, String field) throws Exception {
    return host.get("/v1/status").get(field).asLong();
  }

  @Test
  void afterARestoreAHostFetchesOnlyWhatDiffers(@TempDir Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 1).start()) {
      cluster.run("publish", table(dir), "--at", 0);
      NodeProcess host = cluster.subscriber("host", "host").start().awaitReady();
      cluster.run("backup", "--to", dir.resolve("backup"));
      Set<String> backedUp = rows(host);
      soon().until(() -> cluster.write("w", 1, "user-1", "lost") == 200);
      soon().until(() -> cluster.write("w", 2, "newcomer", "lost") == 200);
      soon().until(() -> status(host, "position") == 2);
      long whole = status(host, "bulk_bytes_received");
      Path checkpoint = host.dir.resolve("checkpoint");
      byte[] former = soon().until(() -> Files.readAllBytes(checkpoint), _ -> true);

      NodeProcess origin = cluster.origins.getFirst();
      origin.close();
      Files.move(origin.dir, dir.resolve("lost"));
      origin.start().awaitReady();
      cluster.run("restore", "--from", dir.resolve("backup"));
      soon().until(() -> cluster.run("adopt", "--dry-run").out().contains("furthest is host"));
      cluster.run("adopt");
      soon().until(() -> status(host, "position") < 2);

      long fetched = status(host, "bulk_bytes_received") - whole;
      System.out.printf("fetched %d of %d bytes%n", fetched, whole);
      assertThat(fetched).isBetween(1L, whole / 6);
      assertThat(rows(host).equals(backedUp)).isTrue();

      soon().untilAsserted(() -> assertThat(Files.readAllBytes(checkpoint)).isNotEqualTo(former));
      host.close();
      assertThat(status(host.start().awaitReady(), "snapshot_loads")).isZero();
      assertThat(rows(host).equals(backedUp)).isTrue();
    }
  }
}
