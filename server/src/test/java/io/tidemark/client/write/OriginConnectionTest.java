package io.tidemark.client.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.write.LineMessage;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.LineService;
import io.tidemark.node.http.Response;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A line to an origin that holds every write, as a follower does during an election. */
class OriginConnectionTest implements LineService, OriginConnection.Events {
  private final UUID log = UUID.randomUUID();
  private volatile LineMessage.Standing standing = new LineMessage.Standing(log, 1, false);

  @Test
  void aNewLeaderIsNotLateForTheTimeThatItHadNoLeader() throws Exception {
    try (var server = new HttpServer()) {
      var lines = server.lines(Permission.WRITE, this);
      server.start();
      try (var origins = new Origins(List.of(server.url()), null)) {
        var line = new OriginConnection(origins.urls().getFirst(), origins, this);
        var write = new PendingCall(Call.post("/v1/changes").json(new byte[1]), 0, () -> {});
        awaitOnLoop(
            origins,
            () -> {
              line.tend(System.nanoTime(), 0, true);
              if (line.standing() != null && write.asked.isEmpty()) {
                line.send(write, System.nanoTime());
              }
              return line.isOverdue();
            });

        standing = new LineMessage.Standing(log, 2, true);
        lines.announce();
        awaitOnLoop(origins, () -> standing.equals(line.standing()));

        assertThat(line.isOverdue()).isFalse();
      }
    }
  }

  private static void awaitOnLoop(Origins origins, Supplier<Boolean> condition) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> CompletableFuture.supplyAsync(condition, origins.loop()).join());
  }

  @Override
  public LineMessage.Standing standing() {
    return standing;
  }

  @Override
  public CompletableFuture<Response> answer(LineMessage.Head head, byte[] body, LongConsumer hold) {
    return new CompletableFuture<>();
  }

  @Override
  public void answered(
      OriginConnection line, PendingCall call, LineMessage.Answer answer, long nanos) {}

  @Override
  public void crossed(PendingCall call, long nanos) {}

  @Override
  public void couldNotOpen() {}

  @Override
  public void changed() {}
}
