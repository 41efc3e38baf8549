package io.tidemark.cli.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.OneOrigin;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeadlyBuildTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @Test
  void aBuildThatKillsAnOriginAgainAfterItsRestartReachesNoOther(@TempDir Path dir)
      throws Exception {
    try (var healthy = new OneOrigin(dir);
        var first = new ServerSocket(0, 1, LOOPBACK)) {
      int port = first.getLocalPort();
      var lives =
          new FutureTask<>(() -> {
            dieOfAPublish(first);
            Thread.sleep(4_000); // Its restart.
            dieOfAPublish(new ServerSocket(port, 1, LOOPBACK));
            return true;
          });
      Thread.startVirtualThread(lives);
      Path build = Files.writeString(dir.resolve("t.csv"), "key,v\nu,1\n");
      String origins = "http://127.0.0.1:" + port + "," + healthy.url();

      assertThat(healthy.run("publish", build, "--at", 0, "--origin", origins).err())
          .contains("has stopped twice");
      assertThat(healthy.run("versions", "--json").json().findValues("version")).isEmpty();
    }
  }

  private static void dieOfAPublish(ServerSocket origin) throws IOException {
    while (!origin.isClosed()) {
      try (Socket caller = origin.accept()) {
        var request = new byte[1 << 16];
        int length = Math.max(0, caller.getInputStream().read(request));
        if (new String(request, 0, length, UTF_8).contains("/v1/publish")) {
          origin.close();
        }
        String answer =
            "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 14\r\n\r\n{\"upload\":\"u\"}";
        caller.getOutputStream().write(answer.getBytes(UTF_8));
        caller.shutdownOutput();
        caller.getInputStream().readAllBytes();
      }
    }
  }
}
