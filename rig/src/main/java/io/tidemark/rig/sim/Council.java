package io.tidemark.rig.sim;

import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Rollout;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Catalog.Version;
import io.tidemark.core.Digest;
import io.tidemark.core.Node;
import io.tidemark.core.ShardDigests;
import io.tidemark.core.Shards;
import io.tidemark.core.StateDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What Raft agrees on, for one log: the saved changes, the catalog and the digests. */
final class Council {
  /** How many versions back a chain of deltas reaches. */
  private static final int KEPT_VERSIONS = 3;

  private final Truth truth;
  private final List<Node> nodes;
  private final List<Version> versions = new ArrayList<>();
  private List<StateDigest> agreed = List.of();
  private Catalog catalog;
  private long live;
  private @Nullable Rollout rollout;
  private long logAfter;
  private double adoptShare;

  Council(UUID logId, List<Node> nodes) {
    this.truth = new Truth(logId);
    this.nodes = new ArrayList<>(nodes);
    this.catalog = revision(1);
  }

  private Catalog revision(long number) {
    return new Catalog(
        truth.logId(),
        number,
        List.copyOf(nodes),
        List.copyOf(versions),
        live,
        rollout,
        logAfter,
        adoptShare);
  }

  private void revise() {
    catalog = revision(catalog.revision() + 1);
  }

  /** Adds a version with these rows, unless a rollout is under way. */
  void publish(Map<String, Map<String, String>> rows, Function<Build, Transfer> store) {
    if (rollout != null) {
      return;
    }
    long version = live + 1;
    truth.addVersion(version, rows);
    List<Transfer> deltas =
        live == 0 ? List.of() : List.of(store.apply(Build.delta(truth, version, live)));
    versions.add(new Version(version, store.apply(Build.snapshot(truth, version)), deltas));
    if (live == 0) {
      live = version;
    } else {
      // Everyone stages every second version early, and the first wave calls the last back.
      rollout = new Rollout(version, List.of("subscriber-1"), 0, version % 2 == 0 ? 100 : 0);
    }
    revise();
  }

  /** Moves the rollout on by one wave, or ends it. */
  void nextWave() {
    if (rollout == null) {
      return;
    }
    if (rollout.share() < 1) {
      rollout = new Rollout(rollout.version(), rollout.canaries(), rollout.share() + 0.5);
    } else {
      replaceSnapshot(live, null);
      live = rollout.version();
      rollout = null;
      versions.removeIf(version -> version.number() <= live - KEPT_VERSIONS);
    }
    revise();
  }

  /** Cuts a fresh snapshot of the live version. */
  void cutSnapshot(Function<Build, Transfer> store) {
    if (live > 0) {
      replaceSnapshot(live, store.apply(Build.snapshot(truth, live)));
      revise();
    }
  }

  private void replaceSnapshot(long number, @Nullable Transfer snapshot) {
    versions.replaceAll(version ->
        version.number() == number ? new Version(number, snapshot, version.deltas()) : version);
  }

  /** Drops all the log that no snapshot in service needs. */
  void dropLog() {
    logAfter =
        versions.stream()
            .map(Version::snapshot)
            .filter(Objects::nonNull)
            .mapToLong(Transfer::position)
            .min()
            .orElse(0);
    revise();
  }

  void adopt() {
    adoptShare = 1;
    revise();
  }

  /** Takes a relay out of the tree, or puts it back. */
  void list(Node relay, boolean listed) {
    if (nodes.contains(relay) != listed) {
      nodes.remove(relay);
      if (listed) {
        nodes.add(relay);
      }
      revise();
    }
  }

  /** Agrees on the digest of each version in service, at the head. */
  void mark() {
    agreed =
        versions.stream()
            .filter(version -> version.number() >= live)
            .map(version ->
                new StateDigest(
                    version.number(), truth.head(), Build.digest(truth.rows(version.number()))))
            .toList();
  }

  @Nullable ShardDigests shardDigests(long version) {
    if (version < live || catalog.version(version).isEmpty()) {
      return null;
    }
    Map<Integer, Digest> digests = Build.shardDigests(truth.rows(version));
    return new ShardDigests(
        version,
        truth.head(),
        IntStream.range(0, Shards.COUNT)
            .mapToObj(shard -> digests.getOrDefault(shard, Digest.ZERO))
            .toList());
  }

  Truth truth() {
    return truth;
  }

  Catalog catalog() {
    return catalog;
  }

  List<StateDigest> agreed() {
    return agreed;
  }
}
