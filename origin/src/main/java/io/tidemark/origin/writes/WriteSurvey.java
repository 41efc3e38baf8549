package io.tidemark.origin.writes;

import io.tidemark.core.Limits;
import io.tidemark.core.Shards;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.store.Row;
import io.tidemark.store.TableView;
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
  /** The row limit counts only live tags, so this bounds the rest. */
  private static final int EXPIRED_BYTES = Limits.ROW_BYTES / 4;

  /**
   * @param view open; null for an empty table
   * @param recent trimmed to the view's position
   */
  static WriteSurvey of(Proposal.Save save, @Nullable TableView view, RecentWrites recent) {
    RowWrite.Grouped grouped = RowWrite.group(save);
    var liveBytes = new int[grouped.rows().size()];
    var live = new Row();
    var overgrown = new BitSet(0);
    for (int i = 0; view != null && i < liveBytes.length; i++) {
      byte[] key = grouped.rows().get(i).key;
      liveBytes[i] = view.storedTagsLength(key);
      if (liveBytes[i] > EXPIRED_BYTES
          && liveBytes[i] - (view.get(key, 0, key.length, live) ? live.tagsLength() : 0)
              > EXPIRED_BYTES) {
        overgrown.set(Shards.of(Shards.hash(key, 0, key.length)));
      }
    }
    return new WriteSurvey(save, grouped, liveBytes, recent.passedBytes(), overgrown);
  }

  /** The most by which any row has grown in the table since. */
  long slackBytes(RecentWrites recent) {
    return recent.passedBytes() - passedBytes;
  }
}
