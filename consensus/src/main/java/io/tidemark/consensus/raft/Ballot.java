package io.tidemark.consensus.raft;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a member has promised.
 *
 * @param logId the cluster that it belongs to, or null if it has joined none
 * @param vote whom it voted for in this term; {@link #NOBODY} if it gave up its vote; null if the
 *     vote is still to be had
 * @param membersVersion of members that it knew at its last start to be committed. A log that is
 *     being refilled passes through earlier ones, which must not be acted on
 */
public record Ballot(@Nullable UUID logId, long term, @Nullable String vote, long membersVersion) {
  public static final String NOBODY = "";
  public static final Ballot NONE = new Ballot(null, 0, null);

  public Ballot(@Nullable UUID logId, long term, @Nullable String vote) {
    this(logId, term, vote, 0);
  }
}
