package io.tidemark.transfer.upload;

import io.tidemark.api.publish.Fingerprints;
import io.tidemark.api.publish.Partitions;
import io.tidemark.api.publish.UploadBlock;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Failures;
import io.tidemark.core.Groups;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Those who take an upload's rows: its origin, or the table servers that the origin names. Safe on
 * any thread.
 */
final class Receivers implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** With fewer under way, the link would idle while each end works on an answer. */
  private static final int PRINT_REQUESTS = 4;

  private final class Receiver {
    final URI url;
    final String path;
    final Groups groups;
    final SliceSender slices;

    Receiver(URI url, String upload, Groups groups) {
      this.url = url;
      this.groups = groups;
      path = "/v1/publish/" + upload;
      slices =
          new SliceSender(
              slice -> send(Call.post(path + "/rows").body(Call.BINARY, slice)),
              System::nanoTime,
              groups);
    }

    /** Never sent twice: rows that arrived twice would be taken for duplicate keys. */
    byte[] send(Call call) {
      try {
        return Origins.onceTaken(
            PATIENCE,
            () -> client.callAt(url, part.on(call).patience(PATIENCE).retryFor(Duration.ZERO)));
      } catch (RefusedException e) {
        // A table server that has just restarted knows no table yet.
        throw e.status() == 404 && ownsClient
            ? new UnavailableException(url + ": " + e.getMessage(), e)
            : e;
      }
    }
  }

  private final Origins client;
  private final boolean ownsClient;
  private final UploadPart part;
  private final List<Receiver> all = new ArrayList<>();

  /** As the event that opens an upload says. */
  Receivers(Origins origins, URI origin, JsonNode opening, UploadPart part) {
    this.part = part;
    List<JsonNode> servers = opening.path("servers").valueStream().toList();
    ownsClient = !servers.isEmpty();
    client =
        ownsClient
            ? origins.tableServers(
                servers.stream().map(server -> server.path("url").asString()).toList())
            : origins;
    for (JsonNode server : servers) {
      all.add(
          new Receiver(
              client.parse(List.of(server.path("url").asString())).getFirst(),
              server.path("upload").asString(),
              Groups.of(server.path("groups").valueStream().map(JsonNode::asInt).toList())));
    }
    if (!ownsClient) {
      all.add(new Receiver(origin, opening.path("upload").asString(), Groups.ALL));
    }
  }

  /** Returns once all have this list of names. */
  void sendNames(byte[] list) {
    Failures.join(
        inParallel(
            all.stream()
                .map(to -> () -> to.send(Call.post(to.path + "/names").body(Call.BINARY, list)))));
  }

  /** Queues each one's slices of a block. */
  void send(UploadBlock block) {
    all.forEach(to -> block.pack(to.groups).forEach(to.slices::add));
  }

  /** Waits until all have every slice. */
  void drain() {
    all.forEach(to -> to.slices.drain());
  }

  /** Fetches the prints of the rows that they have in a range of partitions. */
  CompletableFuture<?> learn(Fingerprints known, int first, int end) {
    var ranges = new ArrayList<Runnable>();
    for (Receiver from : all) {
      List<Integer> own =
          Partitions.in(from.groups).stream()
              .filter(partition -> partition >= first && partition < end)
              .toList();
      int step =
          Math.max(Fingerprints.SAMPLED, Math.ceilDiv(own.size() * all.size(), PRINT_REQUESTS));
      for (int i = 0; i < own.size(); i += step) {
        List<Integer> range = own.subList(i, Math.min(own.size(), i + step));
        ranges.add(() -> learn(known, from, range));
      }
    }
    return inParallel(ranges.stream());
  }

  private static void learn(Fingerprints known, Receiver from, List<Integer> partitions) {
    try {
      int next = 0;
      for (int partition : partitions) {
        while (next <= partition) {
          next =
              known.add(
                  partition, from.send(Call.get(from.path + "/prints").query("from", partition)));
        }
      }
    } catch (UnavailableException | RefusedException e) {
      // The upload has ended, or goes on with more of its rows whole.
    }
  }

  private static CompletableFuture<?> inParallel(Stream<Runnable> work) {
    return CompletableFuture.allOf(
        work.map(each -> CompletableFuture.runAsync(each, Thread::startVirtualThread))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Sends no more, and fails whoever waits. */
  @Override
  public void close() {
    all.forEach(to -> to.slices.close());
    if (ownsClient) {
      client.close();
    }
  }
}
