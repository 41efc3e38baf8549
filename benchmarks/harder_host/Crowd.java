import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.core.TableName;
import io.tidemark.net.FileDisk;
import io.tidemark.net.Transport;
import io.tidemark.net.tls.Credentials;
import io.tidemark.stream.Follower;
import io.tidemark.stream.StreamSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Crowd URLS CREDENTIALS FOLDER HOSTS SECONDS TABLE... Plays the stream's end of many hosts in one
 * zone. Each has its own connections and checks every batch, but has no table, disk or reports. It
 * holds a tenth of the first three tables. The fourth is timed, from when the leader stamped a
 * batch.
 */
public class Crowd {
  private static final Map<Long, Queue<Long>> WAITS_BY_POSITION = new ConcurrentHashMap<>();
  private static volatile long fromMillis = Long.MAX_VALUE;
  private static volatile long untilMillis = Long.MAX_VALUE;

  public static void main(String[] args) throws Exception {
    Credentials credentials = Credentials.load(Path.of(args[1]));
    var noDisk = new FileDisk(Files.createTempFile(Path.of(args[2]), "no", "disk"));
    int hosts = Integer.parseInt(args[3]);
    var catalogs = new LinkedHashMap<TableName, Catalog>();
    for (String name : List.of(args).subList(5, args.length)) {
      var table = new TableName(name);
      var directory = new HttpDirectory(List.of(args[0].split(",")), List.of(), credentials, table);
      catalogs.put(table, directory.lookup().get());
    }
    var followers = new ArrayList<Follower>();
    for (int host = 0; host < hosts; host++) {
      var transport = new Transport(null, credentials, Throwable::printStackTrace);
      int place = 0;
      for (var table : catalogs.entrySet()) {
        Node node =
            new Node("crowd-" + host, Role.SUBSCRIBER, "z0", "", "")
                .holding(place < 3 ? new Slice(host % 10, 10) : Slice.WHOLE);
        var scope = transport.tables().open(table.getKey());
        var bulk = new Bulk(scope.env(transport.bulkEnv()), noDisk, node, BulkSettings.defaults());
        var follower =
            new Follower(
                scope.env(transport.streamEnv()),
                noDisk,
                node,
                () -> CompletableFuture.completedFuture(table.getValue()),
                bulk,
                StreamSettings.defaults().withSizes(4 << 20, 1 << 20, 1 << 17));
        followers.add(follower);
        if (place++ == 3) {
          time(follower);
        }
      }
      Thread.sleep(20);
    }
    Thread.sleep(12_000);
    System.out.println("joined");
    fromMillis = System.currentTimeMillis();
    untilMillis = fromMillis + 1000 * Long.parseLong(args[4]);
    Thread.sleep(untilMillis - fromMillis + 1000);
    List<Long> toMost =
        WAITS_BY_POSITION.values().stream().map(waits -> toMost(waits, hosts)).sorted().toList();
    long onOneRelay = followers.stream().filter(it -> "relay-0".equals(it.upstream())).count();
    System.out.printf(
        "%d %d %d%n",
        onOneRelay / catalogs.size(), toMost.get(toMost.size() / 2), toMost.getLast());
    Runtime.getRuntime().halt(0);
  }

  private static void time(Follower follower) {
    var seen = new long[1];
    follower.listen(() -> {
      long now = System.currentTimeMillis();
      long after = seen[0];
      seen[0] = follower.head();
      if (now >= fromMillis && after < seen[0]) {
        for (Batch batch : follower.read(after).getNow(List.of())) {
          if (batch.savedAtMillis() >= fromMillis && batch.savedAtMillis() < untilMillis) {
            WAITS_BY_POSITION
                .computeIfAbsent(batch.after(), _ -> new ConcurrentLinkedQueue<>())
                .add(now - batch.savedAtMillis());
          }
        }
      }
    });
  }

  /** The time to 99% of the hosts; a minute if it never came. */
  private static long toMost(Queue<Long> waits, int hosts) {
    return waits.stream()
        .sorted()
        .skip(Math.ceilDiv(99 * hosts, 100) - 1)
        .findFirst()
        .orElse(60_000L);
  }
}
