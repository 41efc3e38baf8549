package io.tidemark.origin.control;

import io.tidemark.core.Groups;
import io.tidemark.core.Health;
import io.tidemark.core.MemoryUse;
import io.tidemark.core.Node;
import io.tidemark.core.Point;
import io.tidemark.core.Role;
import io.tidemark.core.VersionId;
import io.tidemark.core.fleet.Rendezvous;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.fleet.Sighting;
import io.tidemark.origin.fleet.Survey;
import io.tidemark.stream.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Picks canaries, starts each wave when the last has gone well, and halts on a rejection. */
public final class RolloutPilot implements Decider {
  private static final Logger log = LoggerFactory.getLogger(RolloutPilot.class);
  private static final int SUBSCRIBERS_PER_CANARY = 100;

  /** Without a limit, a build that kills its hosts would be fed the whole fleet, 1% at a time. */
  private static final long MAX_ROUNDS = 4;

  private static final int NAMED = 5;

  private static final String MISFIT =
      "a change that was saved since the publish does not fit its row in this build: it increments a value that is not a whole number, overflows a counter, or passes the row limit";

  private final ControlSettings settings;
  private final Predicate<ChunkId> isWhole;
  private final LongFunction<OptionalLong> anomalies;
  private final Stopwatch inWave = new Stopwatch();
  private final Stopwatch soak = new Stopwatch();
  private final Stopwatch samePermits = new Stopwatch();

  /**
   * @param isWhole whether some origin has all of a manifest on disk
   * @param anomalies how many changes did not fit a version; empty until this origin has loaded it
   */
  RolloutPilot(
      ControlSettings settings, Predicate<ChunkId> isWhole, LongFunction<OptionalLong> anomalies) {
    this.anomalies = anomalies;
    this.settings = settings;
    this.isWhole = isWhole;
  }

  @Override
  public Optional<Command> decide(Control control, UUID logId, Survey survey) {
    Wave wave = control.releases().wave();
    if (wave == null) {
      return Optional.empty();
    }
    Duration elapsed = inWave.unchanged(wave.staging(0), survey.nowNanos());
    Published rolling = control.releases().rolling().orElseThrow();
    if (!control.releases().restoresLive(rolling)) {
      Optional<Command> halt = rejection(wave, rolling.commit(), logId, survey);
      if (halt.isPresent()) {
        return halt;
      }
    }
    long kept = Optional.ofNullable(rolling.terms().basis()).map(Basis::kept).orElse(0L);
    if (control.history().get(kept).filter(version -> version.status().stopped()).isPresent()) {
      return Optional.of(
          new Command.Halt(
              wave.version(),
              "it kept the changes of version %d, which was halted: publish it again, with a new --id"
                  .formatted(kept)));
    }
    OptionalLong misfits = misfits(rolling);
    if (misfits.orElse(0) > 0) {
      return Optional.of(new Command.Halt(wave.version(), MISFIT));
    }
    List<Node> counted = Audience.awaited(control, survey);
    if (!survey.settled(counted)) {
      return Optional.empty();
    }
    var losses = new RolloutHarm(control, wave, survey);
    if (wave.paused()) {
      return note(wave, losses.excusing());
    }
    Audience audience = Audience.of(survey, logId);
    boolean impatient =
        !isDraining(control, audience.reachedBy(wave.rollout()), survey.nowNanos())
            && elapsed.compareTo(settings.patience()) >= 0;
    boolean done;
    if (audience.size() == 0 && (counted.isEmpty() || refusesAdoption(control, logId, survey))) {
      done = true;
    } else if (wave.step() == 0) {
      List<String> recruits = recruits(wave, control.roster(), audience, impatient);
      if (!recruits.isEmpty() && !awaitsCanary(wave, audience)) {
        return Optional.of(new Command.Draft(wave.version(), recruits));
      }
      done = canariesPassed(wave, control.roster(), audience, impatient, survey.nowNanos());
    } else if (impatient || wavePassed(wave, audience, survey, elapsed)) {
      List<String> gone = losses.lasting();
      if (!gone.isEmpty()) {
        return Optional.of(pause(wave.version(), gone, losses.excusing()));
      }
      done = losses.awaited(settings.waveInterval()).isEmpty();
      Optional<Command> ranOut = done ? note(wave, losses.passing()) : Optional.empty();
      if (ranOut.isPresent()) {
        return ranOut;
      }
    } else {
      done = false;
    }
    return done
            && !wave.held()
            && canBeLoaded(control)
            && (misfits.isPresent() || wave.step() < Wave.LAST_STEP)
        ? Optional.of(new Command.Advance(wave.version(), wave.step()))
        : Optional.empty();
  }

  /** Whether hosts are taking their turns to drain. A silent one only delays that. */
  private boolean isDraining(Control control, Audience reached, long nowNanos) {
    return !samePermits.lasted(
            control.roster().permits().turns(), Permits.LAPSE.multipliedBy(2), nowNanos)
        && reached.where(report -> report.health().drainRequest() != 0).size() > 0;
  }

  /**
   * Writes are checked against the live version, so one that does not fit shows a build's fault.
   */
  private OptionalLong misfits(Published version) {
    return version.terms().mustFit() ? anomalies.apply(version.number()) : OptionalLong.of(0);
  }

  /** Subscribers can switch by a delta, but origins and newcomers need its whole chain. */
  private boolean canBeLoaded(Control control) {
    return control
        .releases()
        .rolling()
        .filter(version -> version.manifests().stream().allMatch(isWhole))
        .isPresent();
  }

  private static Optional<Command> note(Wave wave, Absences absences) {
    return absences.equals(wave.absences())
        ? Optional.empty()
        : Optional.of(new Command.NoteAbsences(wave.version(), absences, ""));
  }

  private static Command pause(long version, List<String> gone, Absences absences) {
    String reason =
        ("%d hosts that it reached are gone, such as %s. Roll back if the build did that, or"
                + " else run `tidemark rollout resume`")
            .formatted(gone.size(), String.join(", ", gone.stream().limit(NAMED).toList()));
    log.warn("pausing version {}: {}", version, reason);
    return new Command.NoteAbsences(version, absences, reason);
  }

  /**
   * Whether hosts stay on a former log because they have vetoed the live table. None can be a
   * canary before it has been adopted, so only a new live version lets them in, and they review
   * that too. A silent host that may have adopted it could be a canary once it is back.
   */
  private static boolean refusesAdoption(Control control, UUID logId, Survey survey) {
    long live = control.history().live().map(Published::number).orElse(0L);
    return survey.heard(Role.SUBSCRIBER).stream()
            .anyMatch(report -> report.health().rejected() == live)
        && Audience.awaited(control, survey).stream()
            .map(node -> survey.sightings().get(node.name()))
            .allMatch(
                last -> last != null && Audience.awaitsAdoption(last.report().health(), logId));
  }

  /** A node's last word counts even if it has since gone silent or left. */
  private static Optional<Command> rejection(Wave wave, Point commit, UUID logId, Survey survey) {
    return survey.sightings().values().stream()
        .map(sighting -> sighting.report())
        .filter(report -> report.health().rejects(new VersionId(wave.version(), commit)))
        .filter(report -> report.health().version() < wave.version())
        .filter(report -> !Audience.foreign(report.health(), logId))
        .filter(report -> wave.rollout().reaches(report.node().name()))
        .min(Comparator.comparing(report -> report.node().name()))
        .map(report ->
            new Command.Halt(
                wave.version(),
                "%s rejected it: %s".formatted(report.node().name(), report.health().reason())));
  }

  /** A held build reaches no more hosts while a canary is away or loading, however long that is. */
  private static boolean awaitsCanary(Wave wave, Audience audience) {
    Audience canaries = audience.reachedBy(wave.rollout());
    return wave.held()
        && canaries.serving(wave.version()).size() + unable(canaries, wave)
            < wave.canaries().size();
  }

  /**
   * Replaces the canaries of a held build that are about to be forgotten. Afterwards the roster
   * cannot tell them from those that stopped cleanly for a restart, and must be waited for.
   */
  public static Optional<Command> replacing(
      List<String> forgotten, Control control, UUID logId, Survey survey) {
    Wave wave = control.releases().wave();
    if (wave == null || !wave.held() || wave.paused()) {
      return Optional.empty();
    }
    Point commit = control.releases().rolling().orElseThrow().commit();
    if (rejection(wave, commit, logId, survey).isPresent()) {
      return Optional.empty();
    }
    var places =
        drafted(wave, control.roster())
            .filter(node -> forgotten.contains(node.name()))
            .collect(Collectors.groupingBy(Node::slice, TreeMap::new, Collectors.counting()));
    Roster rest = control.roster().apply(new Command.Enrol(List.of(), forgotten, List.of()));
    var successors = new ArrayList<String>();
    places.forEach((slice, count) -> {
      Audience hosts = Audience.of(survey, logId).where(host -> host.node().slice().equals(slice));
      recruits(wave, rest, hosts, false).stream().limit(count).forEach(successors::add);
    });
    return successors.isEmpty()
        ? Optional.empty()
        : Optional.of(new Command.Draft(wave.version(), successors));
  }

  /** One that says why it cannot switch, and goes on serving, was not harmed. */
  private static int unable(Audience canaries, Wave wave) {
    return canaries
        .lacking(wave.version())
        .where(Survey::answers)
        .where(report -> report.health().leftBehind() || !report.health().problems().isEmpty())
        .size();
  }

  /** Each slice has canaries of its own, as a build may be bad in one slice's rows alone. */
  private static List<String> recruits(
      Wave wave, Roster roster, Audience audience, boolean impatient) {
    var bySlice =
        new TreeMap<>(
            audience.members().stream()
                .collect(Collectors.groupingBy(host -> host.node().slice())));
    var recruits = new ArrayList<String>();
    bySlice.forEach((slice, hosts) -> {
      long drafted = drafted(wave, roster).filter(node -> node.slice().equals(slice)).count();
      recruits.addAll(recruits(wave, drafted, new Audience(hosts), impatient));
    });
    return recruits;
  }

  /** Fills the places of canaries that went silent, and adds one if none gets anywhere. */
  private static List<String> recruits(
      Wave wave, long drafted, Audience audience, boolean impatient) {
    Audience canaries = audience.reachedBy(wave.rollout());
    long wanted = Math.max(1, audience.size() / SUBSCRIBERS_PER_CANARY);
    long missing = wanted - canaries.size();
    Audience candidates = audience;
    if (missing <= 0 && impatient && canaries.serving(wave.version()).size() == 0) {
      missing = 1;
      candidates = candidates.where(report -> report.health().downloaded() >= wave.version());
    }
    missing = Math.min(missing, MAX_ROUNDS * wanted - (drafted - unable(canaries, wave)));
    if (missing <= 0) {
      return List.of();
    }
    String salt = "canary" + wave.version();
    long tableBytes = audience.leastMemoryBytes();
    return candidates.members().stream()
        .filter(report -> !wave.canaries().contains(report.node().name()))
        .sorted(
            Comparator.comparing((Report report) -> report.health().state() != Health.State.LIVE)
                .thenComparing(report -> report.health().state() == Health.State.DIVERGED)
                .thenComparing(report -> !hasRoomForTwo(report.health().memory(), tableBytes))
                .thenComparingDouble(report -> Rendezvous.draw(report.node().name(), salt)))
        .limit(missing)
        .map(report -> report.node().name())
        .toList();
  }

  private static boolean hasRoomForTwo(@Nullable MemoryUse memory, long tableBytes) {
    return memory == null || memory.capBytes() / 2 > tableBytes;
  }

  private static Stream<Node> drafted(Wave wave, Roster roster) {
    return wave.canaries().stream().map(roster.nodes()::get).filter(Objects::nonNull);
  }

  /**
   * However long it takes, no wave starts until canaries have served the version for a while, in
   * every group that is held. That includes the groups of canaries that have since gone silent.
   */
  private boolean canariesPassed(
      Wave wave, Roster roster, Audience audience, boolean impatient, long nowNanos) {
    Audience canaries = audience.reachedBy(wave.rollout());
    Audience serving = canaries.serving(wave.version());
    Groups held = audience.groups().or(Roster.heldBy(drafted(wave, roster)));
    boolean well =
        serving.size() > 0
            && serving.groups().hasAll(held)
            && (serving.size() == canaries.size() || impatient);
    return soak.lasted(List.of(wave.staging(0), well), settings.waveInterval(), nowNanos) && well;
  }

  private static boolean addsNone(Wave wave, Audience hosts) {
    return hosts.reachedBy(wave.rollout()).size()
        == hosts.reachedBy(wave.at(wave.step() - 1).rollout()).size();
  }

  private boolean wavePassed(Wave wave, Audience audience, Survey survey, Duration elapsed) {
    Audience reached = audience.reachedBy(wave.rollout());
    if (wave.step() == Wave.LAST_STEP) {
      return reached.lacking(wave.version()).size() == 0;
    }
    // A wave that has lost its hosts is not an empty one.
    var gone =
        new Audience(
            survey.sightings().values().stream()
                .filter(host -> host.report().node().role() == Role.SUBSCRIBER)
                .filter(host ->
                    !survey.present(host) && RolloutHarm.witnessed(host, wave.version(), survey))
                .map(Sighting::report)
                .toList());
    boolean empty = addsNone(wave, audience) && addsNone(wave, gone);
    return reached.mostlyServe(wave.version())
        && (empty || elapsed.compareTo(settings.waveInterval()) >= 0);
  }
}
