package io.tidemark.core;

import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * How a relay or subscriber stands, in its own view. Numbers that are not known are {@link #NONE}.
 *
 * @param logId the log that its version and position belong to; null before the first load
 * @param stalenessMillis an upper bound at the moment this was made, as reads state it: it covers
 *     the log, the continuous feeds, and time left on an old version
 * @param verifiedPosition the last position whose digest matched the origins'
 * @param outdated whether its wave has passed and it still serves an older version
 * @param downloaded the newest version whose chunks it holds
 * @param rejected the newest version that it vetoed or whose snapshot did not match its digest
 * @param reason in words, whatever is not as it should be; otherwise empty
 * @param loadingAt the position of the snapshot or delta that it is loading, which the origins keep
 * @param logStalenessMillis the part of the staleness that comes after the log, by which the state
 *     goes
 * @param leftBehind whether it is outdated and its refresh has failed, or the rollout has ended
 */
public record Health(
    State state,
    @Nullable UUID logId,
    long version,
    long position,
    long stalenessMillis,
    long verifiedPosition,
    boolean outdated,
    long downloaded,
    long rejected,
    String reason,
    long loadingAt,
    long logStalenessMillis,
    boolean leftBehind) {
  public static final long NONE = -1;

  /** Of a node whose staleness is that of the log alone, as a relay's is. */
  public Health(
      State state,
      @Nullable UUID logId,
      long version,
      long position,
      long stalenessMillis,
      long verifiedPosition,
      boolean outdated,
      long downloaded,
      long rejected,
      String reason,
      long loadingAt) {
    this(
        state,
        logId,
        version,
        position,
        stalenessMillis,
        verifiedPosition,
        outdated,
        downloaded,
        rejected,
        reason,
        loadingAt,
        stalenessMillis,
        false);
  }

  /** The one-word verdict. */
  public enum State {
    LOADING,
    LIVE,
    BEHIND,
    CUT_OFF,
    DIVERGED;

    /** The state as commands and JSON spell it. */
    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The same, with one more reason if there is one. */
  public Health withReason(@Nullable String more) {
    return withOnlyReason(more == null ? reason : reason.isEmpty() ? more : reason + "; " + more);
  }

  /** The same, with this reason in the place of any others. */
  public Health withOnlyReason(String all) {
    return new Health(
        state,
        logId,
        version,
        position,
        stalenessMillis,
        verifiedPosition,
        outdated,
        downloaded,
        rejected,
        all,
        loadingAt,
        logStalenessMillis,
        leftBehind);
  }

  /** The same after it has waited somewhere, so that its staleness stays an upper bound. */
  public Health aged(long millis) {
    return new Health(
        state,
        logId,
        version,
        position,
        stalenessMillis == NONE ? NONE : stalenessMillis + millis,
        verifiedPosition,
        outdated,
        downloaded,
        rejected,
        reason,
        loadingAt,
        logStalenessMillis == NONE ? NONE : logStalenessMillis + millis,
        leftBehind);
  }

  public void encode(Encoder out) {
    out.constant(state).optional(logId, (id, to) -> to.uuid(id));
    out.varint(version + 1).varint(position + 1).varint(stalenessMillis + 1);
    out.varint(verifiedPosition + 1).bool(outdated).varint(downloaded + 1).varint(rejected + 1);
    out.string(reason).varint(loadingAt + 1).varint(logStalenessMillis + 1).bool(leftBehind);
  }

  public static Health decode(Decoder in) {
    return new Health(
        in.constant(State.values()),
        in.optional(Decoder::uuid),
        in.varint() - 1,
        in.varint() - 1,
        in.varint() - 1,
        in.varint() - 1,
        in.bool(),
        in.varint() - 1,
        in.varint() - 1,
        in.string(),
        in.varint() - 1,
        in.varint() - 1,
        in.bool());
  }
}
