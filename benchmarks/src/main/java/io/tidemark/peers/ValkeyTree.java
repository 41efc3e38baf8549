package io.tidemark.peers;

import io.tidemark.rig.roles.Waits;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;

/**
 * Keeps each leaf below a live relay. Sentinel does not manage replicas of replicas, so a rule here
 * does: when a relay refuses a ping or is silent, its leaves are dealt round the other relays.
 */
final class ValkeyTree {
  private static final Duration PING_INTERVAL = Duration.ofMillis(20);

  /** As long as a Tidemark subscriber waits for its relay. */
  private static final int RELAY_PATIENCE_MILLIS = 80;

  private static final int LEAF_PATIENCE_MILLIS = 120_000;

  private final ValkeyServers servers;
  private final Map<Integer, Jedis> leaves = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> parents = new HashMap<>();
  private final Set<Integer> silent = ConcurrentHashMap.newKeySet();
  private List<Integer> relays;
  private int evicted;

  ValkeyTree(ValkeyServers servers) {
    this.servers = servers;
    relays = servers.relays();
    spread(relays);
  }

  void watch() {
    servers.upper().forEach(port -> Thread.ofPlatform().daemon().start(() -> watch(port)));
  }

  private void watch(int port) {
    while (true) {
      try (Jedis server = ValkeyServers.connect(port, RELAY_PATIENCE_MILLIS)) {
        while (true) {
          server.ping();
          silent.remove(port);
          Waits.sleep(PING_INTERVAL);
        }
      } catch (JedisException e) {
        silent.add(port);
        evict(port);
        Waits.sleep(PING_INTERVAL);
      }
    }
  }

  private synchronized void evict(int port) {
    evicted += deal(leaf -> Objects.equals(parents.get(leaf), port));
  }

  /** Gives each of these relays its share of the leaves, and waits until they follow. */
  void spread(List<Integer> over) {
    synchronized (this) {
      relays = over;
      deal(_ -> true);
    }
    servers.leaves().forEach(servers::awaitLink);
  }

  /** Moves the chosen leaves all at once, and returns how many they were. */
  private int deal(Predicate<Integer> chosen) {
    List<Integer> live = relays.stream().filter(port -> !silent.contains(port)).toList();
    if (live.isEmpty()) {
      return 0;
    }
    List<Integer> moving = servers.leaves().stream().filter(chosen).toList();
    for (int i = 0; i < moving.size(); i++) {
      parents.put(moving.get(i), live.get(i % live.size()));
    }
    return Collections.frequency(ValkeyServers.onEach(moving, this::follow), true);
  }

  /** Tries twice, as Sentinel may have dropped the connection that was kept. */
  private boolean follow(int leaf) {
    for (int attempt = 0; attempt < 2; attempt++) {
      try {
        connection(leaf).replicaof(Servers.HOST, Objects.requireNonNull(parents.get(leaf)));
        return true;
      } catch (JedisException dropped) {
        leaves.remove(leaf);
      }
    }
    return false;
  }

  private Jedis connection(int leaf) {
    return leaves.computeIfAbsent(leaf, _ -> ValkeyServers.connect(leaf, LEAF_PATIENCE_MILLIS));
  }

  /** How many times the rule moved a leaf. */
  synchronized int evicted() {
    return evicted;
  }
}
