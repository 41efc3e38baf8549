package io.tidemark.origin.tables;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Catalog.Version;
import io.tidemark.core.Groups;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Builder;
import io.tidemark.origin.control.Pinned;
import io.tidemark.origin.control.Versions.Staged;
import io.tidemark.origin.writes.TableChecks;
import io.tidemark.replica.ExactState;
import io.tidemark.store.NotReadyException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * All that an origin does with a table's rows, wherever they are: in its own memory, or on table
 * servers. Safe on any thread, and no call blocks.
 */
public interface TableRows extends TableChecks, LoadedVersions {
  /** The groups whose rows and chunks are in this process. */
  Groups held();

  /**
   * Loads and drops versions to match the control state.
   *
   * @param arriving builds that are on their way to a majority, of which the last is staged
   */
  void reconcile(List<Version> arriving);

  /** Stops loading the last live version, if that keeps any of these on the disk. */
  void letGo(Set<ChunkId> manifests);

  /** Whether the origin need not wait for the live version to load and reach the head. */
  boolean isLevel(long head);

  /** What is wrong with rows in this process; null if nothing is. */
  @Nullable String problem();

  /** For a number not yet taken, whether the candidate has. */
  boolean hasLoaded(long version);

  /** How many logged changes did not fit their rows in a version; empty until it has loaded. */
  default OptionalLong anomalies(long version) {
    return counts(version).stream().mapToLong(VersionCounts::misfits).findAny();
  }

  /** One for each loaded table. */
  List<TableFigures> figures();

  /** As {@link #digestsAt}, with any that has yet to commit: for comparing, never for votes. */
  List<StateDigest> allDigestsAt(long position);

  /** A version's shard digests now, if they can be had. */
  CompletableFuture<Optional<ShardDigests>> shardDigests(long version);

  /** The sweep of the live version that starts at a shard; empty if its rows are not at hand. */
  CompletableFuture<Optional<SweepStep>> nextSweep(int firstShard, long horizonSeconds);

  /**
   * One state of the live version at or past a position, in which these keys can be read. Empty if
   * there is none just now. The caller closes it.
   */
  CompletableFuture<Optional<ReadState>> read(List<byte[]> keys, long atLeast);

  /** Pins a version's state, for a build in this process. */
  CompletableFuture<Optional<ExactState>> scan(long version);

  /**
   * Unless all rows are {@link #held} here: who builds which groups, leaving out these servers.
   *
   * @throws NotReadyException if some group has no server just now
   */
  default List<Builder> builders(Set<String> without) {
    return List.of();
  }

  /**
   * Pins a version's state at those builders. A majority has agreed on it, as on {@link #staged}.
   */
  default CompletableFuture<Optional<Pinned>> pin(long version, List<Builder> readers) {
    return CompletableFuture.failedFuture(
        new NotReadyException("its rows are not on table servers"));
  }

  /** The candidate's digest beside its base's, once it has been reached by this very delta. */
  CompletableFuture<Optional<Staged>> staged(long number, Transfer delta);

  /** Whether those chunks of these manifests that origins do not keep are durable on a majority. */
  boolean isDurableElsewhere(Collection<ChunkId> manifests);

  /** Whether some of those chunks are on none of the disks that should have them. */
  boolean isLostElsewhere(ChunkId manifest);

  CompletableFuture<Void> close();
}
