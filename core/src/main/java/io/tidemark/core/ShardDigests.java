package io.tidemark.core;

import java.util.List;

/** One state's digest shard by shard, which tells a diverged node what to repair. */
public record ShardDigests(long version, long position, List<Digest> shards) {
  public void write(FieldWriter out) {
    out.uint(1, version).uint(2, position);
    out.value(3, shards, (all, to) -> to.list(all, Digest::encode));
  }

  public static ShardDigests read(FieldReader in) {
    var digests =
        new ShardDigests(in.uint(1), in.uint(2), in.value(3, all -> all.list(Digest::decode)));
    Decoder.require(digests.shards.size() == Shards.COUNT, "wrong number of shards");
    return digests;
  }
}
