package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Subscriber;
import io.tidemark.client.SubscriberBuilder;
import io.tidemark.client.View;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmbeddedHttpTest {
  @TempDir Path dir;

  private SubscriberBuilder bidder(OneOrigin origin, String http) {
    return Subscriber.builder()
        .origins(origin.url())
        .directory(dir.resolve("bidder"))
        .name("bidder")
        .http(http);
  }

  @Test
  void anEmbeddedHostIsAskedForRowsAndCountsAllReads() throws Exception {
    try (var origin = new OneOrigin(dir, "{\"key\": \"ann\", \"tags\": {\"a\": \"1\"}}\n")) {
      String url;
      try (Subscriber host = bidder(origin, "127.0.0.1:0").start()) {
        host.awaitReady(Duration.ofSeconds(30));
        url = host.status().node().http();
        try (View view = host.view()) {
          view.get("ann");
          view.reopen().getAll(List.of("ann".getBytes(UTF_8), "bob".getBytes(UTF_8)));
        }
        await()
            .untilAsserted(() ->
                assertThat(origin.run("get", "ann", "--subscriber", "bidder", "--json").out())
                    .contains("\"a\":\"1\""));
        try (var port = new Origins(List.of(url), null)) {
          assertThat(new String(port.call(Call.get("/metrics")), UTF_8))
              .contains(
                  "tidemark_reads_total 4", "tidemark_read_misses_total 1", "tidemark_ready 1");
        }
      }
      // Neither a host that has closed nor one that fails to start keeps the port.
      String address = URI.create(url).getAuthority();
      assertThatThrownBy(bidder(origin, address).memoryCapBytes("other", 1L << 30)::start)
          .hasMessageContaining("other");
      bidder(origin, address).start().close();
      assertThatThrownBy(bidder(origin, "0.0.0.0:0")::start).hasMessageContaining("credentials");
    }
  }
}
