package io.tidemark.replica;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Change;
import io.tidemark.core.Epoch;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Node;
import io.tidemark.core.Point;
import io.tidemark.core.Role;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tick;
import io.tidemark.core.Write;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.fleet.Invitation;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.simkit.SimHost;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import io.tidemark.stream.Feed;
import io.tidemark.stream.log.Batches;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A feed that has every batch at hand. */
final class WholeLog implements Feed {
  static final UUID ID = new UUID(1, 2);

  /** The history after the origins went back to copies that were made at index 5. */
  static final EpochHistory WENT_BACK = at(5).begin(new Epoch(2, 6, 0));

  final List<Batch> log = new ArrayList<>();
  Catalog catalog = new Catalog(ID, 1, List.of(), List.of(), 0, null, 0, 0);
  @Nullable Tick tick;
  List<StateDigest> agreed = List.of();

  /** Whether the log counts as being on the host's own disk. */
  boolean onDisk;

  /** No source has the log before this position. */
  long readableAfter;

  /** How often a stretch of log has been priced. */
  int pricings;

  /** Those of a subscriber that follows this feed. The caller closes the table. */
  ReplicaParts parts(SimHost host) {
    Env env = host.env();
    var table = new Table(TableSettings.defaults(), env.clock());
    var served = new Served(env, this, table, true, () -> {});
    var lifecycle = new Lifecycle(table);
    var self = new Node("s", Role.SUBSCRIBER, "z", "", "");
    return new ReplicaParts(
        env,
        this,
        new Bulk(env, host.disk().folder("chunks"), self, BulkSettings.defaults()),
        table,
        ReplicaSettings.defaults().withPassFromChanges(0),
        Observer.NONE,
        lifecycle,
        served,
        new Integrity(env, this, table, served, lifecycle, () -> {}),
        new PreviousVersion(env.clock(), this, table, served),
        new Pacer(env, Double.POSITIVE_INFINITY),
        () -> {});
  }

  /** The first history, at an index. */
  static EpochHistory at(long index) {
    return EpochHistory.NONE.begin(new Epoch(1, 1, 0)).reaching(index, 0);
  }

  /** Has the catalog list one version, or none for 0. */
  void offer(EpochHistory made, long version, Point commit, String build) {
    var snapshot =
        new Catalog.Transfer(ChunkId.of(build.getBytes(StandardCharsets.UTF_8)), 0, 0, 1);
    List<Catalog.Version> versions =
        version == 0
            ? List.of()
            : List.of(new Catalog.Version(version, snapshot, List.of(), commit));
    catalog =
        new Catalog(ID, 1, List.of(), versions, version, null, 0, 0).at(made, Invitation.NONE);
  }

  /** As {@link #loadEmpty}, and lets the host in. */
  static void serveEmpty(ReplicaParts parts) {
    parts.lifecycle().opened();
    loadEmpty(parts.table(), parts.served());
    parts.lifecycle().switched(Step.allShards());
    parts.lifecycle().admitted();
  }

  /** Loads version 1, with no rows, at the start of this log. */
  static void loadEmpty(Table table, Served served) {
    Stage stage = table.stage(1, 0);
    stage.replace(new RowChunk(0, Shards.COUNT, new byte[0]));
    stage.switchOver();
    served.switched(ID, Batch.FIRST_CHAIN, false, EpochHistory.NONE);
  }

  /** Appends a batch of one write, and returns the chain after it. */
  long save(List<Change> changes) {
    log.add(Batch.of(head(), chain(), 0, List.of(Write.of(changes))));
    return chain();
  }

  long chain() {
    return log.isEmpty() ? Batch.FIRST_CHAIN : log.getLast().chain();
  }

  @Override
  public long heldThrough(long after) {
    pricings++;
    return onDisk ? Math.max(after, head()) : after;
  }

  @Override
  public Catalog catalog() {
    return catalog;
  }

  @Override
  public long head() {
    return log.isEmpty() ? 0 : log.getLast().through();
  }

  @Override
  public CompletableFuture<List<Batch>> read(long after) {
    return after < readableAfter
        ? CompletableFuture.failedFuture(new IOException("no source answered in time"))
        : CompletableFuture.completedFuture(Batches.after(log, after));
  }

  @Override
  public @Nullable Tick tickAt(long position) {
    return tick;
  }

  @Override
  public List<StateDigest> agreedDigests() {
    return agreed;
  }

  /** Answers for shard digests, if it is set. */
  LongFunction<ShardDigests> sizes;

  @Override
  public CompletableFuture<ShardDigests> shardDigests(long version) {
    return sizes == null
        ? CompletableFuture.failedFuture(new IOException("no origin answers"))
        : CompletableFuture.completedFuture(sizes.apply(version));
  }

  @Override
  public @Nullable String upstream() {
    return null;
  }

  @Override
  public Runnable listen(Runnable listener) {
    return () -> {};
  }
}
