package io.tidemark.api.seed;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the subscribers that are heard from would give up by adopting this log.
 *
 * @param subscribers how many have another history
 * @param changesGivenUp how far the furthest is past the state that this log was seeded with; null
 *     if any has a history that this log was not seeded from
 * @param onNewerVersion how many serve a later version than the one that this log was seeded with
 * @param furthest the one to back up; null if there is none, or if only a person can choose
 * @param groups the largest first
 * @param completeInMs how much longer running subscribers may take to be heard from
 * @param sparesUnheard whether an adoption can let each subscriber keep what the backup lacked,
 *     even one that is away or loading. Origins of release 0.4.1 cannot, and leave this null
 */
public record AdoptionCost(
    UUID logId,
    int subscribers,
    @Nullable Long changesGivenUp,
    int onNewerVersion,
    @Nullable Furthest furthest,
    List<Group> groups,
    long completeInMs,
    @Nullable Boolean sparesUnheard) {
  /** Why there is no adoption without {@code --give-up} unless {@link #sparesUnheard}. */
  public static final String CANNOT_SPARE =
      "nothing was done: while an origin runs release 0.4.1, or is not heard from, an adoption could take changes from subscribers that are away or loading. Upgrade or start it. To give up whatever they have, add --give-up (give_up=true over HTTP)";

  /** Whether any has, or may have, a change or a build that this log was not seeded with. */
  public boolean givesUpData() {
    return changesGivenUp == null || changesGivenUp > 0 || onNewerVersion > 0;
  }

  /**
   * A subscriber, with the address of its HTTP port if it has one.
   *
   * @param stalenessMs how long ago it was last known to be level with its log; null if unknown
   */
  public record Furthest(
      String name, String http, long version, long position, @Nullable Long stalenessMs) {}

  /**
   * Subscribers of one history and one version, whose positions can be compared.
   *
   * @param unfit whether they are outdated or have diverged
   * @param sliced whether each holds only a slice, and so gives no backup
   */
  public record Group(
      UUID logId, int subscribers, boolean unfit, boolean sliced, Furthest furthest) {}
}
