package io.tidemark.publish.build;

import io.tidemark.core.Batch;
import io.tidemark.core.version.Manifest;
import io.tidemark.origin.control.Published;
import io.tidemark.publish.roll.StoredChunks;
import io.tidemark.publish.work.Job;
import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the log's hash chain at a position. Origins that go back to old copies of their disks keep
 * the log's id and use its positions again, and only the chain tells the two histories apart.
 */
public final class Chains {
  private Chains() {}

  /**
   * The chain at the end of the batch that holds a position, which this origin has applied. Empty
   * once the log has dropped it.
   */
  static Optional<Long> at(long position, BuildSite site, Job job) {
    if (position == 0) {
      return Optional.of(Batch.FIRST_CHAIN);
    } else if (position > Math.max(site.log().after(), site.catalog().logAfter())) {
      return Optional.of(site.log().range(position - 1, position).next().chain());
    }
    // An idle log is dropped whole only when the snapshots stand at its head.
    return site.versions().history().inService().stream()
        .map(Published::snapshot)
        .filter(transfer -> transfer != null && transfer.position() == position)
        .findAny()
        .map(snapshot -> StoredChunks.manifest(site, snapshot.manifest(), job).table())
        .map(Manifest.Table::chain);
  }

  /** As callers are given it. Null if the log has dropped the position and the change after it. */
  public static @Nullable String text(long position, long head, BuildSite site) {
    Optional<Long> chain = at(position, site, new Job());
    long dropped = Math.max(site.log().after(), site.catalog().logAfter());
    if (chain.isEmpty() && position == dropped && position < head) {
      Batch next = site.log().range(position, position + 1).next();
      chain = Optional.of(next.after() == position ? next.chainBefore() : next.chain());
    }
    return chain.map(HexFormat.of()::toHexDigits).orElse(null);
  }
}
