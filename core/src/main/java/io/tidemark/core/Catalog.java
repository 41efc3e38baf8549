package io.tidemark.core;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the origins tell the whole fleet, beside the log: the tree, the versions and the rollout.
 * Within one log, the catalog with the higher revision replaces the other.
 *
 * @param nodes the origins, and the relays that are in service
 * @param versions those that can be loaded or chained through, oldest first
 * @param live the version for subscribers that no rollout has reached; 0 before the first publish
 * @param logAfter the origins hold the log after this position
 * @param adoptShare the share of the subscribers of another log that may now load this one
 */
public record Catalog(
    UUID logId,
    long revision,
    List<Node> nodes,
    List<Version> versions,
    long live,
    @Nullable Rollout rollout,
    long logAfter,
    double adoptShare) {
  private static final int FORMAT = 1;

  /**
   * A way to a version: a snapshot, or a delta from version {@code base}.
   *
   * @param base 0 for a snapshot
   * @param position the position that its rows reflect
   * @param bytes the size of its chunks as they travel
   */
  public record Transfer(ChunkId manifest, long base, long position, long bytes) {
    public void encode(Encoder out) {
      manifest.encode(out);
      out.varint(base).varint(position).varint(bytes);
    }

    public static Transfer decode(Decoder in) {
      return new Transfer(ChunkId.decode(in), in.varint(), in.varint(), in.varint());
    }
  }

  /**
   * One published table.
   *
   * @param snapshot its newest snapshot; null once the version is only a step in a chain of deltas
   * @param deltas at most one from each earlier version
   */
  public record Version(long number, @Nullable Transfer snapshot, List<Transfer> deltas) {
    public void encode(Encoder out) {
      out.varint(number).optional(snapshot, Transfer::encode).list(deltas, Transfer::encode);
    }

    public static Version decode(Decoder in) {
      return new Version(in.varint(), in.optional(Transfer::decode), in.list(Transfer::decode));
    }
  }

  /**
   * A version on its way out. Everyone downloads it; those it has reached switch to it.
   *
   * @param share how much of the fleet it has reached beside the canaries, from 0 to 1
   */
  public record Rollout(long version, List<String> canaries, double share) {
    public boolean reaches(String subscriber) {
      return canaries.contains(subscriber) || Rendezvous.draw(subscriber, "v" + version) < share;
    }

    public void encode(Encoder out) {
      out.varint(version).list(canaries, (name, to) -> to.string(name));
      out.i64(Double.doubleToLongBits(share));
    }

    public static Rollout decode(Decoder in) {
      return new Rollout(in.varint(), in.list(Decoder::string), Double.longBitsToDouble(in.i64()));
    }
  }

  /** The version that this subscriber should serve now; 0 if there is none. */
  public long versionFor(String subscriber) {
    return rollout != null && rollout.reaches(subscriber) ? rollout.version() : live;
  }

  /** Whether this subscriber may now give up another log for this one. */
  public boolean adopts(String subscriber) {
    return Rendezvous.draw(subscriber, logId.toString()) < adoptShare;
  }

  public Optional<Version> version(long number) {
    return versions.stream().filter(version -> version.number() == number).findFirst();
  }

  /** The manifests of every snapshot and delta on offer. */
  public Set<ChunkId> manifests() {
    var manifests = new HashSet<ChunkId>();
    for (Version version : versions) {
      if (version.snapshot() != null) {
        manifests.add(version.snapshot().manifest());
      }
      version.deltas().forEach(delta -> manifests.add(delta.manifest()));
    }
    return manifests;
  }

  public List<Node> nodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public byte[] toBytes() {
    var out = new Encoder().u8(FORMAT).uuid(logId).varint(revision).list(nodes, Node::encode);
    out.list(versions, Version::encode).varint(live).optional(rollout, Rollout::encode);
    return out.varint(logAfter).i64(Double.doubleToLongBits(adoptShare)).toBytes();
  }

  public static Catalog fromBytes(byte[] bytes) {
    return Decoder.whole(
        bytes,
        in ->
            new Catalog(
                in.format("catalog", FORMAT).uuid(),
                in.varint(),
                in.list(Node::decode),
                in.list(Version::decode),
                in.varint(),
                in.optional(Rollout::decode),
                in.varint(),
                Double.longBitsToDouble(in.i64())));
  }
}
