package io.tidemark.peers;

import io.tidemark.rig.roles.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;

/**
 * A primary, three relay replicas and the leaves below them. Three Sentinels replace the primary.
 * Sentinel does not manage replicas of replicas, so a rule here does: when a relay refuses a ping
 * or is silent, its leaves are dealt round the other relays.
 */
final class ValkeyTree {
  private static final int RELAYS = 3;
  private static final int SENTINELS = 3;
  private static final String GROUP = "table";
  private static final Duration PING_INTERVAL = Duration.ofMillis(20);

  /** As long as a Tidemark subscriber waits for its relay. */
  private static final int RELAY_PATIENCE_MILLIS = 80;

  private final Peers.Setup setup;
  private final int[] parents;
  private final List<Integer> liveRelays = new ArrayList<>();
  private int moves;

  ValkeyTree(Peers.Setup setup) throws IOException {
    this.setup = setup;
    parents = new int[setup.readers()];
    start(setup.port(), "");
    for (int relay = 0; relay < RELAYS; relay++) {
      liveRelays.add(relay(relay));
      start(relay(relay), replicaOf(setup.port()));
    }
    liveRelays.forEach(this::awaitLink);
    for (int reader = 0; reader < parents.length; reader++) {
      parents[reader] = relay(reader % RELAYS);
      start(leaf(reader), replicaOf(parents[reader]) + "replica-priority 0");
    }
    for (int sentinel = 0; sentinel < SENTINELS; sentinel++) {
      launch(
          "valkey-sentinel",
          sentinel(sentinel),
          """
          sentinel monitor %1$s %2$s %3$d 2
          sentinel down-after-milliseconds %1$s %4$d
          sentinel failover-timeout %1$s %5$d
          sentinel parallel-syncs %1$s %6$d
          """
              .formatted(
                  GROUP,
                  Servers.HOST,
                  setup.port(),
                  setup.timeoutMillis(),
                  4 * setup.timeoutMillis(),
                  RELAYS));
    }
    for (int reader = 0; reader < parents.length; reader++) {
      awaitLink(leaf(reader));
    }
    for (int sentinel = 0; sentinel < SENTINELS; sentinel++) {
      await(
          sentinel(sentinel),
          server -> server.info().contains("slaves=" + RELAYS + ",sentinels=" + SENTINELS));
    }
    List.copyOf(liveRelays).forEach(port -> Thread.ofPlatform().daemon().start(() -> watch(port)));
  }

  static Jedis connect(int port, int timeoutMillis) {
    return new Jedis(Servers.HOST, port, timeoutMillis);
  }

  /** The primary's port, as a Sentinel gives it. */
  int primary() {
    try (Jedis sentinel = connect(sentinel(0), 2000)) {
      return Integer.parseInt(sentinel.sentinelGetMasterAddrByName(GROUP).get(1));
    }
  }

  int relay(int number) {
    return setup.port() + 1 + number;
  }

  private int sentinel(int number) {
    return relay(RELAYS) + number;
  }

  int leaf(int reader) {
    return sentinel(SENTINELS) + reader;
  }

  synchronized int moves() {
    return moves;
  }

  private static String replicaOf(int port) {
    return "replicaof " + Servers.HOST + " " + port + "\n";
  }

  /** Nothing is saved, and the backlog lets a moved replica resume without a full copy. */
  private void start(int port, String more) throws IOException {
    launch(
        "valkey-server",
        port,
        "save \"\"\nrepl-backlog-size 64mb\nrepl-diskless-sync-delay 0\n" + more);
  }

  private void launch(String program, int port, String settings) throws IOException {
    Path file = setup.servers().folder(port).resolve("valkey.conf");
    Files.writeString(file, "bind " + Servers.HOST + "\nport " + port + "\n" + settings + "\n");
    setup.servers().start(port, List.of(program, file.toString()));
  }

  private void awaitLink(int port) {
    await(port, server -> server.info("replication").contains("master_link_status:up"));
  }

  private void await(int port, Predicate<Jedis> condition) {
    setup
        .servers()
        .await(
            "port " + port,
            () -> {
              try (Jedis server = connect(port, 2000)) {
                return condition.test(server);
              } catch (JedisException notYet) {
                return false;
              }
            });
  }

  private void watch(int port) {
    while (true) {
      try (Jedis relay = connect(port, RELAY_PATIENCE_MILLIS)) {
        while (true) {
          relay.ping();
          markLive(port);
          Waits.sleep(PING_INTERVAL);
        }
      } catch (JedisException e) {
        moveLeavesFrom(port);
        Waits.sleep(PING_INTERVAL);
      }
    }
  }

  private synchronized void markLive(int port) {
    if (!liveRelays.contains(port)) {
      liveRelays.add(port);
    }
  }

  private synchronized void moveLeavesFrom(int port) {
    liveRelays.remove(Integer.valueOf(port));
    for (int reader = 0; reader < parents.length && !liveRelays.isEmpty(); reader++) {
      if (parents[reader] == port) {
        int parent = liveRelays.get(reader % liveRelays.size());
        try (Jedis leaf = connect(leaf(reader), 2000)) {
          leaf.replicaof(Servers.HOST, parent);
          parents[reader] = parent;
          moves++;
        } catch (JedisException e) {
          // It keeps its parent, so the next failed ping tries again.
        }
      }
    }
  }
}
