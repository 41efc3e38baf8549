package io.tidemark.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;

/** A primary, three relay replicas, the leaves below them, and three Sentinels over the primary. */
final class ValkeyServers {
  private static final int SENTINELS = 3;
  private static final String GROUP = "table";
  private static final int PATIENCE_MILLIS = 2000;

  /** The backlog lets a moved replica resume without a full copy. */
  private static final String UPPER = "repl-backlog-size 64mb\nrepl-diskless-sync-delay 0\n";

  private final Setup setup;

  ValkeyServers(Setup setup) {
    this.setup = setup;
  }

  void startPrimary() throws IOException {
    setup.servers().startServer(setup.port(), server(setup.port(), UPPER));
    await(setup.port(), _ -> true);
  }

  void startRest() throws IOException {
    List<Integer> relays = upper().subList(1, upper().size());
    for (int port : relays) {
      setup.servers().startServer(port, server(port, UPPER + replicaOf(setup.port())));
    }
    relays.forEach(this::awaitLink);
    for (int port : sentinels()) {
      setup.servers().startServer(port, command("valkey-sentinel", port, ""));
    }
    for (int port : leaves()) {
      String parent = replicaOf(relays.get(leaves().indexOf(port) % relays.size()));
      setup.servers().start(port, server(port, parent + "replica-priority 0\n"));
    }
    leaves().forEach(this::awaitLink);
    monitor(setup.port());
  }

  /** The primary and the relays, whichever is which by now. */
  List<Integer> upper() {
    return ports(0, 1 + Setup.RELAYS);
  }

  private List<Integer> sentinels() {
    return ports(upper().size(), SENTINELS);
  }

  List<Integer> leaves() {
    return ports(upper().size() + SENTINELS, setup.readers());
  }

  private List<Integer> ports(int first, int count) {
    return IntStream.range(first, first + count).mapToObj(each -> setup.port() + each).toList();
  }

  /** The primary's port, as a Sentinel gives it. It waits while none watches. */
  synchronized int primary() {
    try (Jedis sentinel = connect(sentinels().getFirst(), PATIENCE_MILLIS)) {
      return Integer.parseInt(sentinel.sentinelGetMasterAddrByName(GROUP).get(1));
    }
  }

  List<Integer> relays() {
    int primary = primary();
    return upper().stream().filter(port -> port != primary).toList();
  }

  /** Makes a server that was struck follow the primary. */
  void rejoin(int port) {
    await(port, server -> server.replicaof(Servers.HOST, primary()).startsWith("OK"));
    awaitLink(port);
  }

  /**
   * Moves leaves while no Sentinel watches. They count the leaves below a promoted relay as theirs,
   * and would put them back.
   */
  synchronized void unwatched(Consumer<List<Integer>> move) {
    int primary = primary();
    List<Integer> relays = relays();
    sentinels().forEach(port -> await(port, sentinel -> sentinel.sentinelRemove(GROUP) != null));
    move.accept(relays);
    monitor(primary);
  }

  private void monitor(int primary) {
    Map<String, String> settings =
        Map.of(
            "down-after-milliseconds", Integer.toString(setup.timeoutMillis()),
            "failover-timeout", Integer.toString(4 * setup.timeoutMillis()),
            "parallel-syncs", Integer.toString(Setup.RELAYS));
    for (int port : sentinels()) {
      await(port, sentinel -> sentinel.sentinelMonitor(GROUP, Servers.HOST, primary, 2) != null);
      await(port, sentinel -> sentinel.sentinelSet(GROUP, settings) != null);
    }
    String whole = "slaves=" + Setup.RELAYS + ",sentinels=" + SENTINELS;
    sentinels().forEach(port -> await(port, sentinel -> sentinel.info().contains(whole)));
  }

  /** How many full copies the leaves have taken since their first. */
  long leafReloads() throws IOException {
    long copies = 0;
    for (int port : leaves()) {
      List<String> lines = Files.readAllLines(setup.servers().log(port));
      copies += lines.stream().filter(line -> line.contains("Full resync from")).count();
    }
    return copies - setup.readers();
  }

  void awaitLink(int port) {
    await(port, server -> server.info("replication").contains("master_link_status:up"));
  }

  private void await(int port, Predicate<Jedis> condition) {
    setup
        .servers()
        .await(
            "port " + port,
            () -> {
              try (Jedis server = connect(port, PATIENCE_MILLIS)) {
                return server.ping() != null && condition.test(server);
              } catch (JedisException notYet) {
                return false;
              }
            });
  }

  static Jedis connect(int port, int timeoutMillis) {
    return new Jedis(Servers.HOST, port, timeoutMillis);
  }

  /** Does something for all these ports at once. */
  static <T> List<T> onEach(List<Integer> ports, Function<Integer, T> action) {
    List<CompletableFuture<T>> started =
        ports.stream()
            .map(port ->
                CompletableFuture.supplyAsync(() -> action.apply(port), Thread::startVirtualThread))
            .toList();
    return started.stream().map(CompletableFuture::join).toList();
  }

  private static String replicaOf(int port) {
    return "replicaof " + Servers.HOST + " " + port + "\n";
  }

  /** Nothing is saved, not even the copy that a replica starts from. */
  private List<String> server(int port, String more) throws IOException {
    String common = "save \"\"\nrepl-diskless-load swapdb\nenable-debug-command local\n";
    return command("valkey-server", port, common + more);
  }

  private List<String> command(String program, int port, String settings) throws IOException {
    Path file = setup.servers().folder(port).resolve("valkey.conf");
    Files.writeString(file, "bind " + Servers.HOST + "\nport " + port + "\n" + settings);
    return List.of(program, file.toString());
  }
}
