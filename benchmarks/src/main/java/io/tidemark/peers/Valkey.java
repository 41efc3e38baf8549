package io.tidemark.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Change;
import io.tidemark.rig.roles.Waits;
import io.tidemark.rig.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisPubSub;
import redis.clients.jedis.Response;
import redis.clients.jedis.exceptions.JedisException;

/**
 * Each reader is a leaf replica, and a row is a hash. Every transaction ends by publishing its last
 * write's number, which replication carries in order, so a leaf announces a write once it shows it.
 */
final class Valkey implements Peer {
  private static final int PATIENCE_MILLIS = 120_000;

  private final ValkeyServers servers;
  private final ValkeyTree tree;
  private final ValkeyWriter writer;
  private final List<Sightings> sightings = new ArrayList<>();

  Valkey(Setup setup) throws IOException {
    servers = new ValkeyServers(setup);
    servers.startPrimary();
    load(setup.workload(), servers.upper().getFirst());
    servers.startRest();
    tree = new ValkeyTree(servers);
    writer = new ValkeyWriter(servers, setup.timeoutMillis());
    for (int port : servers.leaves()) {
      var seen = new Sightings();
      sightings.add(seen);
      Thread.ofPlatform().daemon().start(() -> listen(port, seen));
    }
  }

  /** Before any replica starts, so that each takes the table as one file. */
  private static void load(Workload workload, int port) {
    try (Jedis primary = ValkeyServers.connect(port, PATIENCE_MILLIS);
        var pipeline = primary.pipelined()) {
      for (int key = 0; key < workload.rows(); key++) {
        pipeline.hset(workload.key(key), Objects.requireNonNull(workload.initialRow(key)));
      }
      pipeline.set(ValkeyWriter.LAST, "0");
    }
  }

  /** Sentinel drops the clients of a leaf that it moves. */
  private static void listen(int port, Sightings seen) {
    while (true) {
      try (Jedis leaf = ValkeyServers.connect(port, PATIENCE_MILLIS)) {
        leaf.subscribe(
            new JedisPubSub() {
              @Override
              public void onMessage(String channel, String write) {
                seen.reached(Integer.parseInt(write));
              }
            },
            ValkeyWriter.LAST);
      } catch (JedisException dropped) {
        Waits.sleep(Duration.ofMillis(5));
      }
    }
  }

  @Override
  public void connect() {
    tree.watch();
    writer.start();
  }

  @Override
  public void send(List<Change> changes) {
    writer.add(changes);
  }

  @Override
  public int acknowledged() {
    return writer.acknowledged();
  }

  @Override
  public int leader() {
    return servers.primary();
  }

  @Override
  public List<Integer> relays() {
    return servers.relays();
  }

  @Override
  public void rejoin(List<Integer> ports) {
    ports.forEach(servers::rejoin);
    // A leaf that is ahead of its new relay would need a full copy.
    Waits.sleep(Duration.ofSeconds(1));
    servers.unwatched(tree::spread);
  }

  @Override
  public List<Sightings> sightings() {
    return sightings;
  }

  /**
   * Compares one leaf row by row, and the others with it by a digest of all its data. Reading every
   * leaf's rows would take minutes. A hash with no fields does not exist.
   */
  @Override
  public long rightReaders(Map<String, Map<String, String>> expected) {
    var withTags = new HashMap<>(expected);
    withTags.values().removeIf(Map::isEmpty);
    int first = servers.leaves().getFirst();
    String right = digest(first);
    return rows(first).equals(withTags)
        ? ValkeyServers.onEach(servers.leaves(), Valkey::digest).stream()
            .filter(right::equals)
            .count()
        : 0;
  }

  private static String digest(int port) {
    try (Jedis server = ValkeyServers.connect(port, PATIENCE_MILLIS)) {
      return new String(
          (byte[]) server.sendCommand(() -> "DEBUG".getBytes(UTF_8), "DIGEST"), UTF_8);
    }
  }

  private static Map<String, Map<String, String>> rows(int port) {
    var replies = new HashMap<String, Response<Map<String, String>>>();
    try (Jedis server = ValkeyServers.connect(port, PATIENCE_MILLIS)) {
      var keys = server.keys("u*");
      try (var pipeline = server.pipelined()) {
        keys.forEach(key -> replies.put(key, pipeline.hgetAll(key)));
      }
    }
    var rows = new HashMap<String, Map<String, String>>();
    replies.forEach((key, reply) -> rows.put(key, reply.get()));
    return rows;
  }

  @Override
  public String figures() throws IOException {
    return "acknowledged_then_lost=%d leaves_evicted=%d leaf_reloads=%d"
        .formatted(writer.lost(), tree.evicted(), servers.leafReloads());
  }
}
