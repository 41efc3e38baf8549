package io.tidemark.cli.accidents;

import static java.net.InetAddress.getLoopbackAddress;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.net.FileTrees;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The folder is of release a24d765: one row {@code a} with n = 1, published, then n + 5. */
class ReleasedOriginTest {
  private static final String LOG_ID = "4a6c9657-d18e-4468-965c-86072be89ac1";

  @TempDir Path dir;

  /** That release reads eight bytes, and answers with its own only if it knows the plane. */
  @Test
  void aPeerThatStillRunsTheReleaseIsNamedAsSuch() throws Exception {
    try (var cluster = new ProcessCluster(dir, 3);
        var old = new ServerSocket(cluster.origins.getLast().port, 50, getLoopbackAddress())) {
      Thread.startVirtualThread(() -> {
        while (!old.isClosed()) {
          try (Socket caller = old.accept()) {
            byte[] hello = caller.getInputStream().readNBytes(24);
            if (hello.length == 24 && hello[5] < 5) {
              hello[4] = 1;
              caller.getOutputStream().write(hello, 0, 8);
            }
          } catch (IOException _) {
            // The caller has gone, or the test is over.
          }
        }
      });
      NodeProcess upgraded = cluster.origins.getFirst().start();

      NodeProcess.soon()
          .untilAsserted(() ->
              assertThat(upgraded.get("/readyz").toString())
                  .contains("origin-3 (transport format version 1"));
    }
  }

  /** Release 0.2.0 wrote no high-water mark. It was killed with the same row, and its log open. */
  @Test
  void aFolderWithNoMarkIsKnownByItsTables() throws Exception {
    ReleasedSite.unpack("one-origin-killed-9d193e5a", dir);
    try (var cluster = ReleasedSite.origins(dir, 1)) {
      NodeProcess origin = cluster.origins.getFirst();
      List<String> lost = List.of("journal", "log");
      for (String name : lost) {
        Files.move(origin.dir.resolve(name), dir.resolve(name));
      }
      Path output = Path.of(origin.dir + ".log");
      origin.start();
      NodeProcess.soon()
          .until(() -> !origin.isAlive() || Files.readString(output).contains("-> ready"));
      assertThat(output)
          .content()
          .doesNotContain("-> ready")
          .contains("this folder holds data of log");

      for (String name : lost) {
        FileTrees.delete(origin.dir.resolve(name));
        Files.move(dir.resolve(name), origin.dir.resolve(name));
      }
      assertThat(origin.start().awaitReady().post("/v1/read", "{\"keys\": [\"a\"]}").body())
          .contains("\"position\":1", "[{\"n\":\"6\"}]");
    }
  }

  @Test
  void aFolderThatRatisWroteKeepsItsLog() throws Exception {
    ReleasedSite.unpack("one-origin-a24d765", dir);
    try (var cluster = ReleasedSite.origins(dir, 1).start()) {
      NodeProcess origin = cluster.origins.getFirst();
      assertThat(origin.dir.resolve("journal")).isNotEmptyDirectory();
      assertThat(origin.get("/v1/fleet").get("log_id").asString()).isEqualTo(LOG_ID);
      assertThat(cluster.write("w", 1, "b", "new")).isEqualTo(200);
      assertThat(origin.post("/v1/read", "{\"keys\": [\"a\", \"b\"]}").body())
          .contains("\"position\":2", "[{\"n\":\"6\"},{\"t\":\"new\"}]");
    }
  }
}
