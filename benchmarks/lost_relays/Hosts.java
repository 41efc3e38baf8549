import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.core.TableName;
import io.tidemark.core.Tick;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.net.Address;
import io.tidemark.net.FileDisk;
import io.tidemark.net.SystemClock;
import io.tidemark.net.Transport;
import io.tidemark.net.Urgency;
import io.tidemark.net.tls.Credentials;
import io.tidemark.stream.Follower;
import io.tidemark.stream.StreamSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * Hosts URLS CREDENTIALS FOLDER ADDRESS CROWD HOSTS TABLE... Runs hosts that have the product's followers
 * and connections, but no rows and no disk. They report, ask the directory and stand in for each
 * other. Each holds a tenth of the first three tables. Every second it prints the milliseconds by
 * which each host's stalest table was stale at worst.
 */
public class Hosts {
  private static final int LOOKS_A_SECOND = 5;

  private static final class Table {
    volatile long tickNanos = SystemClock.INSTANCE.nanos();

    Table(Follower follower) {
      follower.listen(() -> {
        Tick tick = follower.tickAt(follower.head());
        tickNanos = tick == null ? tickNanos : tick.atNanos();
      });
      follower.report(() -> health(follower));
    }

    long staleMillis() {
      return Math.max(0, SystemClock.INSTANCE.nanos() - tickNanos) / 1_000_000;
    }

    private Health health(Follower follower) {
      var catalog = follower.catalog();
      return new Health(
          Health.State.LIVE,
          catalog == null ? null : catalog.logId(),
          1,
          follower.head(),
          staleMillis(),
          follower.head(),
          false,
          1,
          Health.NONE,
          "",
          Health.NONE);
    }
  }

  public static void main(String[] args) throws Exception {
    Credentials credentials = Credentials.load(Path.of(args[1]));
    var noDisk = new FileDisk(Files.createTempFile(Path.of(args[2]), "no", "disk"));
    var hosts = new ArrayList<List<Table>>();
    while (hosts.size() < Integer.parseInt(args[5])) {
      hosts.add(start(args, hosts.size(), credentials, noDisk));
      Thread.sleep(80);
    }
    System.out.println("joined");
    while (true) {
      long[] worst = new long[hosts.size()];
      for (int look = 0; look < LOOKS_A_SECOND; look++) {
        LockSupport.parkNanos(1_000_000_000 / LOOKS_A_SECOND);
        for (int i = 0; i < worst.length; i++) {
          for (Table table : hosts.get(i)) {
            worst[i] = Math.max(worst[i], table.staleMillis());
          }
        }
      }
      System.out.println(String.join(" ", LongStream.of(worst).mapToObj(Long::toString).toList()));
    }
  }

  /** Hundreds of hosts' workers would be thousands of threads, with no disk to wait for. */
  private static Env withoutWorkers(Env env) {
    return new Env(env.clock(), env.loop(), env.loop(), env.network(), env.random());
  }

  private static List<Table> start(String[] args, int number, Credentials credentials, Disk disk)
      throws Exception {
    var transport =
        new Transport(
            Address.parse(args[3] + ":0"), credentials, Urgency.LIVE, Throwable::printStackTrace);
    List<String> names = List.of(args).subList(6, args.length);
    // At fifty frames a second, a host would take 3% of a core.
    StreamSettings settings =
        StreamSettings.defaults()
            .sharingHeap(names.size(), 128 << 20)
            .asking(Duration.ofMillis(100));
    var tables = new ArrayList<Table>();
    for (String name : names) {
      var table = new TableName(name);
      Node node =
          new Node("host-" + args[4] + "-" + number, Role.SUBSCRIBER, "z" + number % 3, transport.address(), "")
              .holding(tables.size() < 3 ? new Slice(number % 10, 10) : Slice.WHOLE);
      var scope = transport.tables().open(table);
      Env env = withoutWorkers(scope.env(transport.streamEnv()));
      var bulk = new Bulk(env, disk, node, BulkSettings.defaults());
      var directory = new HttpDirectory(List.of(args[0].split(",")), List.of(), credentials, table);
      tables.add(
          new Table(
              new Follower(env, disk, node, directory, bulk, settings)));
    }
    return tables;
  }
}
