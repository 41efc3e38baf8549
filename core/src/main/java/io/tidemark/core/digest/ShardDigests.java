package io.tidemark.core.digest;

import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;

/**
 * One state's digest shard by shard, which tells a diverged node what to repair.
 *
 * @param rows with {@code rowBytes}, tells a host whether the state could fit; both are 0 from
 *     release 0.4.1
 */
public record ShardDigests(
    long version, long position, List<Digest> shards, long rows, long rowBytes) {
  public ShardDigests(long version, long position, List<Digest> shards) {
    this(version, position, shards, 0, 0);
  }

  public void write(FieldWriter out) {
    out.uint(1, version).uint(2, position);
    out.value(3, shards, (all, to) -> to.list(all, Digest::encode));
    out.uint(4, rows).uint(5, rowBytes);
  }

  public static ShardDigests read(FieldReader in) {
    var digests =
        new ShardDigests(
            in.uint(1),
            in.uint(2),
            in.value(3, all -> all.list(Digest::decode)),
            in.uint(4),
            in.uint(5));
    Decoder.require(digests.shards.size() == Shards.COUNT, "wrong number of shards");
    return digests;
  }
}
