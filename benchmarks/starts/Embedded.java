import io.tidemark.client.Status;
import io.tidemark.client.Subscriber;
import java.nio.file.Path;
import java.time.Duration;

/** A bidder that embeds the library. Arguments: origin, folder, address and table. */
final class Embedded {
  private Embedded() {}

  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[1]);
    Subscriber table =
        Subscriber.builder()
            .origins(args[0])
            .directory(folder)
            .name(folder.getFileName().toString())
            .listen(args[2])
            .insecure(true)
            .tables(args[3])
            .start();
    table.awaitReady(Duration.ofMinutes(10));
    while (true) {
      Status now = table.status();
      // In one write, or a line of the log could land inside it.
      System.out.print(String.format(
          "{\"ready\": true, \"version\": %d, \"position\": %d, \"verified_position\": %d, \"bulk_bytes_received\": %d}%n",
          now.health().version(),
          now.health().position(),
          now.health().verifiedPosition(),
          now.bulkBytesReceived()));
      Thread.sleep(100);
    }
  }
}
