package io.tidemark.consensus.raft;

import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A member's view. A deposed leader may believe itself the leader for a moment longer, so nothing
 * safe may rest on it.
 *
 * @param logId null until it is agreed. It can still change until {@code started}
 * @param started whether the safe start is through
 * @param leading whether it leads, has applied all of earlier terms, and is not handing over
 * @param waitingFor what keeps it from starting or standing, in words that follow "waiting for"
 * @param sick members in trouble, itself included, each with words that follow its name and a colon
 * @param members the newest that it has heard of, which need not be committed
 * @param settled whether those are committed, and no change is under way
 * @param startedWithout the peers whose {@linkplain Settings#startWithout waivers} held at the
 *     start
 */
public record RaftStatus(
    @Nullable UUID logId,
    boolean started,
    long term,
    @Nullable String leader,
    boolean leading,
    @Nullable String waitingFor,
    Map<String, String> sick,
    Members members,
    boolean settled,
    Set<String> startedWithout) {
  /** The words for a member whose disk hangs. */
  public static final String HUNG_DISK = "its disk does not answer";

  /** The words for one from which nothing is heard. */
  public static final String SILENT = "it does not answer";

  /** What a member waits for that knows of no cluster. */
  public static final String TO_BE_ADDED = "its cluster to call: run `tidemark origins add`";

  public static RaftStatus opening(Settings settings) {
    return unopened(settings, "its journal to be read", Map.of());
  }

  public static RaftStatus unopened(
      Settings settings, String waitingFor, Map<String, String> sick) {
    return new RaftStatus(
        null, false, 0, null, false, waitingFor, sick, settings.founders(), false, Set.of());
  }
}
