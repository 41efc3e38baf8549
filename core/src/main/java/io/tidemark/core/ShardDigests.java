package io.tidemark.core;

import java.util.List;

/** One state's digest shard by shard, which tells a diverged node what to repair. */
public record ShardDigests(long version, long position, List<Digest> shards) {
  public void encode(Encoder out) {
    out.varint(version).varint(position).list(shards, Digest::encode);
  }

  public static ShardDigests decode(Decoder in) {
    var digests = new ShardDigests(in.varint(), in.varint(), in.list(Digest::decode));
    Decoder.require(digests.shards.size() == Shards.COUNT, "wrong number of shards");
    return digests;
  }
}
