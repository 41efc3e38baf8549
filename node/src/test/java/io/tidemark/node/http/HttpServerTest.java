package io.tidemark.node.http;

import static io.tidemark.net.tls.Permission.READ;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Failures;
import io.tidemark.net.Address;
import io.tidemark.net.http.Body;
import io.tidemark.node.Metrics;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HttpServerTest {
  private static final Duration SHORT = Duration.ofMillis(300);
  private static final String CHUNKED = " HTTP/1.1\nTransfer-Encoding: chunked\n";

  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final HttpServer server = server(HttpLimits.defaults());
  private final Origins caller = caller(server);

  HttpServerTest() throws IOException {}

  private HttpServer server(HttpLimits limits) throws IOException {
    var made = new HttpServer(Address.ANY_LOOPBACK_PORT, null, 1, limits);
    opened.push(made);
    made.post("/echo", READ, request -> Response.of(Response.BINARY, request.bytes(2 << 20)));
    made.start();
    return made;
  }

  private Origins caller(HttpServer... servers) {
    var made = new Origins(Arrays.stream(servers).map(HttpServer::url).toList(), null);
    opened.push(made);
    return made;
  }

  @AfterEach
  void stop() {
    Failures.closeAll(opened);
  }

  private static Socket connect(HttpServer to, String request) throws IOException {
    var socket = new Socket(to.address().host(), to.address().port());
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(request.replace("\n", "\r\n").getBytes(UTF_8));
    return socket;
  }

  private static String raw(HttpServer to, String request) throws IOException {
    try (var socket = connect(to, request)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  /** Chunks of a mebibyte, without the empty one that ends a body. */
  private static void sendChunks(Socket socket, int count) throws IOException {
    socket
        .getOutputStream()
        .write(("100000\r\n" + "x".repeat(1 << 20) + "\r\n").repeat(count).getBytes(UTF_8));
  }

  private String post(String headers) throws IOException {
    return raw(
        server, "POST /echo HTTP/1.1\n" + headers + "\nConnection: close\nContent-Length: 2\n\nhi");
  }

  @Test
  void bodiesStreamBothWays() throws IOException {
    server.post(
        "/count/{name}",
        READ,
        request -> {
          long bytes = request.stream(Long.MAX_VALUE).transferTo(OutputStream.nullOutputStream());
          return Response.streaming(
              Response.BINARY,
              out -> {
                out.write((request.pathParameter("name") + request.query("q")).getBytes(UTF_8));
                out.write(new byte[(int) bytes]);
              });
        });
    Call call = Call.post("/count/a%20b").query("q", "é&").body(Call.BINARY, new byte[30_000_000]);
    for (int again = 0; again < 2; again++) {
      try (var reply = caller.open(call)) {
        assertThat(new String(reply.body().readNBytes(6), UTF_8)).isEqualTo("a bé&");
        assertThat(reply.body().transferTo(OutputStream.nullOutputStream())).isEqualTo(30_000_000);
      }
    }
  }

  @Test
  void aReaderThatStopsHoldsBackTheProducerAndIsDropped() throws Exception {
    var impatient = server(new HttpLimits(10, Duration.ofMinutes(1), SHORT, SHORT, 1 << 20));
    var produced = new CompletableFuture<Integer>();
    impatient.get(
        "/endless",
        READ,
        _ ->
            Response.streaming(
                Response.BINARY,
                out -> {
                  int megabytes = 0;
                  try {
                    for (; megabytes < 1000; megabytes++) {
                      out.write(new byte[1 << 20]);
                    }
                  } finally {
                    produced.complete(megabytes);
                  }
                }));
    try (var _ = connect(impatient, "GET /endless HTTP/1.1\n\n")) {
      assertThat(produced.get(20, TimeUnit.SECONDS)).isLessThan(50);
    }
  }

  @Test
  void aBodyThatFailsHalfwayIsNeverTakenForWhole() throws IOException {
    var outcome = new CompletableFuture<Long>();
    Body failing =
        out -> {
          try (out) {
            out.write(new byte[1 << 20]);
            throw new IOException("disk error");
          }
        };
    server.get("/half", READ, _ -> Response.streaming(Response.BINARY, failing));
    server.post(
        "/half",
        READ,
        request -> {
          outcome
              .completeAsync(() -> {
                try {
                  return request.stream(1 << 30).transferTo(OutputStream.nullOutputStream());
                } catch (IOException e) {
                  return -1L;
                }
              })
              .join();
          return Response.json(Map.of());
        });
    assertThatThrownBy(() -> caller.call(Call.get("/half").retryFor(Duration.ZERO)))
        .isInstanceOf(UnavailableException.class);
    try (var socket = connect(server, "POST /half" + CHUNKED + "\n")) {
      sendChunks(socket, 1);
    }
    assertThat(outcome.orTimeout(20, TimeUnit.SECONDS).join()).isEqualTo(-1);
  }

  @Test
  void anOversizedBodyIsRefusedWhetherOrNotItsLengthIsDeclared() throws IOException {
    for (int mebibytes : List.of(20, 100)) {
      assertThatThrownBy(() -> caller.call(Call.post("/echo").json(new byte[mebibytes << 20])))
          .isInstanceOfSatisfying(
              RefusedException.class, e -> assertThat(e.code()).isEqualTo("too_large"));
      assertThat(caller.call(Call.post("/echo").json(new byte[3]))).hasSize(3);
    }
    try (var socket = connect(server, "POST /echo" + CHUNKED + "\n")) {
      sendChunks(socket, 3);
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 413");
    }
  }

  @Test
  void theConnectionOfARefusedChunkedBodyServesTheNextRequest() throws IOException {
    try (var socket = connect(server, "POST /echo" + CHUNKED + "\n")) {
      sendChunks(socket, 20);
      String next = "POST /echo HTTP/1.1\r\nConnection: close\r\nContent-Length: 2\r\n\r\nhi";
      socket.getOutputStream().write(("0\r\n\r\n" + next).getBytes(UTF_8));
      assertThat(socket.getInputStream().readAllBytes())
          .asString()
          .startsWith("HTTP/1.1 413")
          .containsSubsequence("too_large", "HTTP/1.1 200")
          .endsWith("hi");
    }
  }

  @Test
  void aChunkedBodyTooLongToDiscardIsRefusedBeforeItsConnectionEnds() throws Exception {
    try (var socket = connect(server, "POST /echo" + CHUNKED + "\n")) {
      var sending =
          new FutureTask<>(() -> {
            for (int mebibyte = 0; mebibyte < 100; mebibyte++) {
              sendChunks(socket, 1);
            }
            return true;
          });
      Thread.startVirtualThread(sending);
      var answer = new ByteArrayOutputStream();
      try {
        socket.getInputStream().transferTo(answer);
      } catch (SocketException _) {
        // Closing with bytes unread resets the connection.
      }
      assertThat(answer.toString(UTF_8)).startsWith("HTTP/1.1 413").contains("too_large");
      await().until(sending::isDone);
    }
    assertThat(caller.call(Call.post("/echo").json(new byte[3]))).hasSize(3);
  }

  @Test
  void aCallerThatWaitsToBeAskedForItsBodyIsAskedOnlyIfItIsWanted() throws IOException {
    String waits = CHUNKED + "Connection: close\nExpect: 100-continue\n\n";
    assertThat(raw(server, "POST /nothing" + waits)).startsWith("HTTP/1.1 404");
    try (var socket = connect(server, "POST /echo" + waits)) {
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 100");
      socket.getOutputStream().write("2\r\nhi\r\n0\r\n\r\n".getBytes(UTF_8));
      assertThat(socket.getInputStream().readAllBytes())
          .asString()
          .contains("HTTP/1.1 200")
          .endsWith("hi");
    }
  }

  @Test
  void aCallerThatSendsAllOfAHugeBodyBeforeItReadsStillGetsTheRefusal() throws IOException {
    int mebibytes = 100;
    String head = "POST /echo HTTP/1.1\nContent-Length: " + (mebibytes << 20) + "\n\n";
    try (var socket = connect(server, head)) {
      byte[] piece = new byte[1 << 20];
      for (int i = 0; i < mebibytes; i++) {
        socket.getOutputStream().write(piece);
      }
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 413")
          .contains("too_large");
    }
  }

  @Test
  void bodiesInMemoryShareOneBudget() throws IOException {
    var small =
        server(
            new HttpLimits(
                10, Duration.ofMinutes(1), Duration.ofMinutes(1), Duration.ofMinutes(1), 1000));
    String second =
        "POST /echo HTTP/1.1\nConnection: close\nContent-Length: 600\n\n" + "x".repeat(600);
    var holding = new CompletableFuture<Void>();
    var release = new CompletableFuture<Response>();
    small.post(
        "/hold",
        READ,
        request -> {
          request.bytes(1000);
          holding.complete(null);
          return release.get();
        });
    try (var _ = connect(small, second.replace("echo", "hold"))) {
      holding.join();
      assertThat(raw(small, second)).startsWith("HTTP/1.1 429").contains("Retry-After: 1");
      release.complete(Response.json(Map.of()));
      await().until(() -> raw(small, second).startsWith("HTTP/1.1 200"));
    }
  }

  @Test
  void silentAndSurplusConnectionsAreClosed() throws IOException {
    var impatient = server(new HttpLimits(10, SHORT, SHORT, SHORT, 1000));
    assertThat(raw(impatient, "GET /ec")).isEmpty();
    assertThat(raw(impatient, "POST /echo HTTP/1.1\nContent-Length: 9\n\nab"))
        .startsWith("HTTP/1.1 408");
    var single = server(new HttpLimits(1, Duration.ofMinutes(1), SHORT, SHORT, 1000));
    try (var first = connect(single, "POST /echo HTTP/1.1\n\n")) {
      assertThat(first.getInputStream().read()).isEqualTo('H');
      assertThat(raw(single, "")).isEmpty();
    }
  }

  @Test
  void pipelinedRequestsAndMistakesGetAnswersInOrder() throws IOException {
    String answers =
        raw(
            server,
            "GET /nothing HTTP/1.1\n\nGET /echo HTTP/1.1\n\nGET /%zz/x?%zz HTTP/1.1\n\nnonsense\n\n");
    assertThat(answers)
        .containsSubsequence(
            "404", "not_found", "405", "wrong_method", "404", "400", "not valid HTTP");
  }

  @Test
  void aLongPipelineIsAnsweredToItsEnd() throws IOException {
    String answers = raw(server, "GET /nothing HTTP/1.1\n\n".repeat(1000) + "nonsense\n\n");
    assertThat(answers.split("not_found", -1)).hasSize(1001);
  }

  @Test
  void aWebPageCannotDriveANodeButCurlCan() throws IOException {
    String own = "Host: " + server.address();
    String json = "\nContent-Type: application/json";
    assertThat(post(own + "\nContent-Type: application/x-www-form-urlencoded")).endsWith("hi");
    assertThat(post(own + "\nOrigin: " + server.url() + json)).endsWith("hi");
    for (String headers :
        List.of(
            own + "\nOrigin: http://shop.example" + json,
            own + "\nOrigin: null" + json,
            own + "\nOrigin: http://127.0.0.1:1" + json,
            own + "\nSec-Fetch-Site: cross-site" + json,
            own + "\nOrigin: " + server.url() + "\nContent-Type: text/plain",
            "Host: shop.example\nOrigin: http://shop.example" + json,
            "Host: 127.0.0.1.shop.example" + json)) {
      assertThat(post(headers)).as(headers).startsWith("HTTP/1.1 403");
    }
  }

  @Test
  void aCallMovesPastOriginsThatAreDownStartingFrozenOrNotInCharge() throws IOException {
    var down = server(HttpLimits.defaults());
    down.close();
    var starting = new HttpServer();
    opened.push(starting);
    var frozen = server(HttpLimits.defaults());
    var thaw = new CompletableFuture<Response>();
    frozen.post("/job", READ, _ -> thaw.get());
    var follower = server(HttpLimits.defaults());
    follower.post(
        "/job",
        READ,
        _ -> {
          throw ApiException.unavailable("no leader");
        });
    server.post("/job", READ, request -> Response.of(Response.BINARY, request.bytes(10)));

    Call call = Call.post("/job").patience(Duration.ofSeconds(1)).body(Call.BINARY, new byte[] {1});
    assertThat(caller(down, starting, frozen, follower, server).call(call)).containsExactly(1);
    thaw.complete(Response.json(Map.of()));
  }

  @Test
  void anOriginThatTakesNoConnectionsIsNotWaitedForWhileAnotherAnswers() throws IOException {
    var loopback = InetAddress.getLoopbackAddress();
    // With its queue full, the kernel drops further attempts in silence, as a dead machine does.
    try (var dead = new ServerSocket(0, 1, loopback);
        var _ = new Socket(loopback, dead.getLocalPort());
        var _ = new Socket(loopback, dead.getLocalPort());
        var both = new Origins(List.of("127.0.0.1:" + dead.getLocalPort(), server.url()), null)) {
      server.get(
          "/busy",
          READ,
          _ -> {
            throw ApiException.unavailable("not now");
          });
      Call call = Call.get("/busy").patience(Duration.ofSeconds(1)).retryFor(Duration.ZERO);
      assertThatThrownBy(() -> both.call(call))
          .as("the dead one was still tried, but last")
          .hasMessageMatching(".*not now.*; .*:" + dead.getLocalPort() + ": no connection.*");
    }
  }

  @Test
  void aPatientCallLeavesAFrozenOriginButWaitsForOneThatIsAtWork() throws IOException {
    var probed = new CompletableFuture<Response>();
    server.get(
        "/healthz",
        READ,
        _ -> {
          probed.complete(Response.of(Response.BINARY, new byte[] {7}));
          return probed.get();
        });
    server.get("/slow", READ, _ -> probed.get());
    // The kernel accepts connections for a process that has stopped.
    try (var frozen = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        var both = new Origins(List.of("127.0.0.1:" + frozen.getLocalPort(), server.url()), null)) {
      var answer =
          CompletableFuture.supplyAsync(
              () -> both.call(Call.get("/slow").patience(Duration.ofHours(1))),
              Thread::startVirtualThread);
      assertThat(answer.orTimeout(30, TimeUnit.SECONDS).join()).containsExactly(7);
    }
  }

  @Test
  void aLabelStaysTextInMetrics() throws IOException {
    var metrics = new Metrics();
    metrics.gauge("offset", "Offsets.", "source", () -> Map.of("a\"} 1\nforged 2", 3));
    assertThat(
            new String(metrics.scrape().bytes(), UTF_8)
                .lines()
                .filter(line -> !line.startsWith("#")))
        .containsExactly("tidemark_offset{source=\"a\\\"} 1\\nforged 2\"} 3.0");
  }

  @Test
  void aFlagIsSetOnlyWhenItSaysSo() {
    server.get("/flag", READ, request -> Response.json(request.queryFlag("on")));
    Map.of("", false, "?on=false", false, "?on=0", false, "?on", true, "?on=true", true)
        .forEach((query, set) ->
            assertThat(caller.call(Call.get("/flag" + query))).asString().isEqualTo(set + "\n"));
    assertThatThrownBy(() -> caller.call(Call.get("/flag?on=no")))
        .hasMessageContaining("true or false");
  }

  @Test
  void aStreamThatIsCostlyToBeginIsRefusedBeforeThat() throws IOException {
    var small = server(new HttpLimits(10, Duration.ofMinutes(1), SHORT, SHORT, 6 << 20));
    var begun = new CompletableFuture<Void>();
    var release = new CompletableFuture<Response>();
    small.get(
        "/stream",
        READ,
        request -> {
          request.holdStream();
          begun.complete(null);
          return release.join();
        });
    String request = "GET /stream HTTP/1.1\nConnection: close\n\n";
    try (var _ = connect(small, request)) {
      begun.join();
      assertThat(raw(small, request)).startsWith("HTTP/1.1 429");
    } finally {
      release.complete(Response.json(Map.of()));
    }
  }
}
