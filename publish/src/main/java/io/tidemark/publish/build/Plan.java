package io.tidemark.publish.build;

import io.tidemark.publish.log.Seam;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.merge.Descent;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.rows.RowSource;
import io.tidemark.publish.work.Job;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Share} builds for an {@link Order}.
 *
 * @param seam where the rows stand in the log
 * @param kin null if the rows are not known to resemble any version
 * @param restores whether they are a version's own, and so reflect the erasures up to the seam
 * @param store false to measure only
 * @param sorted the log since the seam, as far as the caller has sorted it already
 * @param lead answers for the rest of the table, and of the log
 */
public record Plan(
    long number,
    RowSource rows,
    Seam seam,
    @Nullable Kin kin,
    boolean restores,
    boolean store,
    @Nullable RollForward sorted,
    Descent descent,
    Lead lead) {
  /**
   * The version whose rows a source has, wherever it does not say otherwise.
   *
   * @param position that at which it has them; null if it leaves them out, to stay as they are
   */
  public record Kin(long version, @Nullable Long position) {}

  public boolean isChangedOnly() {
    return kin != null && kin.position() == null;
  }

  /** The position after which the rows need the log. */
  long logAfter(ErasedRows erased, long dropped) {
    // A seam leaves out erasures that have no source. One that was lifted is in the log alone.
    Stamp stamp = seam.stamp();
    boolean lifted =
        stamp.offsets() != null && erased.anyLiftedAfter(Math.max(dropped, stamp.at()));
    return lifted ? dropped : seam.first();
  }

  /** The log through a position: the sorted one if that starts early enough, or else the fresh. */
  RollForward log(RollForward fresh, long position, Job job) {
    RollForward log = sorted != null && sorted.suits(fresh.after(), position) ? sorted : fresh;
    log.extend(position, job);
    return log;
  }
}
