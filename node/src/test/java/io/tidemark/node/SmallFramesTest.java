package io.tidemark.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.io.Link;
import io.tidemark.core.io.Loop;
import io.tidemark.core.io.Plane;
import io.tidemark.net.Address;
import io.tidemark.net.Transport;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import io.tidemark.node.authority.Authority;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Frames go straight to the socket, and what it does not take through Netty's queues. */
class SmallFramesTest implements Link.Receiver {
  private final BlockingQueue<byte[]> arrived = new LinkedBlockingQueue<>();
  private final List<Object> failures = new CopyOnWriteArrayList<>();

  @Override
  public void onFrame(byte[] frame) {
    arrived.add(frame);
  }

  @Override
  public void onClose(String reason) {
    failures.add(reason);
  }

  private static <T> T on(Loop loop, Supplier<T> task) throws Exception {
    return CompletableFuture.supplyAsync(task, loop).get(20, SECONDS);
  }

  @ParameterizedTest
  @CsvSource({
    "false, STREAM, 16376",
    "true, STREAM, 16376",
    "false, BULK, 300000",
    "true, BULK, 300000"
  })
  void theyKeepTheirOrderWhenTheSocketFillsInTheMiddleOfOne(
      boolean tls, Plane plane, int mostBytes, @TempDir Path dir) throws Exception {
    Authority.openOrCreate(dir.resolve("ca"))
        .issue(dir.resolve("tls"), "node", Grant.NODES, List.of(), Duration.ofDays(1));
    Credentials credentials = tls ? Credentials.load(dir.resolve("tls")) : null;
    try (var reader = new Transport(Address.parse("127.0.0.1:0"), credentials, failures::add);
        var sender = new Transport(null, credentials, failures::add)) {
      reader.streamEnv().network().listen(plane, _ -> this);
      Loop loop = sender.streamEnv().loop();
      Link link =
          on(loop, () -> sender.streamEnv().network().connect(reader.address(), plane, this));
      loop.execute(() -> link.send(new byte[0]));
      assertThat(arrived.poll(20, SECONDS)).isEmpty();
      var random = new SplittableRandom(1);
      for (int round = 0; round < 3; round++) {
        var thaw = new CompletableFuture<Void>().orTimeout(60, SECONDS);
        reader.streamEnv().loop().execute(thaw::join);
        var sent = new ArrayList<byte[]>();
        for (int pastFull = 0; pastFull < 10; ) {
          var frame = new byte[mostBytes - random.nextInt(2) * random.nextInt(mostBytes)];
          random.nextBytes(frame);
          sent.add(frame);
          loop.execute(() -> link.send(frame));
          on(loop, () -> true);
          pastFull += on(loop, link::queuedBytes) > 0 ? 1 : 0;
        }
        thaw.complete(null);
        for (byte[] frame : sent) {
          assertThat(arrived.poll(20, SECONDS)).isEqualTo(frame);
        }
      }
      assertThat(failures).isEmpty();
    }
  }
}
