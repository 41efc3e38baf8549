package io.tidemark.origin.tables;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.io.Env;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.ControlSettings;
import io.tidemark.origin.control.ErasureTimes;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Shipment;
import io.tidemark.replica.ExactState;
import io.tidemark.replica.SnapshotWriter;
import io.tidemark.store.Table;
import io.tidemark.stream.OriginFeed;
import io.tidemark.stream.history.LostLog;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts a fresh snapshot of a version once the log since its last has grown long, which spares
 * newcomers the replay, or old, which lets it be dropped. It also does once the table has shrunk,
 * so that nobody needs the memory to replay its peak, and once no origin has the last whole. One
 * call at a time.
 */
public final class SnapshotCutter {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotCutter.class);

  /** The log may grow to this share of the snapshot's size. */
  private static final double SHARE = 0.25;

  /** Rests this many times as long as a cut took, since every relay then fetches the result. */
  private static final int REST_FACTOR = 10;

  private static final Duration MIN_REST = Duration.ofSeconds(30);

  private final OriginVersions versions;
  private final OriginFeed feed;
  private final Chunks chunks;
  private final CutRoom room;
  private final Env env;
  private final ControlSettings settings;
  private volatile long restUntilNanos;

  public SnapshotCutter(
      OriginVersions versions,
      OriginFeed feed,
      Chunks chunks,
      CutRoom room,
      Env env,
      ControlSettings settings) {
    this.versions = versions;
    this.feed = feed;
    this.chunks = chunks;
    this.room = room;
    this.env = env;
    this.settings = settings;
  }

  /** Cuts the snapshot that is due, if any. It reads the disk, so it is not for a loop. */
  public CompletableFuture<?> cutIfDue(long wallMillis) {
    if (env.clock().nanos() < restUntilNanos) {
      return CompletableFuture.completedFuture(null);
    }
    // Changes that are lost from the log are still in the table, until the next restart.
    LostLog lost = feed.lost();
    long oldThrough =
        Math.max(
            lost == null ? 0 : lost.through(),
            feed.positionAt(wallMillis - settings.logRetention().toMillis()));
    // The oldest goes first, as it holds back the log, and so that no version starves another.
    return versions.history().inService().stream()
        .filter(version -> isDue(version, oldThrough, wallMillis))
        .min(Comparator.comparingLong(OriginTables::snapshotAt))
        .<CompletableFuture<?>>map(version -> cut(version.number()))
        .orElseGet(() -> CompletableFuture.completedFuture(null));
  }

  private boolean isDue(Published version, long oldThrough, long wallMillis) {
    Transfer snapshot = version.snapshot();
    if (snapshot == null) {
      return false;
    }
    boolean old = snapshot.position() < oldThrough || holdsErased(snapshot, wallMillis);
    if (version.status() == Published.Status.LIVE || version.status() == Published.Status.ROLLING) {
      return old
          || snapshot.position() < shrunkAt(version)
          || versions.isLost(snapshot.manifest())
          || outgrown(snapshot);
    }
    // No newcomer loads a queued or halted version, so only its age counts.
    return versions.tables().hasLoaded(version.number())
        && (old
            || OriginTables.awaitingSnapshot(versions.state().control())
                .equals(Optional.of(version)));
  }

  /** The version may yet be retired, and is then kept for a whole retention with this snapshot. */
  private boolean holdsErased(Transfer snapshot, long wallMillis) {
    long since =
        versions.state().control().erasures().firstAfter(snapshot.position()).orElse(wallMillis);
    return wallMillis - since > new ErasureTimes(settings.logRetention()).snapshot().toMillis();
  }

  private long shrunkAt(Published version) {
    return versions
        .tables()
        .each(Table::shrunkAt)
        .getOrDefault(Long.toString(version.number()), 0L);
  }

  private boolean outgrown(Transfer snapshot) {
    long head = feed.head();
    double bytesPerChange = (double) feed.bytes() / Math.max(1, head - feed.after());
    return (head - snapshot.position()) * bytesPerChange
        > Math.max(settings.snapshotFloorBytes(), (long) (SHARE * snapshot.bytes()));
  }

  /** Cuts a snapshot of this version, whether or not one is due. */
  public CompletableFuture<?> cut(long version) {
    return versions.exactState(version).thenComposeAsync(state -> cut(version, state), env.loop());
  }

  private CompletableFuture<?> cut(long version, ExactState state) {
    long started = env.clock().nanos();
    var shipment = Shipment.draw(env.random());
    return env.offload(room::bytes)
        .thenCompose(mostBytes -> {
          Chunks.Writer writer = chunks.write();
          return SnapshotWriter.write(env, state, writer, 1, mostBytes)
              .thenCompose(snapshot -> add(version, shipment, snapshot))
              .whenCompleteAsync((_, _) -> writer.close(), env.workers());
        })
        .whenComplete((_, _) -> {
          state.scan().close();
          long now = env.clock().nanos();
          long least = Math.min(MIN_REST.toNanos(), settings.logRetention().toNanos());
          restUntilNanos = now + Math.max(least, REST_FACTOR * (now - started));
        });
  }

  private CompletableFuture<?> add(long version, Shipment shipment, Transfer snapshot) {
    Command add =
        versions.hasLostSnapshot(version)
            ? new Command.ReplaceSnapshot(version, snapshot)
            : new Command.AddSnapshot(version, snapshot);
    return versions
        .replicate(shipment, List.of(snapshot.manifest()))
        .thenCompose(_ -> versions.proposer().propose(add))
        .thenRun(() ->
            LOG.info("version {}: fresh snapshot at position {}", version, snapshot.position()));
  }
}
