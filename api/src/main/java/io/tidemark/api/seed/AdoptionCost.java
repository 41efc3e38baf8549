package io.tidemark.api.seed;

import io.tidemark.core.EpochHistory;
import java.util.List;
import java.util.Objects;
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
 *     even one that is away or loading. One of release 0.4.1 would not, so {@code release-5} must
 *     have shut those out. Origins of that release leave this null
 * @param erasures the latest that a subscriber has applied, for each group that has any
 * @param tableServers those that keep the folder of a former log
 * @param serversWithMore those of them that have, or may have, what this log was not seeded with
 */
public record AdoptionCost(
    UUID logId,
    int subscribers,
    @Nullable Long changesGivenUp,
    int onNewerVersion,
    @Nullable Furthest furthest,
    List<Group> groups,
    long completeInMs,
    @Nullable Boolean sparesUnheard,
    List<Erasure> erasures,
    List<String> tableServers,
    List<String> serversWithMore) {
  public AdoptionCost {
    erasures = Objects.requireNonNullElse(erasures, List.of()); // Before release 0.5.1.
    tableServers = Objects.requireNonNullElse(tableServers, List.of());
    serversWithMore = Objects.requireNonNullElse(serversWithMore, List.of());
  }

  public AdoptionCost withServers(List<String> all, List<String> withMore) {
    return new AdoptionCost(
        logId,
        subscribers,
        changesGivenUp,
        onNewerVersion,
        furthest,
        groups,
        completeInMs,
        sparesUnheard,
        erasures,
        all,
        withMore);
  }

  /** Why there is no adoption without {@code --give-up} unless {@link #sparesUnheard}. */
  public static final String CANNOT_SPARE =
      "nothing was done: until the feature release-5 is enabled, an adoption could take changes from subscribers of release 0.4.1 that are away or loading. `tidemark status` says what it waits for. To give up whatever they have, add --give-up (give_up=true over HTTP)";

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
   * The end of a batch with an erase or unerase.
   *
   * @param history that of the subscriber which has applied it
   */
  public record Erasure(String subscriber, UUID logId, long position, EpochHistory history) {}

  /**
   * Subscribers of one history and one version, whose positions can be compared.
   *
   * @param unfit whether they are outdated or have diverged
   * @param sliced whether each holds only a slice, and so gives no backup
   */
  public record Group(
      UUID logId, int subscribers, boolean unfit, boolean sliced, Furthest furthest) {}
}
