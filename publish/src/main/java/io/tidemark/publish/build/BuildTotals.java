package io.tidemark.publish.build;

import io.tidemark.core.Groups;
import io.tidemark.core.Shards;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.core.version.Manifest;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.work.Job;
import java.util.Collection;
import java.util.Objects;

/** What some rows amount to. */
public record BuildTotals(long rows, long bytes, GroupDigests groups) {
  public static final BuildTotals ZERO = new BuildTotals(0, 0, GroupDigests.ZERO);

  static BuildTotals of(Collection<EncodedRow> rows) {
    var sums = new GroupDigests.Sums();
    for (EncodedRow row : rows) {
      sums.add(Shards.of(row.hash()), row.held().digest());
    }
    return new BuildTotals(rows.size(), sizeOf(rows).bytes, sums.digests());
  }

  /** Leaves the digest at zero, and so reads none of the rows. */
  static BuildTotals sizeOf(Collection<EncodedRow> rows) {
    return new BuildTotals(
        rows.size(), rows.stream().mapToLong(EncodedRow::length).sum(), GroupDigests.ZERO);
  }

  public Digest digest() {
    return Objects.requireNonNull(groups.of(Groups.ALL));
  }

  /** For the manifest of a version with these totals. */
  Manifest.Table describe(long version, long base, long position, BuildSite site, Job job) {
    long chain =
        Chains.at(position, site, job)
            .orElseThrow(
                () -> new IllegalStateException("this origin's log lacks position " + position));
    return new Manifest.Table(
        site.catalog().logId(),
        version,
        base,
        position,
        chain,
        digest(),
        rows,
        bytes,
        groups,
        Groups.ALL);
  }

  BuildTotals minus(BuildTotals other) {
    return new BuildTotals(rows - other.rows, bytes - other.bytes, groups.minus(other.groups));
  }

  public BuildTotals plus(BuildTotals other) {
    return new BuildTotals(rows + other.rows, bytes + other.bytes, groups.plus(other.groups));
  }
}
