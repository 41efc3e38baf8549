package io.tidemark.store;

import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.GroupDigests;

/** What some rows amount to, or the difference that a change makes to that. */
record Totals(Digest digest, long rows, long rowBytes) {
  static final Totals NONE = new Totals(Digest.ZERO, 0, 0);

  static Totals ofRow(byte[] row, int offset, int length) {
    return new Totals(Digest.ofRow(row, offset, length), 1, length);
  }

  static Totals of(Shard[] shards) {
    Totals sum = NONE;
    for (Shard shard : shards) {
      sum = sum.plus(shard.totals());
    }
    return sum;
  }

  static GroupDigests.Sums byGroup(Shard[] shards) {
    var sums = new GroupDigests.Sums();
    for (Shard shard : shards) {
      sums.add(shard.number, shard.digest());
    }
    return sums;
  }

  Totals plus(Totals other) {
    return new Totals(digest.plus(other.digest), rows + other.rows, rowBytes + other.rowBytes);
  }

  Totals minus(Totals other) {
    return new Totals(digest.minus(other.digest), rows - other.rows, rowBytes - other.rowBytes);
  }
}
