package io.tidemark.origin.writes;

import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.store.TableView;
import org.jspecify.annotations.Nullable;

/** A command that makes a build live, as {@link GoingLive} sees it. No call blocks. */
public interface Promotion {
  /** What {@link #fitsThrough} gives once a logged change does not fit. */
  long MISFIT = -1;

  /** What it gives while the build is not loaded. */
  long UNKNOWN = -2;

  /** The position through which every change is known to fit the build. */
  long fitsThrough();

  /** False if the build's rows are on table servers that may be too old to give them. */
  boolean canCheckWrites();

  /** A view of the build's rows, not yet open; null if they are not in this process just now. */
  @Nullable TableView view();

  /** Null unless they are on table servers. */
  @Nullable RemoteRows remote();

  /** Whether the build is live, and the usual check has yet to use its rows. */
  boolean isSwitching();

  /** Changes nothing, but takes its place in the log. */
  Proposal marker();

  /** The answer if the command is not proposed: for a misfit, or for want of knowledge. */
  Outcome refusal(boolean misfit);
}
