package io.tidemark.origin.ledger;

import io.tidemark.api.write.Copy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What decides whether a table may still be overwritten, or dropped, as the cluster that it follows
 * says. Leaders and routes go by it. The ledger does only under {@code release-5-1}.
 *
 * @param takenOver whether the follower's source is retired, and nothing has been copied since.
 *     Release 0.4.1 copied into a table that was in use by then. Such a table has taken over too,
 *     and shows it by having no feed for that source
 * @param shutOut whether, besides, no follower has started since
 * @param hasOwnData whether it has a write or a build that was not copied
 */
public record StandbyState(boolean takenOver, boolean shutOut, boolean hasOwnData) {
  /** For a table that follows no other. */
  public static final StandbyState NONE = new StandbyState(false, false, false);

  private static final Outcome.Refused IN_USE =
      new Outcome.Refused(
          Outcome.Reason.TAKEN_OVER,
          "this table has taken over, as tidemark.followed was retired, and has writes or builds of its own that older copies would overwrite. Nothing was copied. Stop `follow`. To have a standby again, follow into an empty cluster or table");

  static StandbyState of(
      @Nullable RestorePoint seed,
      Sources sources,
      Feeds feeds,
      Handover handover,
      List<ReplicatedState.Stamped> versions) {
    if (seed == null || !seed.id().equals(Copy.SEED)) {
      return NONE;
    }
    // A snapshot of release 0.4.0 lacks the first of these, but has the others.
    boolean hasOwnData =
        seed.hasOwnChanges()
            || seed.lastDirectWrite() > 0
            || seed.lastDirectErasure() > 0
            || sources.anyReadHere()
            || versions.stream()
                .anyMatch(each ->
                    each.build() == each.version()
                        && !Copy.VERSION_ID.matcher(each.id()).matches());
    boolean takenOver = sources.isRetired(Copy.SOURCE) || (hasOwnData && !feeds.has(Copy.SOURCE));
    return new StandbyState(takenOver, handover.isFenced(), hasOwnData);
  }

  /** Why no follower can resume, or null. */
  public Outcome.@Nullable Refused refusalToResume() {
    return takenOver && hasOwnData ? IN_USE : null;
  }

  /** Why a running follower may bring neither changes nor a table, or null. */
  public Outcome.@Nullable Refused refusalToCopy() {
    Outcome.Refused inUse = refusalToResume();
    return inUse == null && shutOut ? Handover.TAKEN_OVER : inUse;
  }
}
