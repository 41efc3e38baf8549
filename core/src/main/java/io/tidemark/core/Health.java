package io.tidemark.core;

import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * How a relay or subscriber stands, in its own view. Numbers that are not known are {@link #NONE}.
 *
 * @param logId the log that its version and position belong to; null before the first load
 * @param stalenessMillis an upper bound at the moment this was made
 * @param verifiedPosition the last position whose digest matched the origins'
 * @param outdated whether its wave has passed and it still serves an older version
 * @param downloaded the newest version whose chunks it holds
 * @param rejected the newest version that it vetoed or whose snapshot did not match its digest
 * @param reason in words, whatever is not as it should be; otherwise empty
 * @param loadingAt the position of the snapshot or delta that it is loading, which the origins keep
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
    long loadingAt) {
  public static final long NONE = -1;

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
    String all = more == null ? reason : reason.isEmpty() ? more : reason + "; " + more;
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
        loadingAt);
  }

  public void encode(Encoder out) {
    out.constant(state).optional(logId, (id, to) -> to.uuid(id));
    out.varint(version + 1).varint(position + 1).varint(stalenessMillis + 1);
    out.varint(verifiedPosition + 1).bool(outdated).varint(downloaded + 1).varint(rejected + 1);
    out.string(reason).varint(loadingAt + 1);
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
        in.varint() - 1);
  }
}
