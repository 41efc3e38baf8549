package io.tidemark.cli.pipeline;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.OneOrigin;
import io.tidemark.cli.Outcome;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResumeTest {
  private static final int ROWS = 4000;
  private static final int NOISE_BYTES = 5000;
  private static final long PACKED_BYTES = (long) ROWS * NOISE_BYTES;

  @TempDir Path folder;

  @ParameterizedTest(name = "the retry's first answer is lost too: {0}")
  @ValueSource(booleans = {false, true})
  void aPublishWhoseConnectionsBreakGoesOnFromWhereItWas(boolean losesAnswer) throws IOException {
    var random = new SplittableRandom(1);
    List<String> rows = IntStream.range(0, ROWS).mapToObj(n -> row(n, random)).toList();
    Path table = Files.write(folder.resolve("table.jsonl"), rows);
    try (var origin = new OneOrigin(folder);
        var link = new BreakingLink(URI.create(origin.url()), PACKED_BYTES * 3 / 4, losesAnswer)) {
      Outcome outcome = Outcome.at(link.url(), "publish", table.toString(), "--at", "0", "--wait");

      assertThat(outcome.code()).as(outcome.err()).isZero();
      assertThat(outcome.err()).contains("starting again");
      assertThat(link.losesAnswer).isFalse();
      assertThat(link.sent.get()).isLessThan(PACKED_BYTES * 3 / 2);
      assertThat(origin.rows().stream().sorted().toList())
          .isEqualTo(rows.stream().sorted().toList());
      await().untilAsserted(() -> assertThat(folder.resolve("origin/scratch")).isEmptyDirectory());
    }
  }

  private static String row(int number, SplittableRandom random) {
    var noise = new byte[NOISE_BYTES];
    random.nextBytes(noise);
    return "{\"key\":\"u%d\",\"tags\":{\"v\":\"%s\"}}"
        .formatted(number, HexFormat.of().formatHex(noise));
  }

  /** Drops its callers once, after so many bytes. The server is not told, as after a failover. */
  private static final class BreakingLink implements AutoCloseable {
    final AtomicLong sent = new AtomicLong();

    /** Whether it has yet to drop the caller who is told, after the break, of an upload's name. */
    final AtomicBoolean losesAnswer;

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Queue<Socket> callers = new ConcurrentLinkedQueue<>();
    private final Queue<Socket> onward = new ConcurrentLinkedQueue<>();
    private final long breakAt;

    BreakingLink(URI server, long breakAt, boolean losesAnswer) throws IOException {
      this.losesAnswer = new AtomicBoolean(losesAnswer);
      this.breakAt = breakAt;
      Thread.startVirtualThread(() -> {
        try {
          while (true) {
            Socket caller = listener.accept();
            var socket = new Socket(server.getHost(), server.getPort());
            callers.add(caller);
            onward.add(socket);
            Thread.startVirtualThread(() -> copy(caller, socket, true));
            Thread.startVirtualThread(() -> copy(socket, caller, false));
          }
        } catch (IOException e) {
          // The test is over.
        }
      });
    }

    String url() {
      return "http://127.0.0.1:" + listener.getLocalPort();
    }

    private void copy(Socket from, Socket to, boolean up) {
      var buffer = new byte[1 << 16];
      try {
        for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
          if (up) {
            pass(from, count);
          } else if (sent.get() >= breakAt
              && new String(buffer, 0, count, ISO_8859_1).contains("\"upload\"")
              && losesAnswer.getAndSet(false)) {
            to.close();
          }
          to.getOutputStream().write(buffer, 0, count);
        }
        if (!up) {
          to.close();
        }
      } catch (IOException e) {
        // The link broke.
      }
    }

    /**
     * Nothing passes during the break. Otherwise the retry could reach the server on a connection
     * that is yet to be dropped, which is a second break.
     */
    private synchronized void pass(Socket caller, int count) throws IOException {
      if (caller.isClosed()) {
        throw new IOException("dropped");
      }
      long before = sent.getAndAdd(count);
      if (before < breakAt && before + count >= breakAt) {
        closeAll(callers);
      }
    }

    private static void closeAll(Queue<Socket> sockets) throws IOException {
      for (Socket socket : List.copyOf(sockets)) {
        socket.close();
      }
    }

    @Override
    public void close() throws IOException {
      listener.close();
      closeAll(callers);
      closeAll(onward);
    }
  }
}
