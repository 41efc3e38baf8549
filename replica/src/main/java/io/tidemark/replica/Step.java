package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.ChunkId;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Manifest;
import io.tidemark.core.Shards;
import io.tidemark.core.VersionId;
import java.util.BitSet;

/**
 * One staging and switch on the way to the right state.
 *
 * @param version the version that it leads to
 * @param shards those that it replaces from a snapshot; none for a delta
 * @param commit the history of that version's commit
 */
record Step(Kind kind, long version, Transfer transfer, BitSet shards, EpochHistory commit) {
  /** Where the rows come from. */
  enum Kind {
    /** The snapshot on this node's own disk, of whichever version it is. */
    CHECKPOINT,
    SNAPSHOT,
    DELTA,
    /** Some shards of the served version's snapshot. */
    REPAIR
  }

  static Step checkpoint(ChunkId manifest) {
    return new Step(
        Kind.CHECKPOINT, 0, new Transfer(manifest, 0, 0, 0), allShards(), EpochHistory.NONE);
  }

  static Step snapshot(long version, Transfer snapshot) {
    return new Step(Kind.SNAPSHOT, version, snapshot, allShards(), EpochHistory.NONE);
  }

  static Step delta(long version, Transfer delta) {
    return new Step(Kind.DELTA, version, delta, new BitSet(), EpochHistory.NONE);
  }

  static Step repair(long version, Transfer snapshot, BitSet shards) {
    return new Step(Kind.REPAIR, version, snapshot, shards, EpochHistory.NONE);
  }

  Step committedIn(EpochHistory history) {
    return new Step(kind, version, transfer, shards, history);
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

  String describe() {
    return switch (kind) {
      case CHECKPOINT -> "the checkpoint";
      case SNAPSHOT -> "the snapshot of version " + version;
      case DELTA -> "the delta to version " + version;
      case REPAIR -> "a repair of " + shards.cardinality() + " shards";
    };
  }

  boolean wants(Manifest.Chunk chunk) {
    int shard = shards.nextSetBit((int) chunk.from());
    return kind == Kind.DELTA || (shard >= 0 && shard < chunk.to());
  }
}
