package io.tidemark.cli;

import static org.awaitility.Awaitility.await;

import io.tidemark.simkit.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Assumptions;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * SeaweedFS on loopback, which this JVM's commands reach through a proxy that can break
 * connections.
 */
final class ObjectStore implements AutoCloseable {
  static final String BUCKET = "tables";

  /** A connection is cut once it has carried this much in that direction. */
  volatile long upLimit = Long.MAX_VALUE;

  volatile long downLimit = Long.MAX_VALUE;
  final AtomicInteger cuts = new AtomicInteger();
  final S3Client direct;

  private final ServerSocket proxy = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
  private final Map<String, String> settings =
      Map.of(
          "aws.endpointUrlS3", "http://localhost:" + proxy.getLocalPort(),
          "aws.region", "us-east-1",
          "aws.accessKeyId", "test",
          "aws.secretAccessKey", "secret",
          "aws.disableEc2Metadata", "true");
  private final int port = Ports.three();
  private final Process server;

  ObjectStore(Path dir) throws IOException {
    Path users =
        Files.writeString(
            Files.createDirectories(dir).resolve("users.json"),
            """
            {"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": "test", "secretKey": "secret"}]}]}
            """);
    var command =
        new ArrayList<>(
            List.of("weed", "server", "-ip=127.0.0.1", "-dir=" + dir, "-master.telemetry=false"));
    command.addAll(
        List.of(
            "-s3",
            "-s3.config=" + users,
            "-s3.port.iceberg=0",
            "-master.volumeSizeLimitMB=100",
            "-volume.max=30"));
    for (String part : List.of("master", "volume", "filer", "s3")) {
      int first = part.equals("s3") ? port : Ports.three();
      command.addAll(
          List.of(
              "-%s.port=%d".formatted(part, first), "-%s.port.grpc=%d".formatted(part, first + 1)));
    }
    server =
        start(
            new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("log").toFile()));
    System.getProperties().putAll(settings);
    direct =
        S3Client.builder()
            .endpointOverride(URI.create("http://127.0.0.1:" + port))
            .forcePathStyle(true)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .build();
    Thread.startVirtualThread(this::accept);
  }

  private static Process start(ProcessBuilder builder) {
    try {
      return builder.start();
    } catch (IOException e) {
      return Assumptions.abort("weed is not installed");
    }
  }

  void awaitReady() {
    var patiently = await().atMost(Duration.ofMinutes(2)).ignoreExceptions();
    patiently.untilAsserted(direct::listBuckets);
    direct.createBucket(ask -> ask.bucket(BUCKET));
    patiently.untilAsserted(() -> put("ready", new byte[1 << 20]));
  }

  /** One at a time: many at once can make SeaweedFS close its own connections, and answer 500. */
  void put(String key, byte[] bytes) {
    direct.putObject(ask -> ask.bucket(BUCKET).key(key), RequestBody.fromBytes(bytes));
  }

  byte[] get(String key) {
    return direct.getObjectAsBytes(ask -> ask.bucket(BUCKET).key(key)).asByteArray();
  }

  private void accept() {
    try {
      while (true) {
        Socket client = proxy.accept();
        var store = new Socket(InetAddress.getLoopbackAddress(), port);
        Thread.startVirtualThread(() -> carry(client, store, () -> upLimit));
        Thread.startVirtualThread(() -> carry(store, client, () -> downLimit));
      }
    } catch (IOException e) {
      // The test is over.
    }
  }

  private void carry(Socket from, Socket to, LongSupplier limit) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      var buffer = new byte[8192];
      long carried = 0;
      for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
        carried = limit.getAsLong() == Long.MAX_VALUE ? 0 : carried + count;
        if (carried > limit.getAsLong()) {
          cuts.incrementAndGet();
          return;
        }
        to.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException e) {
      // The other direction has ended.
    }
  }

  @Override
  public void close() throws IOException {
    server.destroyForcibly().onExit().join();
    proxy.close();
    direct.close();
    settings.keySet().forEach(System::clearProperty);
  }
}
