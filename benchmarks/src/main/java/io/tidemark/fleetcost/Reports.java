package io.tidemark.fleetcost;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.core.Catalog;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Health;
import io.tidemark.core.MemoryUse;
import io.tidemark.core.Node;
import io.tidemark.core.Point;
import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.Slice;
import io.tidemark.core.TableName;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.core.io.Priority;
import io.tidemark.net.FileDisk;
import io.tidemark.net.Transport;
import io.tidemark.net.tls.Credentials;
import io.tidemark.stream.Follower;
import io.tidemark.stream.Report;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.tree.Up;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Reports URLS PKI FOLDER HOSTS TABLE... Does to the origins what so many hosts do at rest. Each
 * has a report a second for each table, which goes through a real relay, and an idle link to an
 * origin. Every number in a report that can move does. Host 0 falls silent once FOLDER has a file
 * named "silence".
 */
public final class Reports {
  private static final int SLOTS_A_SECOND = 20;

  /** A transport is made for a few connections, and searches them for each link. */
  private static final int HOSTS_A_TRANSPORT = 100;

  private static volatile int firstHost;

  private Reports() {}

  private record Receiver(Consumer<String> closed) implements Link.Receiver {
    @Override
    public void onFrame(byte[] frame) {}

    @Override
    public void onClose(String reason) {
      closed.accept(reason);
    }
  }

  /** One table's reports. They reach each relay as those of a relay below it. */
  private static final class Table {
    final Env env;
    final Follower follower;
    final Catalog catalog;
    final List<Node> hosts = new ArrayList<>();
    final List<Node> relays;
    final Link[] links;
    long slot;

    Table(Env env, Follower follower, Catalog catalog, int count, boolean sliced) {
      this.env = env;
      this.follower = follower;
      this.catalog = catalog;
      relays = catalog.nodes(Role.RELAY);
      links = new Link[relays.size()];
      for (int i = 0; i < count; i++) {
        hosts.add(
            new Node("bidder-%05d".formatted(i), Role.SUBSCRIBER, "z" + i % 3, "127.0.0.1:1", "")
                .holding(sliced ? new Slice(i % 10, 10) : Slice.WHOLE));
      }
    }

    void start() {
      env.network().belongTo(catalog.logId());
      for (int relay = 0; relay < links.length; relay++) {
        dial(relay, 0);
      }
      env.every(Duration.ofMillis(10), this::reportIfDue);
      slot = dueSlot();
    }

    /** A relay takes only relays that rank below it, which goes by their names. */
    void dial(int relay, int attempt) {
      var again = new Receiver(_ -> dial(relay, attempt + 1));
      links[relay] = env.network().connect(relays.get(relay).address(), Plane.STREAM, again);
      var self = new Node("below-" + attempt, Role.RELAY, "z0", "", "");
      links[relay].send(new Up.Hello(self, 20, Selection.WHOLE).toBytes());
    }

    long dueSlot() {
      return env.clock().nanos() / (1_000_000_000 / SLOTS_A_SECOND);
    }

    void reportIfDue() {
      if (slot < dueSlot()) {
        slot = Math.max(slot + 1, dueSlot() - SLOTS_A_SECOND);
        for (int relay = 0; relay < links.length; relay++) {
          var reports = new ArrayList<Report>();
          int first = relay + links.length * Math.floorMod(slot, SLOTS_A_SECOND);
          for (int i = first; i < hosts.size(); i += links.length * SLOTS_A_SECOND) {
            if (i >= firstHost) {
              reports.add(report(i, relays.get(relay).name()));
            }
          }
          links[relay].send(new Up.Reports(reports).toBytes());
        }
      }
    }

    Report report(int host, String upstream) {
      var random = ThreadLocalRandom.current();
      long head = follower.head();
      long stale = random.nextLong(20, 300);
      EpochHistory all = catalog.history();
      var health =
          new Health(
              Health.State.LIVE,
              catalog.logId(),
              catalog.live(),
              head,
              stale,
              head - head % 4096,
              false,
              catalog.live(),
              Health.NONE,
              "",
              Health.NONE,
              stale,
              false,
              List.of(),
              all.reaching(all.index(), head).latest(1),
              Point.NONE,
              new MemoryUse(some(1L << 30), some(8L << 30), some(6L << 30), some(7L << 30)),
              0,
              Health.NONE);
      NodeInfo info = NodeInfo.own(env.network().certificate());
      long sequence = slot / SLOTS_A_SECOND;
      return new Report(
              hosts.get(host), ~host, 1L << 60 | host, sequence, info, health, upstream, 0, false)
          .dated(env.clock().wallMillis());
    }

    private static long some(long bytes) {
      return bytes + ThreadLocalRandom.current().nextLong(1 << 20);
    }

    /** The tables' links of one host share a connection, and their pings a packet. */
    void holdLifeline(Env own, int host) {
      List<Node> origins = catalog.nodes(Role.ORIGIN);
      String address = origins.get(host % origins.size()).address();
      Runnable again = () -> holdLifeline(own, host);
      var lost = new Receiver(_ -> own.loop().schedule(Duration.ofSeconds(12), again));
      own.loop()
          .execute(() -> {
            own.network().belongTo(catalog.logId());
            Link link = own.network().connect(address, Plane.STREAM, Priority.SPARE, lost);
            Runnable ping = () -> link.send(new Up.Ping(own.clock().nanos()).toBytes());
            ping.run();
            own.every(Duration.ofSeconds(15), ping);
          });
    }
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    Credentials credentials = Credentials.load(Path.of(args[1], "relay"));
    Credentials ofHosts = Credentials.load(Path.of(args[1], "subscriber"));
    var noDisk = new FileDisk(Files.createTempFile(Path.of(args[2]), "no", "disk"));
    int hosts = Integer.parseInt(args[3]);
    var transport = new Transport(null, credentials, Throwable::printStackTrace);
    var following = new Transport(null, ofHosts, Throwable::printStackTrace);
    var tables = new ArrayList<Table>();
    List<TableName> names = Stream.of(args).skip(4).map(TableName::new).toList();
    for (TableName table : names) {
      var directory = new HttpDirectory(List.of(args[0].split(",")), List.of(), ofHosts, table);
      var node = new Node("follower", Role.SUBSCRIBER, "z0", "", "");
      Env own = following.tables().open(table).env(following.streamEnv());
      var bulk = new Bulk(own, noDisk, node, BulkSettings.defaults());
      var follower = new Follower(own, noDisk, node, directory, bulk, StreamSettings.defaults());
      Env env = transport.tables().open(table).env(transport.streamEnv());
      tables.add(new Table(env, follower, directory.lookup().join(), hosts, tables.size() < 3));
    }
    Thread.sleep(2000);
    tables.forEach(table -> table.env.loop().execute(table::start));
    for (int first = 0; first < hosts; first += HOSTS_A_TRANSPORT) {
      var idle = new Transport(null, ofHosts, Throwable::printStackTrace);
      List<Env> envs =
          names.stream().map(name -> idle.tables().open(name).env(idle.streamEnv())).toList();
      for (int host = first; host < Math.min(hosts, first + HOSTS_A_TRANSPORT); host++) {
        for (int i = 0; i < tables.size(); i++) {
          tables.get(i).holdLifeline(envs.get(i), host);
        }
        Thread.sleep(10);
      }
    }
    System.out.println("joined");
    while (!Files.exists(Path.of(args[2], "silence"))) {
      Thread.sleep(100);
    }
    firstHost = 1;
    Thread.sleep(Long.MAX_VALUE);
  }
}
