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
            dieOfAPublish(first, End.UNKNOWN);
            Thread.sleep(4_000); // Its restart.
            dieOfAPublish(new ServerSocket(port, 1, LOOPBACK), End.UNKNOWN);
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
    assertThat(publishPastDying(2, End.KILLED, dir)).contains("the second origin that stopped");
  }

  @Test
  void norOneThatLeavesOneDown(@TempDir Path dir) throws Exception {
    assertThat(publishPastDying(1, End.UNKNOWN, dir)).contains("which may be the cause");
  }

  @Test
  void norOneWhoseOriginRanOutOfHeap(@TempDir Path dir) throws Exception {
    assertThat(publishPastDying(1, End.OUT_OF_HEAP, dir)).contains("which may be the cause");
  }

  /** How long an origin says that it would hang, and how long it does. */
  private record End(int statedMillis, int hangsMillis) {
    static final End UNKNOWN = new End(0, 0);
    static final End KILLED = new End(5000, 0);
    static final End OUT_OF_HEAP = new End(500, 500);
  }

  /** Gives the command's errors, and asserts that the healthy origin after those has no version. */
  private static String publishPastDying(int count, End end, Path dir) throws IOException {
    var dying = new ArrayList<ServerSocket>();
    try (var healthy = new OneOrigin(dir)) {
      var origins = new StringJoiner(",");
      for (int i = 0; i < count; i++) {
        var origin = new ServerSocket(0, 1, LOOPBACK);
        dying.add(origin);
        origins.add("http://127.0.0.1:" + origin.getLocalPort());
        Thread.startVirtualThread(
            new FutureTask<>(() -> {
              dieOfAPublish(origin, end);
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

  private static void dieOfAPublish(ServerSocket origin, End end)
      throws IOException, InterruptedException {
    while (!origin.isClosed()) {
      try (Socket caller = origin.accept()) {
        var request = new byte[1 << 16];
        int length = Math.max(0, caller.getInputStream().read(request));
        if (new String(request, 0, length, UTF_8).contains("/v1/publish")) {
          origin.close();
        }
        String answer =
            "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{\"upload\":\"u\"%s}\n"
                .formatted(end.statedMillis == 0 ? "" : ",\"last_silence_ms\":" + end.statedMillis);
        caller.getOutputStream().write(answer.getBytes(UTF_8));
        Thread.sleep(origin.isClosed() ? end.hangsMillis : 0);
        caller.shutdownOutput();
        caller.getInputStream().readAllBytes();
      }
    }
  }
}
