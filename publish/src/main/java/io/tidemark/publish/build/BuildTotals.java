package io.tidemark.publish.build;

import io.tidemark.core.Digest;
import io.tidemark.core.Manifest;
import java.util.Collection;

/** What some rows amount to. */
public record BuildTotals(long rows, long bytes, Digest digest) {
  static final BuildTotals ZERO = new BuildTotals(0, 0, Digest.ZERO);

  static BuildTotals of(Collection<EncodedRow> rows) {
    Digest digest = Digest.ZERO;
    for (EncodedRow row : rows) {
      digest = digest.plus(row.held().digest());
    }
    return new BuildTotals(rows.size(), sizeOf(rows).bytes, digest);
  }

  /** Leaves the digest at zero, and so reads none of the rows. */
  static BuildTotals sizeOf(Collection<EncodedRow> rows) {
    return new BuildTotals(
        rows.size(), rows.stream().mapToLong(EncodedRow::length).sum(), Digest.ZERO);
  }

  /** For the manifest of a version with these totals. */
  Manifest.Table describe(long version, long base, long position, BuildSite site, Job job) {
    long chain =
        Chains.at(position, site, job)
            .orElseThrow(
                () -> new IllegalStateException("this origin's log lacks position " + position));
    return new Manifest.Table(
        site.catalog().logId(), version, base, position, chain, digest, rows, bytes);
  }

  BuildTotals minus(BuildTotals other) {
    return new BuildTotals(rows - other.rows, bytes - other.bytes, digest.minus(other.digest));
  }

  BuildTotals plus(BuildTotals other) {
    return new BuildTotals(rows + other.rows, bytes + other.bytes, digest.plus(other.digest));
  }
}
