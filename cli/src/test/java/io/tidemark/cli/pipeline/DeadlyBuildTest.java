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
import java.util.ArrayList;
import java.util.StringJoiner;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  void norDoesOneThatLeavesTwoOriginsDown(@TempDir Path dir) throws Exception {
    assertThat(publishPastDying(2, dir)).contains("the second origin that stopped");
  }

  @Test
  @ExpectedToFail(
      value = "that origin looks like a lost machine, which a publish must outlive",
      withExceptions = AssertionError.class)
  void norOneThatLeavesOneDown(@TempDir Path dir) throws Exception {
    publishPastDying(1, dir);
  }

  /** Gives the command's errors, and asserts that the healthy origin after those has no version. */
  private static String publishPastDying(int count, Path dir) throws IOException {
    var dying = new ArrayList<ServerSocket>();
    try (var healthy = new OneOrigin(dir)) {
      var origins = new StringJoiner(",");
      for (int i = 0; i < count; i++) {
        var origin = new ServerSocket(0, 1, LOOPBACK);
        dying.add(origin);
        origins.add("http://127.0.0.1:" + origin.getLocalPort());
        Thread.startVirtualThread(
            new FutureTask<>(() -> {
              dieOfAPublish(origin);
              return true;
            }));
      }
      origins.add(healthy.url());
      Path build = Files.writeString(dir.resolve("t.csv"), "key,v\nu,1\n");
      String errors = healthy.run("publish", build, "--at", 0, "--origin", origins).err();
      assertThat(healthy.run("versions", "--json").json().findValues("version")).isEmpty();
      return errors;
    } finally {
      for (ServerSocket origin : dying) {
        origin.close();
      }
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
