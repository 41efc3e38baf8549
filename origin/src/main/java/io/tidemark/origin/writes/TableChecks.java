package io.tidemark.origin.writes;

import io.tidemark.core.digest.StateDigest;
import io.tidemark.store.TableView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What consensus asks of this member's tables. Neither call may block; both come from any thread.
 */
public interface TableChecks {
  /** The digests at a recent batch end, of each version's table that knows one. */
  List<StateDigest> digestsAt(long position);

  /**
   * A view of the live version's table, not yet open, for use by the calling thread; null before
   * the first publish. While the table is loading, this call or opening the view throws {@link
   * io.tidemark.store.NotReadyException}.
   */
  @Nullable TableView liveView();

  /** The same, but before the first publish it may show the rows that the log alone makes. */
  default @Nullable TableView viewForWrites() {
    return liveView();
  }

  /** Where the rows are if they are not here, in which case there is no view. */
  default @Nullable RemoteRows remote() {
    return null;
  }
}
