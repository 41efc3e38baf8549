package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.client.http.Call;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;

/** A reverse proxy that ends every answer properly, whatever a test has done to it. */
final class HttpProxy implements AutoCloseable {
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<String, Queue<Runnable>> before = new ConcurrentHashMap<>();
  private final Map<String, Queue<UnaryOperator<byte[]>>> edits = new ConcurrentHashMap<>();
  private final Map<String, Call> seen = new ConcurrentHashMap<>();
  private final Map<String, byte[]> bodies = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Void>> blocked = new ConcurrentHashMap<>();
  private final Queue<Call> orders = new ConcurrentLinkedQueue<>();
  private volatile String target;

  HttpProxy(String target) throws IOException {
    this.target = target;
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::pass);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  void leadTo(String url) {
    target = url;
  }

  /** Runs this before the next request for the path is passed on. */
  void before(String path, Runnable action) {
    before.computeIfAbsent(path, _ -> new ConcurrentLinkedQueue<>()).add(action);
  }

  /** Hangs up on every request for the path from now on. Completes at the first. */
  CompletableFuture<Void> block(String path) {
    return blocked.computeIfAbsent(path, _ -> new CompletableFuture<>());
  }

  /** The last request for the path, without its body. */
  Call last(String path) {
    return seen.get(path);
  }

  Call lastWithBody(String path) {
    byte[] body = bodies.get(path);
    return body.length == 0 ? last(path) : last(path).json(body);
  }

  /** Every request so far that was no {@code GET}. */
  List<Call> orders() {
    return List.copyOf(orders);
  }

  /** Changes the next answer for the path. */
  void edit(String path, UnaryOperator<byte[]> edit) {
    edits.computeIfAbsent(path, _ -> new ConcurrentLinkedQueue<>()).add(edit);
  }

  /** Ends the next answer for the path after its first line. */
  void cut(String path) {
    edit(path, body -> Arrays.copyOf(body, new String(body, ISO_8859_1).indexOf('\n') + 1));
  }

  private static <T> T next(Map<String, Queue<T>> all, String path, T otherwise) {
    T next = all.getOrDefault(path, new ConcurrentLinkedQueue<>()).poll();
    return next == null ? otherwise : next;
  }

  private void pass(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      if (blocked.containsKey(path)) {
        block(path).complete(null);
        return;
      }
      next(before, path, () -> {}).run();
      String asked = exchange.getRequestURI().toString();
      seen.put(path, Call.of(exchange.getRequestMethod(), asked));
      byte[] sent = exchange.getRequestBody().readAllBytes();
      bodies.put(path, sent);
      if (!exchange.getRequestMethod().equals("GET")) {
        Call order = Call.of(exchange.getRequestMethod(), asked);
        String type = exchange.getRequestHeaders().getFirst("Content-Type");
        orders.add(type == null ? order : order.body(type, sent));
      }
      var content = HttpRequest.BodyPublishers.ofByteArray(sent);
      var answer =
          client.send(
              HttpRequest.newBuilder(URI.create(target + asked))
                  .method(exchange.getRequestMethod(), content)
                  .build(),
              HttpResponse.BodyHandlers.ofInputStream());
      // A publish goes on only once its command has read the first events.
      InputStream body =
          path.equals("/v1/publish")
              ? answer.body()
              : new ByteArrayInputStream(
                  next(edits, path, UnaryOperator.identity()).apply(answer.body().readAllBytes()));
      answer
          .headers()
          .map()
          .forEach((name, values) -> {
            if (name.startsWith("tidemark") || name.equals("content-type")) {
              exchange.getResponseHeaders().put(name, values);
            }
          });
      exchange.sendResponseHeaders(answer.statusCode(), 0);
      byte[] piece = new byte[1 << 16];
      for (int count; (count = body.read(piece)) >= 0; ) {
        exchange.getResponseBody().write(piece, 0, count);
        exchange.getResponseBody().flush();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    server.stop(0);
    client.shutdownNow();
  }
}
