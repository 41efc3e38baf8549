package io.tidemark.origin.control;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;

import io.tidemark.api.seed.AdoptionCost;
import io.tidemark.api.seed.AdoptionCost.Furthest;
import io.tidemark.api.seed.AdoptionCost.Group;
import io.tidemark.api.write.Copy;
import io.tidemark.core.Epoch;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Health;
import io.tidemark.core.Point;
import io.tidemark.core.Role;
import io.tidemark.core.fleet.HeldState;
import io.tidemark.origin.fleet.Survey;
import io.tidemark.origin.ledger.RestorePoint;
import io.tidemark.stream.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Weighs an adoption before it is opened. Positions are compared only within one history. */
public final class Adoption {

  private record Kind(UUID log, long version, boolean unfit, boolean sliced) {
    static Kind of(Report report) {
      Health health = report.health();
      boolean unfit = health.outdated() || health.state() == Health.State.DIVERGED;
      return new Kind(
          Objects.requireNonNull(health.logId()),
          health.version(),
          unfit,
          !report.node().slice().isWhole());
    }
  }

  /** A subscriber looks for a table that the origins lack at least every 12 s, and then reports. */
  private static final Duration ALL_HEARD = Duration.ofSeconds(16);

  private Adoption() {}

  /**
   * @param seed what this table has of a former log
   */
  public static AdoptionCost cost(Survey survey, UUID logId, HeldState seed, boolean spares) {
    List<Report> waiting =
        survey.heard(Role.SUBSCRIBER).stream()
            .filter(report -> Audience.awaitsAdoption(report.health(), logId))
            .toList();
    List<List<Report>> alike = alike(waiting);
    List<Group> groups = groups(alike);
    List<HeldState> held =
        waiting.stream().map(Report::health).filter(Adoption::hasTable).map(HeldState::of).toList();
    return new AdoptionCost(
        logId,
        waiting.size(),
        givenUp(held, seed),
        (int) held.stream().filter(one -> one.hasBuildBeyond(seed)).count(),
        choose(groups),
        groups,
        Math.max(0, ALL_HEARD.minus(survey.listened()).toMillis()),
        spares,
        alike.stream().flatMap(Adoption::lastErasure).toList(),
        List.of(),
        List.of());
  }

  /** The most changes that any of them has and the backup lacks; null if that cannot be told. */
  private static @Nullable Long givenUp(List<HeldState> held, HeldState seed) {
    List<OptionalLong> beyond = held.stream().map(one -> one.changesBeyond(seed)).toList();
    return beyond.contains(OptionalLong.empty())
        ? null
        : beyond.stream().mapToLong(OptionalLong::getAsLong).max().orElse(0);
  }

  /**
   * What a table has of a former log: its backup, or all that it has copied as a standby.
   *
   * @param copied how far it has copied that log, if it is or was a standby
   */
  public static HeldState taken(@Nullable RestorePoint seed, long copied, VersionHistory versions) {
    if (seed == null) {
      return HeldState.NONE;
    } else if (RestorePoint.ofRestore(seed) != null) {
      return new HeldState(
          seed.formerLog(),
          EpochHistory.ofChange(seed.formerEpochs(), seed.formerPosition()),
          seed.formerVersion(),
          seed.formerPosition(),
          seed.formerHistory());
    }
    EpochHistory changes = EpochHistory.ofChange(seed.formerEpochs(), copied);
    // The id of a copied table names its version and its commit in the followed cluster.
    return versions.all().reversed().stream()
        .filter(version -> !version.status().stopped())
        .map(version -> Copy.VERSION_ID.matcher(version.terms().id()))
        .filter(Matcher::matches)
        .findFirst()
        .filter(id -> id.group(2) != null && id.group(2).contains("-"))
        .map(id ->
            new HeldState(
                seed.formerLog(),
                changes,
                Long.parseLong(id.group(1)),
                copied,
                through(changes, Point.parse(id.group(2)), copied)))
        .orElse(HeldState.NONE);
  }

  /** The history of some changes, carried on to a commit that may have come after them. */
  private static EpochHistory through(EpochHistory changes, Point commit, long position) {
    if (commit.index() < changes.index()) {
      return changes;
    }
    return commit.epoch() == changes.head().epoch()
        ? changes.reaching(commit.index(), position)
        : changes.begin(new Epoch(commit.epoch(), commit.index(), position));
  }

  private static Stream<AdoptionCost.Erasure> lastErasure(List<Report> alike) {
    Report last = Collections.max(alike, comparingLong(report -> report.health().lastErasure()));
    Health health = last.health();
    return health.lastErasure() == Health.NONE
        ? Stream.empty()
        : Stream.of(
            new AdoptionCost.Erasure(
                last.node().name(), Kind.of(last).log, health.lastErasure(), health.history()));
  }

  private static boolean hasTable(Health health) {
    return health.logId() != null && health.position() >= 0;
  }

  /** Those of each kind and history. */
  private static List<List<Report>> alike(List<Report> waiting) {
    return waiting.stream()
        .filter(report -> hasTable(report.health()))
        .collect(Collectors.groupingBy(Kind::of))
        .values()
        .stream()
        .flatMap(kind -> histories(kind).stream())
        .toList();
  }

  private static List<Group> groups(List<List<Report>> alike) {
    return alike.stream()
        .map(one -> {
          Kind kind = Kind.of(one.getFirst());
          return new Group(kind.log, one.size(), kind.unfit, kind.sliced, furthest(one));
        })
        .sorted(
            comparingInt(Group::subscribers)
                .reversed()
                .thenComparing(group -> group.furthest().name()))
        .toList();
  }

  /** Each report goes with the furthest one whose history it has not parted from. */
  private static List<List<Report>> histories(List<Report> alike) {
    var histories = new ArrayList<List<Report>>();
    for (Report report :
        alike.stream().sorted(comparingLong(each -> -each.health().position())).toList()) {
      EpochHistory own = report.health().history();
      histories.stream()
          .filter(group -> !group.getFirst().health().history().forksFrom(own))
          .findFirst()
          .ifPresentOrElse(
              group -> group.add(report), () -> histories.add(new ArrayList<>(List.of(report))));
    }
    return histories;
  }

  /**
   * The command that opens adoption for the histories that were heard of, and the one restored
   * from.
   *
   * @param taken what a subscriber must have nothing beyond; null if the operator gives that up
   */
  public static Command open(
      AdoptionCost cost,
      Survey survey,
      @Nullable RestorePoint restored,
      @Nullable HeldState taken) {
    Stream<Epoch> epochs =
        Stream.concat(
            survey.sightings().values().stream()
                .flatMap(last -> last.report().health().history().epochs().stream()),
            Stream.ofNullable(restored).flatMap(backup -> backup.formerEpochs().stream()));
    return new Command.OpenAdoption(
        Stream.concat(
                cost.groups().stream().map(Group::logId),
                Stream.ofNullable(restored).map(RestorePoint::formerLog))
            .filter(log -> !log.equals(cost.logId()))
            .distinct()
            .toList(),
        epochs.map(Epoch::id).distinct().toList(),
        taken);
  }

  private static long staleness(Report report) {
    long millis = report.health().logStalenessMillis();
    return millis == Health.NONE ? Long.MAX_VALUE : millis;
  }

  private static Furthest furthest(List<Report> group) {
    Report last =
        Collections.max(
            group,
            comparingLong((Report report) -> report.health().position())
                .thenComparingLong(report -> -staleness(report)));
    Health health = last.health();
    return new Furthest(
        last.node().name(),
        last.node().http(),
        health.version(),
        health.position(),
        health.logStalenessMillis() == Health.NONE ? null : health.logStalenessMillis());
  }

  /**
   * The furthest of the largest group, if all others are smaller and serve older versions of the
   * same log. A newer version that few serve may be last night's build, or one that was halted. The
   * host of a slice is never the one to back up.
   */
  private static @Nullable Furthest choose(List<Group> groups) {
    Group best =
        groups.stream().filter(group -> !group.unfit() && !group.sliced()).findFirst().orElse(null);
    if (best == null) {
      return null;
    }
    for (Group other : groups) {
      long version = other.furthest().version();
      boolean lesser =
          version < best.furthest().version()
              ? other.unfit() || serving(other, groups) < serving(best, groups)
              : version == best.furthest().version() && (other.unfit() || other.sliced());
      if (!other.equals(best) && !(lesser && other.logId().equals(best.logId()))) {
        return null;
      }
    }
    return best.furthest();
  }

  /** How many fit hosts serve this group's version, whole or in slices. */
  private static int serving(Group one, List<Group> groups) {
    return groups.stream()
        .filter(group -> !group.unfit() && group.furthest().version() == one.furthest().version())
        .mapToInt(Group::subscribers)
        .sum();
  }
}
