package io.tidemark.replica;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog.Version;
import io.tidemark.core.Groups;
import io.tidemark.core.Health;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Env;
import io.tidemark.store.Scan;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableView;
import io.tidemark.stream.Feed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * An origin's table of one version, and perhaps a later version staged beside it, which costs only
 * the rows that differ. Both follow the log, and both give digests and scans. So does the {@link
 * PreviousVersion}, while no later one is staged.
 *
 * <p>Used on the feed's loop, except where a method says otherwise.
 */
public final class OriginReplica {
  /** The fleet waits for an origin's digest, and an origin has no reads to protect. */
  private static final ReplicaSettings UNPACED =
      ReplicaSettings.defaults().withStagingCores(Double.POSITIVE_INFINITY);

  private static final int SAMPLED_ROWS = 4096;
  private static final Duration SAMPLE_PAUSE = Duration.ofMillis(100);

  /** A version that is kept for a rollback, and until when. */
  public record Kept(long version, long endNanos) {}

  private final Env env;
  private final Replica replica;
  private Target.Pinned pinned;
  private final AtomicLong nextSampleNanos = new AtomicLong(Long.MIN_VALUE);
  private volatile double packedShare;

  /** The version and position of the last sample. */
  private List<Long> sampled = List.of();

  /** Starts to load a version. */
  public OriginReplica(Env env, Feed feed, Chunks chunks, Table table, Version version) {
    this.env = env;
    pinned = new Target.Pinned(version, null);
    // A table server has up to 16 of these for one table.
    ReplicaSettings settings =
        table.groups().isAll()
            ? UNPACED
            : UNPACED.withScrubBytesPerSecond(UNPACED.scrubBytesPerSecond() / 4);
    replica =
        new Replica(
            env,
            feed,
            chunks,
            table,
            settings,
            new Pacer(env, UNPACED.stagingCores()),
            Observer.NONE,
            pinned,
            new Errands(),
            _ -> Keeper.NONE);
  }

  /**
   * Names the version to serve, and a later one to stage. What was staged of any other is dropped
   * at once, so a number that is left out of one call may name other rows in the next.
   */
  public void pin(Version served, @Nullable Version next) {
    var target = new Target.Pinned(served, next);
    if (target.equals(pinned)) {
      return;
    }
    pinned = target;
    Staging staging = replica.planner().staging();
    long staged = staging == null ? served.number() : staging.step().version();
    if (staged != served.number() && (next == null || staged != next.number())) {
      replica.planner().close();
    }
    replica.aim(target);
  }

  /** Starts on its version's chain at once. It serves nothing until there is a catalog. */
  public void startAhead() {
    Version version = pinned.served();
    replica
        .planner()
        .startAhead(Step.chain(version.number(), Objects.requireNonNull(version.chain())));
  }

  /** Applies no batch past the one that ends here; {@link Long#MAX_VALUE} lets it go on. */
  public void stopAt(long position) {
    replica.stopAt(position);
  }

  /** Whether the feed offers another history than that of its rows. */
  public boolean hasForked() {
    return replica.parts().served().foreign();
  }

  /** The version that it serves, or is about to. */
  public Version served() {
    return pinned.served();
  }

  public @Nullable Version next() {
    return pinned.next();
  }

  public @Nullable Kept kept() {
    PreviousVersion previous = replica.parts().previous();
    return previous.version() == 0 ? null : new Kept(previous.version(), previous.endNanos());
  }

  /** The served table. Its views are safe on any thread. */
  public Table table() {
    return replica.table();
  }

  /** Of the served table. Safe on any thread. */
  public Health health() {
    return replica.health();
  }

  /** Whether this version has been loaded, as the table or as its stage. Safe on any thread. */
  public boolean hasLoaded(long version) {
    Staging staging = replica.planner().staging();
    return endsAt(replica.parts().served().trail(), version)
        || endsAt(replica.parts().previous().trail(), version)
        || (staging != null && endsAt(staging.trail(), version));
  }

  /**
   * A version's counts; null until it has been loaded. The anomalies cover the position, and the
   * sizes may be later. Safe on any thread.
   */
  public Stage.@Nullable Counts counts(long version) {
    Trail.Point last = replica.parts().served().trail().last();
    if (last != null && last.version() == version) {
      long anomalies = replica.parts().integrity().anomalies();
      return new Stage.Counts(last.position(), anomalies, table().rows(), table().rowBytes());
    }
    Stage stage = stageOf(version);
    return stage == null ? replica.parts().previous().counts(version) : stage.counts();
  }

  private @Nullable Stage stageOf(long version) {
    Staging staging = replica.planner().staging();
    return staging != null && endsAt(staging.trail(), version) ? staging.stage() : null;
  }

  /**
   * Whether a version may have anomalies here that its {@link #counts} lack: since it was built,
   * another version has had one, with which it shares rows. Safe on any thread.
   */
  public boolean hidesAnomalies(long version, long builtAt) {
    // The table's version is read last, as a switch moves the first figure into the second.
    long ofTable = table().lastAnomalyAt();
    boolean served = table().loaded() && table().version() == version;
    return (served ? replica.parts().integrity().othersLastAnomalyAt() : ofTable) > builtAt;
  }

  /** A view of a version that it serves or has staged, not yet open; or null. Any thread. */
  public @Nullable TableView viewOf(long version) {
    Stage stage = stageOf(version);
    return endsAt(replica.parts().served().trail(), version)
        ? table().newView()
        : stage == null ? null : stage.newViewIfWhole();
  }

  /** The served table's {@link Table#packedShare}, a moment ago. Safe on any thread. */
  public double packedShare() {
    long now = env.clock().nanos();
    long due = nextSampleNanos.get();
    if (now >= due && nextSampleNanos.compareAndSet(due, now + SAMPLE_PAUSE.toNanos())) {
      env.loop().execute(this::sample);
    }
    return packedShare;
  }

  private void sample() {
    var state = List.of(table().version(), table().position());
    if (!state.equals(sampled)) {
      sampled = state;
      packedShare = table().packedShare(SAMPLED_ROWS * table().groups().size() / Groups.COUNT);
    }
  }

  private static boolean endsAt(Trail trail, long version) {
    var last = trail.last();
    return last != null && last.version() == version;
  }

  /** The digest of each version that has stood at this recent mark. Safe on any thread. */
  public List<StateDigest> digestsAt(long position) {
    return digestsAt(position, 0);
  }

  /** The same, split where slices {@linkplain GroupDigests#endsFor end}. */
  public List<StateDigest> digestsAt(long position, long sliceEnds) {
    var digests = new ArrayList<StateDigest>();
    addDigest(replica.parts().served().trail(), position, digests);
    addDigest(replica.parts().previous().trail(), position, digests);
    Staging staging = replica.planner().staging();
    // A repair's stage has the served version's number, and one table gets one vote.
    if (staging != null && staging.step().version() > table().version()) {
      addDigest(staging.trail(), position, digests);
    }
    // At a switch, a version passes from one trail to another.
    return digests.stream()
        .map(all ->
            new StateDigest(all.version(), position, all.digest(), all.groups().merged(sliceEnds)))
        .distinct()
        .toList();
  }

  private static void addDigest(Trail trail, long position, List<StateDigest> digests) {
    Trail.Point point = trail.at(position);
    if (point != null && point.digest() != null) {
      digests.add(new StateDigest(point.version(), position, point.digest(), point.groups()));
    }
  }

  /** Pins a version's current state; null unless it is held here, whole and believed right. */
  public @Nullable ExactState scan(long version) {
    Served served = replica.parts().served();
    UUID logId = served.logId();
    if (logId == null || !replica.sound()) {
      return null;
    }
    if (table().version() == version) {
      return new ExactState(table().scan(), logId, served.chain());
    }
    Staging staging = replica.planner().staging();
    PreviousVersion previous = replica.parts().previous();
    Stage stage =
        staging != null && staging.step().version() == version
            ? staging.level()
            : previous.version() == version ? previous.stage() : null;
    return stage == null ? null : new ExactState(stage.scan(), logId, served.chain());
  }

  /** A version's shard digests now; null when {@link #scan} is. */
  public @Nullable ShardDigests shardDigests(long version) {
    ExactState state = scan(version);
    if (state == null) {
      return null;
    }
    try (Scan scan = state.scan()) {
      return new ShardDigests(
          version, scan.position(), scan.shardDigests(), scan.rows(), scan.rowBytes());
    }
  }

  /** Stops, and closes the table. Safe on any thread. */
  public CompletableFuture<Void> close() {
    return replica.close();
  }
}
