import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.cli.LogLines;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.Slice;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.net.FileDisk;
import io.tidemark.net.Transport;
import io.tidemark.net.tls.Credentials;
import io.tidemark.stream.Directory;
import io.tidemark.stream.Follower;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.tree.Up;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/**
 * Crowd URLS CREDENTIALS FOLDER HOSTS SECONDS TABLE... Loads relay-0 as so many hosts would, each
 * with its own connection, and with a tenth of the first three tables. Only the fourth table has
 * the product's follower, and is timed from when the leader stamped a batch. The other tables'
 * frames are read and dropped, or the crowd would need more cores than a machine has. It sends no
 * reports.
 */
public class Crowd {
  private static final Map<Long, Queue<Long>> WAITS_BY_POSITION = new ConcurrentHashMap<>();
  private static final Map<String, Integer> LINKS_LOST = new ConcurrentHashMap<>();
  private static volatile long fromMillis = Long.MAX_VALUE;
  private static volatile long untilMillis = Long.MAX_VALUE;

  public static void main(String[] args) throws Exception {
    LogLines.install();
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
        Env env = scope.env(transport.streamEnv());
        Catalog catalog = table.getValue();
        if (place++ == 3) {
          var bulk =
              new Bulk(scope.env(transport.bulkEnv()), noDisk, node, BulkSettings.defaults());
          Directory directory = () -> CompletableFuture.completedFuture(catalog);
          followers.add(
              new Follower(env, noDisk, node, directory, bulk, StreamSettings.defaults()));
          time(followers.getLast());
        } else {
          env.loop().execute(() -> drain(env, node, catalog));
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
    System.out.printf(
        "campaigns reached 99%% in %d ms at the median, and %d at worst; it came from %s; lost links: %s%n",
        toMost.get(toMost.size() / 2),
        toMost.getLast(),
        followers.stream()
            .collect(Collectors.groupingBy(it -> "" + it.upstream(), Collectors.counting())),
        LINKS_LOST);
    Runtime.getRuntime().halt(0);
  }

  private static void drain(Env env, Node self, Catalog catalog) {
    Node relay =
        catalog.nodes().stream().filter(it -> it.name().equals("relay-0")).findAny().orElseThrow();
    env.network().belongTo(catalog.logId());
    var receiver =
        new Link.Receiver() {
          @Override
          public void onFrame(byte[] frame) {}

          @Override
          public void onClose(String reason) {
            LINKS_LOST.merge(reason, 1, Integer::sum);
          }
        };
    Link link = env.network().connect(relay.address(), Plane.STREAM, receiver);
    link.send(new Up.Hello(self, 20, Selection.of(self.slice())).toBytes());
    link.send(new Up.Follow(0, true).toBytes());
    env.every(Duration.ofSeconds(1), () -> link.send(new Up.Ping(env.clock().nanos()).toBytes()));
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
