package io.tidemark.peers;

import io.tidemark.rig.roles.Waits;
import io.tidemark.rig.workload.Operation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import redis.clients.jedis.AbstractTransaction;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisPubSub;
import redis.clients.jedis.Response;
import redis.clients.jedis.exceptions.JedisException;

/**
 * Each reader is a leaf replica, and a row is a hash. Every transaction ends by publishing its
 * position, which replication carries in order, so a leaf announces a change once it shows it.
 */
final class Valkey implements Peer {
  private static final String POSITION = "position";

  private final Peers.Setup setup;
  private final ValkeyTree tree;
  private final List<Sightings> sightings = new ArrayList<>();
  private Jedis primary;
  private int lost;

  Valkey(Peers.Setup setup) throws IOException {
    this.setup = setup;
    tree = new ValkeyTree(setup);
    primary = ValkeyTree.connect(tree.primary(), 10_000);
    try (var pipeline = primary.pipelined()) {
      MapTable.initial(setup.workload()).forEach(pipeline::hset);
      pipeline.set(POSITION, "0");
    }
    for (int reader = 0; reader < setup.readers(); reader++) {
      Jedis leaf = ValkeyTree.connect(tree.leaf(reader), 10_000);
      setup.servers().await("a leaf's table", () -> leaf.exists(POSITION));
      var seen = new Sightings(setup.changes());
      sightings.add(seen);
      Thread.ofPlatform().daemon().start(() -> listen(leaf, seen));
    }
    reconnect();
  }

  private void listen(Jedis leaf, Sightings seen) {
    leaf.subscribe(
        new JedisPubSub() {
          @Override
          public void onMessage(String channel, String position) {
            seen.reached(Integer.parseInt(position));
            if (seen.position() == setup.changes()) {
              unsubscribe();
            }
          }
        },
        POSITION);
  }

  private void reconnect() {
    primary = ValkeyTree.connect(tree.primary(), (int) setup.timeoutMillis());
  }

  /** After a failure it resumes from what the primary holds, and counts what that one lacks. */
  @Override
  public void send(int after, int through) {
    for (boolean first = true; ; first = false) {
      try {
        int from = after;
        if (!first) {
          reconnect();
          from = Integer.parseInt(primary.get(POSITION));
        }
        write(from, through);
        lost += Math.max(0, after - from);
        return;
      } catch (JedisException e) {
        primary.getConnection().setBroken();
        Waits.sleep(Duration.ofMillis(20));
      }
    }
  }

  private void write(int after, int through) {
    AbstractTransaction transaction = primary.multi();
    for (int number = after; number < through; number++) {
      Operation operation = setup.workload().operation(number);
      String key = setup.workload().key(operation.key());
      String[] names = operation.tags().keySet().toArray(String[]::new);
      switch (operation.kind()) {
        case PUT -> {
          transaction.del(key);
          transaction.hset(key, operation.tags());
        }
        case DELETE -> transaction.del(key);
        case SET_TAGS -> transaction.hset(key, operation.tags());
        case REMOVE_TAGS -> transaction.hdel(key, names);
        case INCREMENT -> transaction.hincrBy(key, names[0], operation.by());
      }
    }
    transaction.set(POSITION, Integer.toString(through));
    transaction.publish(POSITION, Integer.toString(through));
    transaction.exec();
  }

  @Override
  public void strike(Fault fault) throws IOException {
    switch (fault) {
      case NONE -> {}
      case KILL_LEADER -> setup.servers().signal(tree.primary(), "KILL");
      case FREEZE_LEADER -> setup.servers().signal(tree.primary(), "STOP");
      case RELAYS -> {
        setup.servers().signal(tree.relay(0), "KILL");
        setup.servers().signal(tree.relay(1), "STOP");
      }
    }
  }

  @Override
  public List<Sightings> sightings() {
    return sightings;
  }

  @Override
  public Map<String, Map<String, String>> rows(int reader) {
    var replies = new HashMap<String, Response<Map<String, String>>>();
    try (Jedis leaf = ValkeyTree.connect(tree.leaf(reader), 10_000)) {
      var keys = leaf.keys("u*");
      try (var pipeline = leaf.pipelined()) {
        keys.forEach(key -> replies.put(key, pipeline.hgetAll(key)));
      }
    }
    var rows = new HashMap<String, Map<String, String>>();
    replies.forEach((key, reply) -> rows.put(key, reply.get()));
    return rows;
  }

  @Override
  public String figures() {
    return "acknowledged_then_lost=" + lost + " leaves_moved=" + tree.moves();
  }
}
