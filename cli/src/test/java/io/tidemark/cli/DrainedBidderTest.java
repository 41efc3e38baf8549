package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Listener;
import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.net.Address;
import io.tidemark.sidecar.redis.RedisServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrainedBidderTest {
  private static final Duration LIMIT = Duration.ofSeconds(90);

  @TempDir Path dir;

  @Test
  void itIsToldWhileItsViewsStillWorkAndAgainOnceItHasTheNewVersion() throws Exception {
    var host = new AtomicReference<Subscriber>();
    List<String> heard = new CopyOnWriteArrayList<>();
    var listener =
        new Listener() {
          @Override
          public void onDrain(Duration notice) {
            hear("drain in " + notice.toSeconds() + " s");
          }

          @Override
          public void onDrainEnded() {
            hear("ended");
          }

          private void hear(String event) {
            Subscriber table = host.get();
            try (View view = table.view()) {
              assertThatNoException()
                  .isThrownBy(() -> table.awaitPosition(view.position(), Duration.ofSeconds(2)));
              assertThat(infoOf(table)).contains("version:" + view.version());
              heard.add(
                  "%s: ready %s and %s, version %d"
                      .formatted(event, table.isReady(), table.status().ready(), view.version()));
            }
          }
        };
    try (var origin = new OneOrigin(dir)) {
      publish(origin, "a");
      try (Subscriber bidder =
          Subscriber.builder()
              .origins(origin.url())
              .directory(dir.resolve("bidder"))
              .memoryCapBytes(20 << 20)
              .drainNotice(Duration.ofSeconds(4))
              .listener(listener)
              .start()) {
        host.set(bidder);
        bidder.awaitReady(LIMIT);
        publish(origin, "b");
        await().atMost(LIMIT).until(() -> heard.size() >= 2);
      }
    }
    assertThat(heard)
        .containsExactly(
            "drain in 4 s: ready false and false, version 1",
            "ended: ready true and true, version 2");
  }

  /** What a Redis client is told. With no version, the rest of its transaction is refused. */
  private static String infoOf(Subscriber table) {
    try (var redis = new RedisServer(table, "127.0.0.1:0", null, false);
        var client =
            new Socket(InetAddress.getLoopbackAddress(), Address.parse(redis.address()).port())) {
      client.getOutputStream().write("INFO\r\nQUIT\r\n".getBytes(UTF_8));
      return new String(client.getInputStream().readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void publish(OneOrigin origin, String letter) throws IOException {
    Path file =
        Files.write(
            dir.resolve(letter + ".jsonl"),
            IntStream.range(0, 12_000)
                .mapToObj(i ->
                    "{\"key\":\"k%d\",\"tags\":{\"v\":\"%s\"}}".formatted(i, letter.repeat(1000)))
                .toList());
    assertThat(origin.run("publish", file, "--at", 0, "--force").code()).isZero();
  }
}
