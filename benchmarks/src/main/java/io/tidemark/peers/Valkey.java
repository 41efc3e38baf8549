package io.tidemark.peers;

import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import redis.clients.jedis.Jedis;

/**
 * Each reader is a leaf replica, and a row is a hash. Every transaction ends by publishing its
 * mark, which replication carries in order, so a leaf announces a write once it shows it.
 */
final class Valkey implements Peer {
  /** The key, and the channel, with the mark of the last write. */
  static final String LAST = "last";

  /** The field that keeps a row with no tags in being. */
  static final String BARE = "";

  private final Setup setup;
  private final ValkeyServers servers;

  Valkey(Setup setup) {
    this.setup = setup;
    servers = new ValkeyServers(setup);
  }

  @Override
  public List<Node> nodes() {
    var nodes = new ArrayList<>(servers.here());
    var traces = Sightings.here(setup).iterator();
    var parents = new HashMap<Integer, ValkeyParent>();
    var hashes = new ConcurrentHashMap<String, Long>();
    for (Place place : setup.here(setup.fleet())) {
      ValkeyParent parent =
          parents.computeIfAbsent(place.zone(), zone -> new ValkeyParent(setup, zone));
      nodes.add(new ValkeyLeaf(setup, place, parent, traces.next(), hashes));
    }
    return nodes;
  }

  @Override
  public Feed feed(Recorder trace) {
    Place first = setup.origins().getFirst();
    Workload workload = setup.workload();
    Tasks.await("the primary", () -> ValkeyServers.ask(first, Jedis::ping) != null);
    try (Jedis primary = ValkeyServers.connect(first.address(), Tasks.PATIENCE);
        var pipeline = primary.pipelined()) {
      for (int key = 0; key < workload.rows(); key++) {
        pipeline.hset(workload.key(key), Objects.requireNonNull(workload.initialRow(key)));
      }
      pipeline.set(LAST, Mark.START.text());
    }
    Tasks.await("Sentinel", () -> servers.primary().isPresent());
    return new Source(setup, new ValkeyWriter(servers, setup.timeout), trace);
  }
}
