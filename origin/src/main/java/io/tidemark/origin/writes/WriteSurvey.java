package io.tidemark.origin.writes;

import io.tidemark.core.Shards;
import io.tidemark.origin.ledger.Proposal;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A write by row, with each row's size in the table. It depends on no other write's verdict, so it
 * can be made while the write before is being checked.
 *
 * @param liveBytes in the order of the rows, with their expired tags
 * @param passedBytes {@link RecentWrites#passedBytes} when it was made
 * @param overgrown the shards of those rows that cannot wait for the next round of sweeps
 */
record WriteSurvey(
    Proposal.Save save,
    RowWrite.Grouped grouped,
    int[] liveBytes,
    long passedBytes,
    BitSet overgrown) {
  /**
   * @param table null for an empty one
   * @param recent leads from each row's position to the head
   */
  static WriteSurvey of(Proposal.Save save, @Nullable CheckedRows table, RecentWrites recent) {
    RowWrite.Grouped grouped = RowWrite.group(save);
    var liveBytes = new int[grouped.rows().size()];
    var overgrown = new BitSet(0);
    for (int i = 0; table != null && i < liveBytes.length; i++) {
      RowWrite row = grouped.rows().get(i);
      liveBytes[i] = table.storedBytes(row);
      if (liveBytes[i] > ViewRows.EXPIRED_BYTES && table.isOvergrown(row)) {
        overgrown.set(Shards.of(row.key));
      }
    }
    return new WriteSurvey(save, grouped, liveBytes, recent.passedBytes(), overgrown);
  }

  /** The most by which any row has grown in the table since. */
  long slackBytes(RecentWrites recent) {
    return recent.passedBytes() - passedBytes;
  }
}
