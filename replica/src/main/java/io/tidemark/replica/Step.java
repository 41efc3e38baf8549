package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Groups;
import io.tidemark.core.Shards;
import io.tidemark.core.VersionId;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.core.version.VersionChain;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One staging and switch on the way to the right state.
 *
 * @param version the version that it leads to
 * @param deltas those that follow the first transfer
 * @param shards those that it replaces from a snapshot; none for a delta
 * @param commit the history of that version's commit
 */
record Step(
    Kind kind,
    long version,
    Transfer transfer,
    List<Transfer> deltas,
    BitSet shards,
    EpochHistory commit) {
  /** Where the rows come from. */
  enum Kind {
    /** The snapshot on this node's own disk, of whichever version it is. */
    CHECKPOINT,
    /** A version's chain: a snapshot, and any deltas from there. */
    SNAPSHOT,
    DELTA,
    /**
     * A rollback to the version that is served or kept. It loads only a manifest, for its cursors.
     */
    ROLLBACK,
    /** Some shards of the served version's chain. */
    REPAIR
  }

  /** Of a snapshot and any deltas that follow it. */
  static Step checkpoint(List<ChunkId> manifests) {
    return checkpoint(manifests, Groups.ALL);
  }

  /** The same, of which the disk has only these groups. */
  static Step checkpoint(List<ChunkId> manifests, Groups kept) {
    return of(Kind.CHECKPOINT, 0, onDisk(manifests, 0), kept.shards());
  }

  /** A chain on this node's disk, of which only the manifests and the first position are known. */
  static VersionChain onDisk(List<ChunkId> manifests, long position) {
    List<Transfer> links = manifests.stream().map(id -> new Transfer(id, 0, position, 0)).toList();
    return new VersionChain(links.getFirst(), links.subList(1, links.size()));
  }

  static Step snapshot(long version, Transfer snapshot) {
    return chain(version, new VersionChain(snapshot));
  }

  static Step chain(long version, VersionChain chain) {
    return of(Kind.SNAPSHOT, version, chain, allShards());
  }

  static Step delta(long version, Transfer delta) {
    return deltas(version, List.of(delta));
  }

  /** Takes several deltas in a row, and serves none of the versions between. */
  static Step deltas(long version, List<Transfer> all) {
    return new Step(
        Kind.DELTA,
        version,
        all.getFirst(),
        all.subList(1, all.size()),
        new BitSet(),
        EpochHistory.NONE);
  }

  /** The way to a rollback from the version that it restores; null if there is none. */
  static @Nullable Step rollback(Catalog.Version version) {
    if (version.restores() == 0 || version.chain() == null) {
      return null;
    }
    Transfer last = version.chain().last();
    return rollback(
        version.number(), new Transfer(last.manifest(), version.restores(), last.position(), 0));
  }

  static Step rollback(long version, Transfer fromRestored) {
    return new Step(
        Kind.ROLLBACK, version, fromRestored, List.of(), new BitSet(), EpochHistory.NONE);
  }

  static Step repair(long version, VersionChain chain, BitSet shards) {
    return of(Kind.REPAIR, version, chain, shards);
  }

  private static Step of(Kind kind, long version, VersionChain chain, BitSet shards) {
    return new Step(kind, version, chain.snapshot(), chain.deltas(), shards, EpochHistory.NONE);
  }

  Step committedIn(EpochHistory history) {
    return new Step(kind, version, transfer, deltas, shards, history);
  }

  VersionChain asChain() {
    return new VersionChain(transfer, deltas);
  }

  /** All that it loads, in order. */
  List<Transfer> links() {
    return asChain().links();
  }

  List<ChunkId> manifests() {
    return asChain().manifests();
  }

  /** The commit of a version, from the time that releases up to 0.3.0 knew it by. */
  static EpochHistory publishedAt(long millis) {
    return EpochHistory.of(VersionId.committedAt(millis), 0);
  }

  VersionId id() {
    return new VersionId(version, commit.head());
  }

  /** Whether the two are known to lead to different versions that have one number. */
  boolean isRivalOf(Step other) {
    return id().isRivalOf(other.id());
  }

  /** Whether a catalog of its log has lost the version that it leads to. */
  boolean isLostIn(Catalog catalog) {
    return catalog.hasLost(version, commit);
  }

  static BitSet allShards() {
    var all = new BitSet();
    all.set(0, Shards.COUNT);
    return all;
  }

  /** Whether it owes nothing to the served state. */
  boolean whole() {
    return kind == Kind.CHECKPOINT || kind == Kind.SNAPSHOT;
  }

  /** Whether it makes a later version out of one that the table holds. */
  boolean derived() {
    return kind == Kind.DELTA || kind == Kind.ROLLBACK;
  }

  boolean needsOriginsLog() {
    return kind != Kind.CHECKPOINT && kind != Kind.ROLLBACK;
  }

  String describe() {
    return switch (kind) {
      case CHECKPOINT -> "the checkpoint";
      case SNAPSHOT -> (deltas.isEmpty() ? "the snapshot" : "the chain") + " of version " + version;
      case DELTA -> (deltas.isEmpty() ? "the delta" : "the deltas") + " to version " + version;
      case ROLLBACK -> "the rows of version %d as version %d".formatted(transfer.base(), version);
      case REPAIR -> "a repair of " + shards.cardinality() + " shards";
    };
  }

  /** Whether it can bring groups that this node has not held before. */
  boolean bringsGroups() {
    return kind == Kind.SNAPSHOT || kind == Kind.REPAIR;
  }

  boolean wants(Manifest.Chunk chunk) {
    int shard = shards.nextSetBit((int) chunk.from());
    return kind == Kind.DELTA || (shard >= 0 && shard < chunk.to());
  }
}
