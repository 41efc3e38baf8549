package io.tidemark.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.net.Address;
import io.tidemark.rig.model.RowHash;
import io.tidemark.rig.roles.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentMap;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisPubSub;
import redis.clients.jedis.Response;
import redis.clients.jedis.exceptions.JedisException;

/** A replica beside a bid server, with one thread that listens to it and one that moves it. */
final class ValkeyLeaf extends Program {
  private static final Duration RETRY = Duration.ofMillis(5);

  private final Address address;
  private final ValkeyParent parent;
  private final Sightings seen;
  private final ConcurrentMap<String, Long> hashesByDigest;
  private boolean started;

  /** Leaves share the hashes of their tables, as reading each one's rows would take minutes. */
  ValkeyLeaf(
      Setup setup,
      Place place,
      ValkeyParent parent,
      Sightings seen,
      ConcurrentMap<String, Long> hashesByDigest) {
    super(setup, place);
    address = Address.ANY_LOOPBACK_PORT.withPort(place.address().port());
    this.parent = parent;
    this.seen = seen;
    this.hashesByDigest = hashesByDigest;
  }

  @Override
  List<String> command() throws IOException {
    Place first = parent.current();
    if (!started) {
      started = true;
      Tasks.await("the table", () -> ValkeyServers.ask(first, relay -> relay.exists(Valkey.LAST)));
      Tasks.start(this::listen);
      Tasks.start(() -> follow(first));
    }
    String settings = "shutdown-on-sigterm save\nenable-debug-command local\nreplica-priority 0\n";
    return ValkeyServers.server(
        folder, address, settings + ValkeyServers.replicaOf(first.address()));
  }

  private Jedis connect() {
    return ValkeyServers.connect(address, Tasks.PATIENCE);
  }

  private void listen() {
    while (true) {
      try (Jedis leaf = connect()) {
        leaf.subscribe(
            new JedisPubSub() {
              @Override
              public void onMessage(String channel, String mark) {
                seen.reached(Mark.parse(mark));
                parent.watch();
              }
            },
            Valkey.LAST);
      } catch (JedisException _) {
        Waits.sleep(RETRY);
      }
    }
  }

  private void follow(Place first) {
    for (Place told = first; ; ) {
      try (Jedis leaf = connect()) {
        while (true) {
          Place next = parent.awaitOther(told);
          leaf.replicaof(next.address().host(), next.address().port());
          told = next;
        }
      } catch (JedisException _) {
        Waits.sleep(RETRY);
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  @Override
  public void finish() throws IOException {
    try (Jedis leaf = connect()) {
      // A full copy brings the last write with no announcement.
      Tasks.await(
          place().name() + " to show the last write",
          () -> {
            String mark = leaf.get(Valkey.LAST);
            seen.reached(mark == null ? Mark.START : Mark.parse(mark));
            return seen.ended();
          });
      var digest = (byte[]) leaf.sendCommand(() -> "DEBUG".getBytes(UTF_8), "DIGEST");
      long hash = hashesByDigest.computeIfAbsent(new String(digest, UTF_8), _ -> hash(leaf));
      List<String> lines = Files.readAllLines(log);
      seen.end(hash, lines.stream().filter(line -> line.contains("Full resync from")).count());
    }
  }

  private static long hash(Jedis leaf) {
    var rows = new HashMap<String, Response<Map<String, String>>>();
    var keys = leaf.keys("*");
    keys.remove(Valkey.LAST);
    try (var pipeline = leaf.pipelined()) {
      keys.forEach(key -> rows.put(key, pipeline.hgetAll(key)));
    }
    long sum = 0;
    for (var row : rows.entrySet()) {
      var tags = new HashMap<>(row.getValue().get());
      tags.remove(Valkey.BARE);
      sum += RowHash.of(row.getKey(), tags);
    }
    return sum;
  }
}
