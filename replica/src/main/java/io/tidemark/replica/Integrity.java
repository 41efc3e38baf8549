package io.tidemark.replica;

import io.tidemark.core.Groups;
import io.tidemark.core.Health;
import io.tidemark.core.Shards;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Env;
import io.tidemark.replica.Damage.Mismatch;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.stream.Feed;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the served table is right, and if not, which shards are wrong. It tells the
 * {@link Lifecycle} what it finds.
 *
 * <p>The scrub names a rotten shard directly. A digest that differs from the agreed one names none,
 * so the table is held still, an origin is asked for its shard digests, and the table is let on to
 * exactly their position.
 */
final class Integrity {
  private static final Duration ASK_AGAIN = Duration.ofMillis(300);

  /** After this many searches that led to no repair, the whole table is replaced. */
  private static final int MAX_SEARCHES = 4;

  /** Keeps the scrub of a tiny table from spinning. */
  private static final int MIN_SHARD_BYTES = 8 << 10;

  /** Every pass tests a shard's checksums, and one in so many also hashes its rows. */
  private static final int PASSES_A_HASH = 4;

  private final Env env;
  private final Feed feed;
  private final Table table;
  private final Served served;
  private final Lifecycle lifecycle;
  private final Runnable wake;

  private List<StateDigest> checked = List.of();
  private boolean asking;
  private @Nullable ShardDigests answer;
  private int searches;
  private long verifiedPosition = Health.NONE;
  private long verifiedAtNanos;
  private int nextShard;
  private long passes;
  private long scrubCreditBytes;
  private volatile long othersAnomalies;
  private volatile long othersLastAnomalyAt;

  Integrity(Env env, Feed feed, Table table, Served served, Lifecycle lifecycle, Runnable wake) {
    this.env = env;
    this.feed = feed;
    this.table = table;
    this.served = served;
    this.lifecycle = lifecycle;
    this.wake = wake;
  }

  /** A stage is about to be served. */
  void switching(Stage staged) {
    // A repair leaves the other shards as they are.
    boolean repair = staged.version() == table.version();
    if (!repair) {
      othersLastAnomalyAt = table.lastAnomalyAt();
    }
    long kept = repair ? anomalies() : 0;
    othersAnomalies = table.anomalies() - kept - staged.anomalies();
  }

  /** The {@link Table#lastAnomalyAt} of the versions that were served before this one. */
  long othersLastAnomalyAt() {
    return othersLastAnomalyAt;
  }

  /** As {@link Table#anomalies}, for the served version alone, and from when it was staged. */
  long anomalies() {
    return Math.max(0, table.anomalies() - othersAnomalies);
  }

  /** Compares with the newest agreed digest, and goes on with any search. */
  void check() {
    checked = feed.agreedDigests();
    var comparison = served.trail().compare(table.version(), checked, table.groups());
    if (comparison != null && !served.foreign() && !lifecycle.state().incomplete()) {
      if (comparison.matches()) {
        verified(comparison.position());
        endSearch();
        lifecycle.compared(Mismatch.NONE);
        searches = 0;
      } else if (damage().mismatch() == Mismatch.NONE) {
        lifecycle.compared(Mismatch.UNLOCATED);
      }
    }
    if (damage().searching()) {
      search();
    }
  }

  private void search() {
    ShardDigests theirs = answer;
    if (theirs != null && theirs.position() <= table.position()) {
      answer = null;
      if (theirs.position() == table.position() && theirs.version() == table.version()) {
        locate(theirs.shards());
      }
    } else if (theirs == null && !asking) {
      asking = true;
      served.holdAt(table.position());
      feed.shardDigests(table.version()).whenComplete((digests, error) -> answered(digests));
    }
  }

  private void answered(@Nullable ShardDigests digests) {
    if (damage().searching()) {
      answer = digests;
      served.holdAt(digests == null ? Long.MAX_VALUE : digests.position());
    }
    wake.run();
    env.loop()
        .schedule(
            env.jitter(ASK_AGAIN),
            () -> {
              asking = false;
              wake.run();
            });
  }

  private void locate(List<Digest> theirs) {
    List<Digest> ours = table.shardDigests();
    var wrong = new BitSet();
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      wrong.set(
          shard, table.groups().hasShard(shard) && !ours.get(shard).equals(theirs.get(shard)));
    }
    if (++searches >= MAX_SEARCHES) {
      lifecycle.located(Step.allShards());
    } else if (!wrong.isEmpty()) {
      lifecycle.located(wrong);
    }
    served.holdAt(Long.MAX_VALUE);
    wake.run();
  }

  /** Comes before each event that ends a mismatch. */
  private void endSearch() {
    if (damage().mismatch() != Mismatch.NONE) {
      answer = null;
      served.holdAt(Long.MAX_VALUE);
      wake.run();
    }
  }

  /**
   * Checks about this many bytes of memory, going round the shards.
   *
   * @param also told of each shard that was found sound
   */
  void scrub(long bytes, IntConsumer also) {
    scrubCreditBytes += bytes;
    while (scrubCreditBytes >= scrubBytes(nextShard)) {
      scrubCreditBytes -= scrubBytes(nextShard);
      boolean hashes = (passes + nextShard) % PASSES_A_HASH == 0;
      if (hashes ? table.scrub(nextShard) : table.scrubChecksums(nextShard)) {
        also.accept(nextShard);
      }
      nextShard = (nextShard + 1) % Shards.COUNT;
      passes += nextShard == 0 ? 1 : 0;
    }
    lifecycle.rotted(table.damagedShards());
  }

  /** One that is not held still has its share of the dictionary. */
  private long scrubBytes(int shard) {
    Groups held = table.groups();
    return Math.max(
        MIN_SHARD_BYTES, held.hasShard(shard) ? table.rowBytes() / held.shareOf(Shards.COUNT) : 0);
  }

  /** Re-hashes a shard out of its turn. */
  void scrubNow(int shard) {
    table.scrub(shard);
    lifecycle.rotted(table.damagedShards());
  }

  /** The table has switched to a state in which these shards were loaded afresh. */
  void replaced(BitSet shards, long verifiedAt) {
    endSearch();
    verified(verifiedAt);
    lifecycle.switched(shards);
  }

  /** The table's rows are about to be dropped. It stands still and refuses reads until replaced. */
  void emptying() {
    endSearch();
    served.holdAt(table.position());
    lifecycle.emptying();
  }

  private Damage damage() {
    return lifecycle.state().damage();
  }

  private void verified(long position) {
    if (position != verifiedPosition || position == table.position()) {
      verifiedAtNanos = env.clock().nanos();
    }
    verifiedPosition = position;
  }

  /** Whether nothing is known to be wrong, and no digest has come since the last {@link #check}. */
  @SuppressWarnings("ReferenceEquality") // The feed gives the same list until it changes.
  boolean settled() {
    return damage().isNone() && feed.agreedDigests() == checked;
  }

  long verifiedPosition() {
    return verifiedPosition;
  }

  /** How long changes have been served that no agreed digest covers. */
  Duration unverifiedFor() {
    boolean covered = verifiedPosition == table.position();
    return covered ? Duration.ZERO : Duration.ofNanos(env.clock().nanos() - verifiedAtNanos);
  }
}
