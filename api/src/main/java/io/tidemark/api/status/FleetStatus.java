package io.tidemark.api.status;

import com.fasterxml.jackson.annotation.JsonValue;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Restriction;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code GET /v1/fleet}.
 *
 * @param origin the one that answered
 * @param version the live one; 0 before the first publish
 * @param versionAgeMs since its table was built, which a rollback does not make younger; null if it
 *     has no build
 * @param limitMs the staleness up to which a subscriber is live
 * @param adoptShare the share of a former log's subscribers that may load this one
 * @param zones each named as {@link Member#place} gives it
 * @param slices each named {@code I/N}, and then {@link #WHOLE}; empty if no host holds a slice
 * @param releases how many nodes of any role run each, by their last word
 * @param features those that are enabled, then those that wait
 * @param firstExpiry of all nodes' certificates; null without TLS
 * @param expiringCertificates how many nodes have one that should have been renewed
 * @param subscribers the worst first
 * @param tables those that the verdict and the problems cover. All else describes the first
 */
public record FleetStatus(
    Level verdict,
    List<Problem> problems,
    String origin,
    UUID logId,
    long head,
    long logAfter,
    long version,
    @Nullable Long versionAgeMs,
    long limitMs,
    double adoptShare,
    Totals totals,
    List<Group> zones,
    List<Group> slices,
    Map<String, Integer> releases,
    List<Feature> features,
    @Nullable Expiry firstExpiry,
    int expiringCertificates,
    @Nullable RolloutStatus rollout,
    List<Source> sources,
    List<Feed> feeds,
    List<Origin> origins,
    List<Member> relays,
    List<Member> subscribers,
    List<Table> tables) {
  /** The state of a node that is not heard from. */
  public static final String SILENT = "silent";

  /** Among slices, stands for the hosts that hold the whole table. */
  public static final String WHOLE = "whole";

  /** The subscribers of one zone or slice. */
  public record Group(String name, Totals totals) {}

  /**
   * One table, summed up.
   *
   * @param unused whether it is the default table of a cluster that uses only others
   * @param restrictions its blocks, freezes and limit of size
   * @param sizeBytes what it takes of a host that holds it whole; null while that is not known
   * @param grownBytes how much of that it has gained in the last ten minutes
   * @param shortOfMemory how many of its subscribers have under a fifth of their memory cap left
   */
  public record Table(
      String name,
      Level verdict,
      boolean unused,
      long head,
      long version,
      Totals totals,
      List<Restriction> restrictions,
      @Nullable Long sizeBytes,
      @Nullable Long grownBytes,
      Integer shortOfMemory) {
    /** An earlier release gives none. */
    public Table {
      restrictions = List.copyOf(Objects.requireNonNullElse(restrictions, List.of()));
      shortOfMemory = Objects.requireNonNullElse(shortOfMemory, 0);
    }
  }

  /**
   * The same, with the problems of all these tables, the worst first, and the releases and
   * certificates of all their nodes.
   */
  public FleetStatus covering(
      List<Table> all,
      List<Problem> found,
      Map<String, Integer> allReleases,
      @Nullable Expiry soonest,
      int expiring) {
    return new FleetStatus(
        found.isEmpty() ? Level.OK : found.getFirst().level(),
        found,
        origin,
        logId,
        head,
        logAfter,
        version,
        versionAgeMs,
        limitMs,
        adoptShare,
        totals,
        zones,
        slices,
        allReleases,
        features,
        soonest,
        expiring,
        rollout,
        sources,
        feeds,
        origins,
        relays,
        subscribers,
        all);
  }

  /** The sources of no continuous feed, for which silence is the only sign of trouble. */
  public static List<Source> unproved(List<Source> sources, List<Feed> feeds) {
    Set<String> fed =
        feeds.stream().flatMap(feed -> feed.sources().stream()).collect(Collectors.toSet());
    return sources.stream().filter(source -> !fed.contains(source.name())).toList();
  }

  /** How bad things are. The order gives {@code check} its exit codes. */
  public enum Level {
    OK,
    WARNING,
    CRITICAL;

    @JsonValue
    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public record Problem(Level level, String text) {}

  /**
   * The subscribers, summed up.
   *
   * @param states how many are in each
   * @param reportedMs the spread of the log's part of staleness, as last reported
   * @param leastMemoryLeftBytes of those that are heard from; null if there is none
   */
  public record Totals(
      int subscribers,
      Map<String, Integer> states,
      int outdated,
      @Nullable Spread reportedMs,
      @Nullable Long leastMemoryLeftBytes) {
    public int count(String state) {
      return states.getOrDefault(state, 0);
    }

    /** Those that are known to be within the limit. */
    public int live() {
      return count(Health.State.LIVE.word());
    }
  }

  /**
   * A change that a release after 0.4.0 brought, and that every node must have.
   *
   * @param reason what it waits for; empty once it is enabled
   * @param lackedBy a few nodes that have reported without it
   */
  public record Feature(
      String name, boolean enabled, String reason, @Nullable List<String> lackedBy) {}

  public record Expiry(String node, Instant at) {}

  /** An unknown staleness ranks as the greatest, and a rank that falls on one is null. */
  public record Spread(@Nullable Long p50, @Nullable Long p99, @Nullable Long max) {}

  /**
   * A feed with offsets of its own. A retired one is listed, never silent, only while it has
   * unresolved records.
   *
   * @param setAside how many of its records it has ever been unable to use
   * @param unresolved how many of them wait for an operator
   */
  public record Source(String name, long offset, long silentMs, long setAside, long unresolved) {}

  /**
   * A continuous feed.
   *
   * @param lagMs never below the truth; null if this origin has no proof from it
   */
  public record Feed(String name, List<String> sources, @Nullable Long lagMs) {
    /** An unknown lag is the greatest. */
    public static final Comparator<Feed> BY_LAG =
        Comparator.comparing(Feed::lagMs, Comparator.nullsLast(Comparator.naturalOrder()));
  }

  /** Its state is {@code ready}, {@code not_ready} or {@code silent}. */
  public record Origin(
      String name,
      String region,
      String zone,
      String http,
      @Nullable String release,
      @Nullable Instant certificateExpiry,
      String state,
      boolean leader,
      @Nullable Long head,
      String reason) {}

  /**
   * A relay or subscriber. What is not known is null.
   *
   * @param http where it answers for itself
   * @param slice as {@code I/N}; null if it holds the whole table
   * @param lag how many changes it may be behind the head
   * @param stalenessMs never below the truth, so it includes the age of the report
   * @param logStalenessMs the same for the part that comes after the log, by which the state goes
   * @param reportedStalenessMs that part as the node measured it when it reported
   * @param heardMs how long ago its last report came
   * @param leftBehind whether it is outdated, and its refresh has failed or the rollout has ended
   * @param loading whether it is downloading or staging a table, which its reason then describes
   * @param memoryLeftBytes how much more its table may take under its memory cap
   * @param reason its problems and what it is busy with, in words
   * @param problems what is wrong with it, by its last report
   */
  public record Member(
      String name,
      String region,
      String zone,
      @Nullable String http,
      @Nullable String slice,
      @Nullable String release,
      @Nullable Instant certificateExpiry,
      String state,
      @Nullable Long version,
      @Nullable Long position,
      @Nullable Long lag,
      @Nullable Long stalenessMs,
      @Nullable Long logStalenessMs,
      @Nullable Long reportedStalenessMs,
      @Nullable Long heardMs,
      @Nullable String upstream,
      int children,
      boolean outdated,
      boolean leftBehind,
      boolean loading,
      @Nullable Long memoryBytes,
      @Nullable Long memoryLeftBytes,
      String reason,
      List<String> problems) {
    /** Its zone, behind its region if it names one. */
    public String place() {
      return region.equals(Node.DEFAULT_REGION) ? zone : region + "/" + zone;
    }
  }
}
