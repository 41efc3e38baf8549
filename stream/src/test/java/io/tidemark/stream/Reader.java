package io.tidemark.stream;

import io.tidemark.core.Batch;
import io.tidemark.core.Groups;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Tick;
import io.tidemark.core.io.Env;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.stream.log.Batches;
import java.time.Duration;
import java.util.List;

/** Reads a feed as a replica does, and checks that it gets the origins' log, in order and once. */
final class Reader {
  final SimHost host;
  final Follower feed;
  long position;
  long chain = Batch.FIRST_CHAIN;

  /** The longest that a batch took from being saved to being read. */
  long worstLagNanos;

  int moves;
  int failedReads;
  boolean stopped;

  private final Simulation sim;
  private final FakeOrigins origins;
  private final Env env;
  private final Groups groups;
  private String upstream = "";
  private boolean reading;

  Reader(Simulation sim, Env env, FakeOrigins origins, Node node, StreamSettings settings) {
    this(sim, env, origins, node, settings, "log");
  }

  Reader(
      Simulation sim,
      Env env,
      FakeOrigins origins,
      Node node,
      StreamSettings settings,
      String folder) {
    this.sim = sim;
    this.origins = origins;
    host = sim.host(node.name());
    this.env = env;
    groups = node.slice().groups();
    feed =
        new Follower(
            env, host.disk().folder(folder), node, origins, Tree.bulk(host, node), settings);
    feed.listen(this::pull);
    feed.report(() ->
        new Health(
            Health.State.LIVE,
            origins.logId,
            1,
            position,
            0,
            0,
            false,
            1,
            Health.NONE,
            "",
            Health.NONE));
  }

  /** Goes on after this batch, as if it had loaded a snapshot there. */
  Reader from(Batch batch) {
    position = batch.through();
    chain = batch.chain();
    return this;
  }

  /** What the feed's ticks say of the state that has been read; null if nothing. */
  Duration staleness() {
    Tick tick = feed.tickAt(position);
    return tick == null ? null : Duration.ofNanos(host.clock().nanos() - tick.atNanos());
  }

  /** How long ago the state that has been read stopped being the head. */
  Duration trueStaleness() {
    int next = Batches.indexAfter(origins.log, position);
    return Duration.ofNanos(
        next == origins.log.size() ? 0 : sim.nanos() - origins.savedNanos.get(next));
  }

  private void pull() {
    String now = feed.upstream();
    if (now != null && !now.equals(upstream)) {
      upstream = now;
      moves++;
    }
    if (!reading && !stopped && position < feed.head()) {
      reading = true;
      // On the loop, where a failed check ends the run instead of vanishing into a future.
      feed.read(position)
          .whenComplete((batches, failure) -> env.loop().execute(() -> take(batches, failure)));
    }
  }

  private void take(List<Batch> batches, Throwable failure) {
    if (failure != null) {
      failedReads++;
      env.loop().schedule(env.jitter(Duration.ofMillis(200)), () -> take(List.of(), null));
      return;
    }
    for (Batch batch : stopped ? List.<Batch>of() : batches) {
      int index = Batches.indexAfter(origins.log, position);
      if (batch.after() != position
          || batch.chainBefore() != chain
          || batch.chain() != origins.log.get(index).chain()) {
        throw new AssertionError(host + " was given another batch than the one after " + position);
      }
      if (!groups.isAll()
          && !batch.changes(groups).equals(origins.log.get(index).changes(groups))) {
        throw new AssertionError(host + " was given other changes than those after " + position);
      }
      from(batch);
      worstLagNanos = Math.max(worstLagNanos, sim.nanos() - origins.savedNanos.get(index));
    }
    reading = false;
    pull();
  }
}
