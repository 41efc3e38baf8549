package io.tidemark.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The holder is a process of its own, as it would keep a copy of each of this one's files. */
class TripwiresTest {
  private record Events(BlockingQueue<String> seen) implements Link.Receiver {
    Events() {
      this(new LinkedBlockingQueue<>());
    }

    @Override
    public void onFrame(byte[] frame) {
      seen.add("frame");
    }

    @Override
    public void onClose(String reason) {
      seen.add(reason);
    }
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aTripwireLeavesTheSharedFilesAndLastsUntilItIsClosedOrItsProcessDies() throws Exception {
    var events = new Events();
    try (var server = new Transport(Address.ANY_LOOPBACK_PORT, null, Throwable::printStackTrace)) {
      server
          .streamEnv()
          .network()
          .listen(
              Plane.RAFT,
              link -> {
                link.send(new byte[1]);
                return events;
              });
      Process holder =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "--enable-native-access=ALL-UNNAMED",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Holder.class.getName(),
                  server.address())
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      try {
        assumeTrue(!"refused".equals(holder.inputReader().readLine()), "the kernel is too old");
        assertThat(holder.inputReader().readLine()).isEqualTo("set");
        assertThat(events.seen).isEmpty();

        holder.getOutputStream().close();
        assertThat(events.seen.take()).isEqualTo(Link.CLOSED_BY_PEER);
        assertThat(events.seen).isEmpty();
      } finally {
        holder.destroyForcibly().waitFor();
      }
      assertThat(events.seen.take()).isEqualTo(Link.CLOSED_BY_PEER);
    }
  }

  /** Sets two tripwires, and closes one once its input ends. */
  static final class Holder {
    public static void main(String[] server) throws Exception {
      System.out.println(Tripwires.start() ? "started" : "refused");
      Env env = new Transport(null, null, _ -> Runtime.getRuntime().halt(1)).streamEnv();
      Link first = set(env, server[0]);
      set(env, server[0]);
      System.out.println("set");
      System.in.readAllBytes();
      env.loop().execute(first::close);
      Thread.currentThread().join();
    }

    private static Link set(Env env, String server) throws Exception {
      var events = new Events();
      Link link =
          CompletableFuture.supplyAsync(
                  () -> env.network().connect(server, Plane.RAFT, events), env.loop())
              .get();
      events.seen.take();
      Set<String> before = sharedSockets();
      CompletableFuture.runAsync(
              () -> {
                link.send(new byte[1]); // Its write is then still to come.
                link.becomeTripwire();
              },
              env.loop())
          .thenRunAsync(() -> {}, env.loop())
          .get();
      while (sharedSockets().containsAll(before)) {
        Thread.sleep(10);
      }
      return link;
    }

    private static Set<String> sharedSockets() {
      var sockets = new HashSet<String>();
      for (File descriptor : new File("/proc/self/fd").listFiles()) {
        try {
          sockets.add(Files.readSymbolicLink(descriptor.toPath()).toString());
        } catch (IOException _) {
          // It has been closed.
        }
      }
      sockets.removeIf(target -> !target.startsWith("socket:"));
      return sockets;
    }
  }
}
