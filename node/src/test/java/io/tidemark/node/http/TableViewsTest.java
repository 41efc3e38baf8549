package io.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.TableName;
import io.tidemark.net.Address;
import io.tidemark.net.tls.Permission;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableViewsTest {
  @Test
  void manyModestCallersOfOneTableLeaveMemoryForAnothers() throws Exception {
    var release = new CompletableFuture<Void>();
    var holding = new Semaphore(0);
    Duration minute = Duration.ofMinutes(1);
    try (var server =
            new HttpServer(
                Address.ANY_LOOPBACK_PORT,
                null,
                1,
                new HttpLimits(100, minute, minute, minute, 20_000_000));
        var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      server
          .table(new TableName("busy"))
          .get(
              "/hold",
              Permission.OPEN,
              request -> {
                try {
                  request.hold(1_000_000);
                } finally {
                  holding.release();
                }
                release.join();
                return Response.json(Map.of());
              });
      server.get(
          "/hold",
          Permission.OPEN,
          request -> {
            request.hold(2_000_000);
            return Response.json(Map.of());
          });
      server.start();
      Function<String, CompletableFuture<Integer>> ask =
          query ->
              client
                  .sendAsync(
                      HttpRequest.newBuilder(URI.create(server.url() + "/hold" + query)).build(),
                      HttpResponse.BodyHandlers.discarding())
                  .thenApply(HttpResponse::statusCode);

      var flood = Stream.generate(() -> ask.apply("?table=busy")).limit(30).toList();
      holding.acquire(30);
      int quiet = ask.apply("").join();
      release.complete(null);

      assertThat(flood).map(CompletableFuture::join).containsOnly(200, 429);
      assertThat(quiet).isEqualTo(200);
    }
  }
}
