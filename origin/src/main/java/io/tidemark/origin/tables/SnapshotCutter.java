package io.tidemark.origin.tables;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.ControlSettings;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Shipment;
import io.tidemark.origin.fleet.OriginHealth;
import io.tidemark.store.Shrinking;
import io.tidemark.stream.OriginFeed;
import io.tidemark.stream.history.LostLog;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts a fresh snapshot of a version once the deltas and the log since its last have grown long,
 * which spares newcomers the replay, or old, which lets it be dropped. It also does once the table
 * has shrunk, so that nobody needs the memory to replay its peak, and once no origin has the last
 * whole. One call at a time.
 */
public final class SnapshotCutter {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotCutter.class);

  /**
   * The log and the deltas may grow to this share of the snapshot's size. A newcomer downloads
   * them, and replays them while it waits for the snapshot. So cuts write at most 16 times as much.
   */
  private static final double SHARE = 1.0 / 16;

  /** A smaller change takes no less time to replay. */
  private static final int LEAST_BYTES_A_CHANGE = 32;

  /** Against the floor, which is about time, a delta's byte counts as so many of the log. */
  private static final int DELTA_WEIGHT = 4;

  /** A cut is expected to get through at least this much of the table in a second. */
  private static final long SLOWEST_BYTES_PER_SECOND = 10 << 20;

  /** Rests this many times as long as a cut took, since every relay then fetches the result. */
  private static final int REST_FACTOR = 3;

  private static final Duration MIN_REST = Duration.ofSeconds(30);

  private final OriginVersions versions;
  private final OriginFeed feed;
  private final Snapshots snapshots;
  private final Env env;
  private final ControlSettings settings;
  private final LastShrinking shrinking;

  /** By version, the bytes of its rows when it was last in memory. */
  private final Map<Long, Long> sizes = new HashMap<>();

  private volatile long restUntilNanos;
  private volatile @Nullable Due due;

  private record Due(Transfer snapshot, long sinceNanos) {}

  public SnapshotCutter(
      OriginVersions versions,
      OriginFeed feed,
      Snapshots snapshots,
      Disk disk,
      Env env,
      ControlSettings settings) {
    this.versions = versions;
    this.feed = feed;
    this.snapshots = snapshots;
    this.env = env;
    this.settings = settings;
    this.shrinking = new LastShrinking(disk);
  }

  /**
   * Cuts the snapshot that is due, if any. It reads the disk, so it is not for a loop.
   *
   * @param turn how many origins get their time to do it first: see {@link #turn}
   */
  public CompletableFuture<?> cutIfDue(int turn) {
    versions.tables().figures().forEach(table -> sizes.put(table.version(), table.rowBytes()));
    sizes.keySet().removeIf(number -> versions.history().get(number).isEmpty());
    long wallMillis = versions.wallMillis().getAsLong();
    // Changes that are lost from the log are still in the table, until the next restart.
    LostLog lost = feed.lost();
    long oldThrough =
        Math.max(
            lost == null ? 0 : lost.through(),
            feed.positionAt(wallMillis - settings.logRetention().toMillis()));
    // The oldest goes first, as it holds back the log, and so that no version starves another.
    Published version =
        versions.history().inService().stream()
            .filter(each -> isDue(each, oldThrough) && !versions.hasMisfit(each))
            // One that is lost and not in memory cannot be cut, and must not stand in the way.
            .filter(
                each -> versions.isInMemory(each.number()) || !versions.hasLostChain(each.number()))
            .min(Comparator.comparingLong(OriginTables::snapshotAt))
            .orElse(null);
    if (version == null) {
      due = null;
      return CompletableFuture.completedFuture(null);
    }
    long now = env.clock().nanos();
    Transfer stale = Objects.requireNonNull(version.snapshot());
    Due known = due;
    Due current = known != null && known.snapshot().equals(stale) ? known : new Due(stale, now);
    due = current;
    long turnNanos =
        leastRestNanos()
            + Duration.ofSeconds(version.rowBytes() / SLOWEST_BYTES_PER_SECOND).toNanos();
    return now < restUntilNanos || now - current.sinceNanos() < turn * turnNanos
        ? CompletableFuture.completedFuture(null)
        : cut(version.number());
  }

  /**
   * This origin's place among those that are ready, or after them. Every write waits for the
   * leader, so that comes last. Publishes go to the first follower, so the last one cuts.
   */
  public static int turn(String self, Map<String, OriginHealth> ready) {
    return (int)
        ready.entrySet().stream()
            .sorted(
                Comparator.comparing(
                        (Map.Entry<String, OriginHealth> each) -> each.getValue().spareBytes() <= 0)
                    .thenComparing(each -> each.getValue().leader())
                    .thenComparing(Map.Entry::getKey, Comparator.reverseOrder()))
            .map(Map.Entry::getKey)
            .takeWhile(origin -> !origin.equals(self))
            .count();
  }

  private long leastRestNanos() {
    return Math.min(MIN_REST.toNanos(), settings.logRetention().toNanos());
  }

  private boolean isDue(Published version, long oldThrough) {
    VersionChain chain = Objects.requireNonNull(version.chain());
    Transfer snapshot = chain.snapshot();
    boolean unfit =
        snapshot.position() < oldThrough
            || versions.holdsErased(snapshot)
            || versions.hasLostChain(version.number());
    if (version.status() == Published.Status.LIVE || version.status() == Published.Status.ROLLING) {
      return unfit || startsAtAPeak(version, chain) || outgrown(chain);
    }
    // No newcomer loads a queued or halted version, so the length of its replay does not count.
    return versions.tables().hasLoaded(version.number())
        && (unfit
            || OriginTables.awaitingSnapshot(versions.state().control())
                .equals(Optional.of(version)));
  }

  /** Every version replays the same log, though a staged one does not notice its peak. */
  private boolean startsAtAPeak(Published version, VersionChain chain) {
    long size = sizes.getOrDefault(version.number(), version.rowBytes());
    OptionalLong prunedAt =
        chain.deltas().stream()
            .filter(delta -> Shrinking.isMarked(sizes.getOrDefault(delta.base(), 0L), size))
            .mapToLong(Transfer::position)
            .max();
    long seen =
        versions.tables().figures().stream()
            .mapToLong(TableFigures::shrunkAt)
            .reduce(prunedAt.orElse(0), Math::max);
    long start = chain.snapshot().position();
    return start < shrinking.update(seen, start, feed.head()) || prunedAt.isPresent();
  }

  private boolean outgrown(VersionChain chain) {
    Transfer snapshot = chain.snapshot();
    long head = feed.head();
    double bytesPerChange = (double) feed.bytes() / Math.max(1, head - feed.after());
    double logBytes = (head - snapshot.position()) * Math.max(LEAST_BYTES_A_CHANGE, bytesPerChange);
    long deltaBytes = chain.bytes() - snapshot.bytes();
    return chain.deltas().size() >= VersionChain.MAX_DELTAS / 2
        || (logBytes + deltaBytes > SHARE * snapshot.bytes()
            && logBytes + DELTA_WEIGHT * deltaBytes > settings.snapshotFloorBytes());
  }

  /** Cuts a snapshot of this version, whether or not one is due. */
  public CompletableFuture<?> cut(long version) {
    var begun = new CompletableFuture<Long>();
    return snapshots
        .cut(version, () -> begun.complete(env.clock().nanos()), snapshot -> add(version, snapshot))
        .whenComplete((_, _) -> begun.thenAccept(this::restAfter));
  }

  private void restAfter(long startedNanos) {
    long now = env.clock().nanos();
    restUntilNanos = now + Math.max(leastRestNanos(), REST_FACTOR * (now - startedNanos));
  }

  private CompletableFuture<?> add(long version, Transfer snapshot) {
    Command add =
        versions.hasLostChain(version)
            ? new Command.ReplaceSnapshot(version, snapshot)
            : new Command.AddSnapshot(version, snapshot);
    // Whoever loaded it could no longer tell that a change in it had not fitted.
    return versions
        .awaitFit(version, snapshot.position())
        .thenCompose(
            _ -> versions.replicate(Shipment.draw(env.random()), List.of(snapshot.manifest())))
        .thenCompose(_ -> versions.proposer().propose(add))
        .thenRun(() ->
            LOG.info("version {}: fresh snapshot at position {}", version, snapshot.position()));
  }
}
