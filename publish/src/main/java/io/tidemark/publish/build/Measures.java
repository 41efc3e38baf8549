package io.tidemark.publish.build;

import io.tidemark.api.publish.PublishResult;
import io.tidemark.core.version.Footprint;
import io.tidemark.core.version.SmallRows;
import org.jspecify.annotations.Nullable;

/**
 * What a draft amounts to, beside its first base. With no base, all its rows count as added.
 *
 * @param storedBytes what a newcomer downloads
 * @param deltaBytes 0 if there is no delta, as it would be too large
 * @param compactBytes what its rows take as a node holds them
 * @param small as its snapshot has them, which stands for its base too
 */
public record Measures(
    long position,
    BuildTotals totals,
    BuildTotals base,
    Difference difference,
    long storedBytes,
    long deltaBytes,
    long compactBytes,
    long baseCompactBytes,
    @Nullable SmallRows small) {
  /** Whether it takes more of a host than this, and has more rows or bytes than its base. */
  public boolean growsPast(long memoryBytes) {
    return Footprint.memoryBytes(totals.rows(), compactBytes, small) > memoryBytes
        && Footprint.memoryBytes(totals.rows(), totals.bytes())
            > Footprint.memoryBytes(base.rows(), base.bytes());
  }

  /** For its publisher. */
  public PublishResult result(
      @Nullable Long version,
      long baseVersion,
      String seam,
      long uploadedBytes,
      @Nullable String notice) {
    long staged =
        Math.round((double) difference.stagedBytes() * compactBytes / Math.max(1, totals.bytes()));
    long wholeBytes = Footprint.memoryBytes(totals.rows(), compactBytes, small);
    // A delta's small rows lie in no buckets, so many of them take more than a snapshot does.
    long byDeltaBytes =
        Footprint.memoryBytes(
            base.rows(),
            baseCompactBytes,
            small,
            difference.added() + difference.changed(),
            staged);
    return new PublishResult(
        version,
        position,
        seam,
        totals.rows(),
        totals.bytes(),
        baseVersion,
        difference.added(),
        difference.removed(),
        difference.changed(),
        storedBytes,
        deltaBytes,
        wholeBytes,
        Math.min(
            byDeltaBytes, Footprint.memoryBytes(base.rows(), baseCompactBytes, small) + wholeBytes),
        uploadedBytes,
        notice,
        difference.tags().report());
  }
}
