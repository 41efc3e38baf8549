package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.soon;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.net.Transport;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Callers that ask for much and read nothing, against real processes with small heaps. */
class GreedyCallersTest {
  private static final int ROWS = 20_000;
  private static final String ALL_KEYS =
      IntStream.range(0, ROWS)
          .mapToObj(row -> "\"user-" + row + "\"")
          .collect(Collectors.joining(",", "{\"keys\": [", "]}"));

  @TempDir static Path dir;
  private static ProcessCluster cluster;
  private static NodeProcess sidecar;
  private final List<Socket> callers = new ArrayList<>();

  @BeforeAll
  static void start() throws Exception {
    cluster = new ProcessCluster(dir, 1).start();
    sidecar = cluster.subscriber("bidder", "bidder").start();
    cluster.publish(ROWS, "x".repeat(1000));
    sidecar.awaitReady();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @AfterEach
  void hangUp() throws IOException {
    for (Socket caller : callers) {
      caller.close();
    }
    callers.clear();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void httpReadersThatNeverReadAreRefusedAndOthersServed(boolean atSidecar) throws Exception {
    NodeProcess node = atSidecar ? sidecar : cluster.origins.getFirst();
    String request =
        "POST /v1/read HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(ALL_KEYS.length(), ALL_KEYS);
    var answers = new ArrayList<String>();
    for (int i = 0; i < 60; i++) {
      answers.add(firstLine(call(node.port + 2, request)));
    }
    assertThat(answers).containsOnly("HTTP/1.1 200 OK", "HTTP/1.1 429 Too Many Requests");
    assertThat(node.post("/v1/read", "{\"keys\": [\"user-1\"]}").statusCode()).isEqualTo(200);
    hangUp();
    soon().until(() -> node.post("/v1/read", ALL_KEYS).statusCode() == 200);
  }

  @Test
  void redisReadersThatNeverReadAreRefusedAndOthersServed() throws Exception {
    String request = "HMGET user-1" + " t".repeat(ROWS) + "\r\n";
    var answers = new ArrayList<String>();
    for (int i = 0; i < 60; i++) {
      answers.add(firstLine(call(sidecar.port + 1, request)).split(" ", -1)[0]);
    }
    assertThat(answers).containsOnly("*" + ROWS, "-TRYAGAIN");
    assertThat(firstLine(call(sidecar.port + 1, "HGET user-1 t\r\n"))).isEqualTo("$1000");
    hangUp();
    soon().until(() -> firstLine(call(sidecar.port + 1, request)).equals("*" + ROWS));
  }

  @Test
  void nodesThatStopInTheMiddleOfAFrameAreDroppedAndTheStreamGoesOn() throws Exception {
    NodeProcess origin = cluster.origins.getFirst();
    byte[] hello = streamHello();
    byte[] frameStart = ByteBuffer.allocate(9).putInt(8 << 20).array();
    for (int i = 0; i < 400; i++) {
      Socket caller = call(origin.port, new String(hello, ISO_8859_1));
      assertThat(caller.getInputStream().readNBytes(hello.length)).hasSameSizeAs(hello);
      caller.getOutputStream().write(frameStart);
    }
    assertThat(callers.getLast().getInputStream().read()).isEqualTo(-1);
    assertThat(cluster.write("w", 1, "fresh", "1")).isEqualTo(200);
    soon()
        .until(() -> sidecar.post("/v1/read", "{\"keys\": [\"fresh\"]}").body().contains("\"t\""));
  }

  @Test
  void aRedisReaderGetsARowWithItsStalenessAndMaySetALimit() throws Exception {
    Socket reader = call(sidecar.port + 1, "TM.MAXSTALENESS 1000\r\nTM.HMGET user-1 missing\r\n");
    var replies = new BufferedReader(new InputStreamReader(reader.getInputStream(), UTF_8));
    assertThat(replies.readLine()).isEqualTo("+OK");
    assertThat(replies.lines().limit(6).collect(Collectors.joining(" ")))
        .matches("\\*4 :1 :\\d+ :\\d{1,3} \\*1 \\$-1");

    cluster.origins.getFirst().signal("STOP");
    try {
      soon().until(() -> ask(reader, replies, "EXISTS user-1").startsWith("-STALE"));
      assertThat(firstLine(call(sidecar.port + 1, "EXISTS user-1\r\n"))).isEqualTo(":1");
    } finally {
      cluster.origins.getFirst().signal("CONT");
    }
    soon().until(() -> ask(reader, replies, "EXISTS user-1").equals(":1"));
  }

  @Test
  void aDumpSaysHowStaleItIs() throws Exception {
    Callable<Long> staleness = () -> sidecar.firstLine("/v1/dump").path("staleness_ms").asLong(-1);
    soon().until(staleness, millis -> millis >= 0 && millis < 1000);

    cluster.origins.getFirst().signal("STOP");
    try {
      soon().until(staleness, millis -> millis > 1000);
    } finally {
      cluster.origins.getFirst().signal("CONT");
    }
    soon().until(staleness, millis -> millis >= 0 && millis < 1000);
  }

  /** What this build's nodes first send, as heard by a socket that one of them calls. */
  private static byte[] streamHello() throws IOException {
    try (var ear = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var node = new Transport(null, null, Throwable::printStackTrace)) {
      var deaf =
          new Link.Receiver() {
            @Override
            public void onFrame(byte[] frame) {}

            @Override
            public void onClose(String reason) {}
          };
      var env = node.streamEnv();
      env.loop()
          .execute(
              () -> env.network().connect("127.0.0.1:" + ear.getLocalPort(), Plane.STREAM, deaf));
      try (Socket heard = ear.accept()) {
        var bytes = new byte[64];
        return Arrays.copyOf(bytes, heard.getInputStream().read(bytes));
      }
    }
  }

  private static String ask(Socket socket, BufferedReader replies, String command)
      throws IOException {
    socket.getOutputStream().write((command + "\r\n").getBytes(UTF_8));
    return replies.readLine();
  }

  private Socket call(int port, String request) throws IOException {
    var socket = new Socket();
    callers.add(socket);
    socket.setReceiveBufferSize(4096);
    socket.setSoTimeout(30_000);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    socket.getOutputStream().write(request.getBytes(ISO_8859_1));
    return socket;
  }

  private static String firstLine(Socket socket) throws IOException {
    return String.valueOf(
        new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine());
  }
}
