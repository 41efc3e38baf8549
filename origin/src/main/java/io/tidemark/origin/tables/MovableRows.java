package io.tidemark.origin.tables;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Catalog.Version;
import io.tidemark.core.Groups;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Builder;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.Pinned;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.control.Versions.Staged;
import io.tidemark.origin.writes.RemoteRows;
import io.tidemark.replica.ExactState;
import io.tidemark.store.TableView;
import io.tidemark.stream.MirroredFeed;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A table's rows, wherever its control state has them: in this origin, until it hands them over to
 * table servers. Safe on any thread.
 */
public final class MovableRows implements TableRows {
  /** A write that came before the hand-over has asked no server for its rows, and needs these. */
  private static final Duration LINGER = Duration.ofSeconds(5);

  /** The origin's own rows, and the feed that is theirs alone. */
  public record Own(OriginTables tables, MirroredFeed feed) {}

  private final Env env;
  private final ControlState state;
  private final boolean createdPlaced;
  private final Supplier<Own> opener;
  private final TableRows placed;
  private final LoadedVersions onTableServers;
  private volatile @Nullable Own own;

  // On the loop.
  private boolean retiring;
  private @Nullable Runnable onServers;

  /** {@code env} is the control loop's. Unless it was created placed, this blocks. */
  public MovableRows(
      Env env,
      ControlState state,
      boolean createdPlaced,
      Supplier<Own> opener,
      TableRows placed,
      LoadedVersions onTableServers) {
    this.env = env;
    this.state = state;
    this.createdPlaced = createdPlaced;
    this.opener = opener;
    this.placed = placed;
    this.onTableServers = onTableServers;
    own = createdPlaced ? null : opener.get();
  }

  private Placement.Phase phase() {
    return state.control().roster().placement().phase();
  }

  /** Whether table servers answer for the rows. */
  public boolean isPlaced() {
    return createdPlaced || phase() == Placement.Phase.HANDED_OVER;
  }

  /** Whether they do, or are copying them. */
  public boolean hasServers() {
    return createdPlaced || phase() != Placement.Phase.AS_CREATED;
  }

  /** Runs this once, on the loop, when it first {@link #hasServers}. */
  public void whenItHasServers(Runnable start) {
    env.loop()
        .execute(() -> {
          onServers = start;
          startIfDue();
        });
  }

  private void startIfDue() {
    Runnable start = onServers;
    if (start != null && hasServers()) {
      onServers = null;
      start.run();
    }
  }

  /** Empty once they have been handed over and freed. */
  public Optional<OriginTables> own() {
    return Optional.ofNullable(own).map(Own::tables);
  }

  private TableRows now() {
    Own here = own;
    return here == null || isPlaced() ? placed : here.tables();
  }

  private LoadedVersions loaded() {
    Own here = own;
    return here == null || isPlaced() ? onTableServers : here.tables();
  }

  private TableRows viewed() {
    Own here = own;
    return here == null ? placed : here.tables();
  }

  /** On the loop. */
  @Override
  public void reconcile(List<Version> arriving) {
    startIfDue();
    if (hasServers()) {
      placed.reconcile(arriving);
    }
    if (!isPlaced()) {
      // It has none if the origins have gone back to before the hand-over.
      Own here = Objects.requireNonNullElseGet(own, opener);
      own = here;
      here.tables().reconcile(arriving);
    } else if (own != null && !retiring) {
      retiring = true;
      env.loop().schedule(LINGER, this::retire);
    }
  }

  private void retire() {
    retiring = false;
    Own here = own;
    if (here != null && isPlaced()) {
      own = null;
      here.tables().retire().thenRun(here.feed()::close);
    }
  }

  @Override
  public @Nullable TableView liveView() {
    return viewed().liveView();
  }

  @Override
  public @Nullable TableView viewForWrites() {
    return viewed().viewForWrites();
  }

  @Override
  public Groups held() {
    return now().held();
  }

  @Override
  public void letGo(Set<ChunkId> manifests) {
    now().letGo(manifests);
  }

  @Override
  public boolean isLevel(long head) {
    return now().isLevel(head);
  }

  @Override
  public @Nullable String problem() {
    return now().problem();
  }

  @Override
  public boolean hasLoaded(long version) {
    return now().hasLoaded(version);
  }

  @Override
  public OptionalLong anomalies(long version) {
    return TableRows.super.anomalies(version);
  }

  @Override
  public Optional<VersionCounts> counts(long version) {
    return loaded().counts(version);
  }

  @Override
  public boolean hasStaged(ChunkId link) {
    return loaded().hasStaged(link);
  }

  @Override
  public @Nullable TableView viewOf(long version) {
    return loaded().viewOf(version);
  }

  @Override
  public @Nullable RemoteRows remoteOf(long version) {
    return loaded().remoteOf(version);
  }

  @Override
  public List<TableFigures> figures() {
    return now().figures();
  }

  @Override
  public List<StateDigest> allDigestsAt(long position) {
    return now().allDigestsAt(position);
  }

  @Override
  public CompletableFuture<Optional<ShardDigests>> shardDigests(long version) {
    return now().shardDigests(version);
  }

  @Override
  public CompletableFuture<Optional<SweepStep>> nextSweep(int firstShard, long horizonSeconds) {
    return now().nextSweep(firstShard, horizonSeconds);
  }

  @Override
  public CompletableFuture<Optional<ReadState>> read(List<byte[]> keys, long atLeast) {
    return now().read(keys, atLeast);
  }

  @Override
  public CompletableFuture<Optional<ExactState>> scan(long version) {
    return now().scan(version);
  }

  @Override
  public CompletableFuture<Optional<Staged>> staged(long number, Transfer delta) {
    return now().staged(number, delta);
  }

  @Override
  public boolean isDurableElsewhere(Collection<ChunkId> manifests) {
    return now().isDurableElsewhere(manifests);
  }

  @Override
  public boolean isLostElsewhere(ChunkId manifest) {
    return now().isLostElsewhere(manifest);
  }

  @Override
  public List<StateDigest> digestsAt(long position) {
    return now().digestsAt(position);
  }

  @Override
  public @Nullable RemoteRows remote() {
    return now().remote();
  }

  @Override
  public List<Builder> builders(Set<String> without) {
    return now().builders(without);
  }

  @Override
  public CompletableFuture<Optional<Pinned>> pin(long version, List<Builder> readers) {
    return now().pin(version, readers);
  }

  @Override
  public CompletableFuture<Void> close() {
    return CompletableFuture.allOf(
        placed.close(),
        own().map(OriginTables::close).orElse(CompletableFuture.completedFuture(null)));
  }
}
