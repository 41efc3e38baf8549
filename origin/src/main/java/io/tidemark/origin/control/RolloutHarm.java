package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Rollout;
import io.tidemark.core.Role;
import io.tidemark.origin.fleet.Restarts;
import io.tidemark.origin.fleet.Sighting;
import io.tidemark.origin.fleet.Survey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Whether a version harms the hosts that it reaches. Those that it has yet to reach are the
 * control: an outage or a deploy takes as many of them, and a bad build does not. Either can fall
 * unevenly by chance, so a loss counts only for a while, unless chance cannot explain it.
 */
public final class RolloutHarm {
  /** By how much the share that is lost may pass the control's. */
  private static final double MARGIN = 0.1;

  /** One host may fail for reasons of its own. */
  private static final int FEWEST = 2;

  /** For how many wave intervals a restart counts, and a host that is silent or has left. */
  private static final int RESTART_INTERVALS = 3;

  private static final int ABSENCE_INTERVALS = 20;

  /** The odds below which losses are not put down to chance. */
  private static final double CHANCE = 1e-4;

  private final List<Sighting> reached = new ArrayList<>();
  private final List<Sighting> rest = new ArrayList<>();
  private final Wave wave;
  private final long version;
  private final Survey survey;

  /** A rollback loses no host, since the version that it undoes may be what harms them. */
  public RolloutHarm(Control control, Wave wave, Survey survey) {
    this.wave = wave;
    this.version = wave.version();
    this.survey = survey;
    if (control.releases().rolling().orElseThrow().terms().rollbackOf() == 0) {
      divide(control.roster());
    }
  }

  private void divide(Roster roster) {
    Rollout rollout = wave.rollout();
    Set<String> canaries = Set.copyOf(wave.canaries());
    survey
        .sightings()
        .forEach((name, host) -> {
          if (host.report().node().role() == Role.SUBSCRIBER
              && !canaries.contains(name)
              && (roster.nodes().containsKey(name) || host.report().leaving())
              && witnessed(host, version, survey)) {
            (rollout.place(name) < rollout.share() ? reached : rest).add(host);
          }
        });
  }

  /**
   * The lost hosts for which the next wave waits; none if they are too few to blame the version.
   *
   * <p>One that reports but answers no reads is lost if it did answer during this rollout. An
   * origin that has restarted may not have seen that, so beyond chance any such host counts.
   */
  public List<String> awaited(Duration interval) {
    Duration restartCounts = interval.multipliedBy(RESTART_INTERVALS);
    Predicate<Sighting> restarted = host -> restartedWithin(host, restartCounts);
    Predicate<Sighting> refuses =
        host ->
            survey.present(host)
                && !Survey.answers(host.report())
                && host.report().health().drainRequest() == 0;
    Predicate<Sighting> lately =
        host ->
            survey.present(host)
                ? (restarted.test(host) && restartsSince(host, version))
                    || (refuses.test(host) && survey.answeredDuring(version, name(host)))
                : within(host.heardNanos(), interval.multipliedBy(ABSENCE_INTERVALS));
    return Stream.of(
            beyondChance(this::silent),
            inExcess(lately),
            beyondChance(restarted),
            beyondChance(refuses))
        .filter(lost -> !lost.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /**
   * The absent hosts for which the rollout is paused, as no wait for them would do: more have left
   * than chance explains, or a further wave has lost most of its hosts.
   */
  List<String> lasting() {
    Set<String> excused = Set.copyOf(wave.absences().excused());
    Predicate<Sighting> absent = host -> !survey.present(host) && !excused.contains(name(host));
    if (!beyondChance(absent).isEmpty() && odds(this::silent) >= CHANCE) {
      return inExcess(absent);
    }
    int ranOutAt = wave.absences().ranOutAt();
    return 0 < ranOutAt && ranOutAt < wave.step() ? mostOfTheLastWave(absent) : List.of();
  }

  /** What is to be known of a paused rollout. A leader that has restarted may know fewer hosts. */
  Absences excusing() {
    List<String> absent =
        Stream.of(
                reached.stream().map(RolloutHarm::name),
                rest.stream().map(RolloutHarm::name),
                wave.absences().excused().stream())
            .flatMap(names -> names)
            .filter(name -> survey.heard(name) == null)
            .distinct()
            .sorted()
            .toList();
    return new Absences(wave.absences().ranOutAt(), absent);
  }

  /** What is to be known once this wave has passed. */
  Absences passing() {
    return wave.absences().ranOutAt() > 0 || inExcess(host -> !survey.present(host)).isEmpty()
        ? wave.absences()
        : new Absences(wave.step(), wave.absences().excused());
  }

  private List<String> mostOfTheLastWave(Predicate<Sighting> isLost) {
    List<Sighting> last =
        reached.stream()
            .filter(host -> wave.rollout().place(name(host)) >= Wave.share(wave.step() - 1))
            .toList();
    List<String> lost = last.stream().filter(isLost).map(RolloutHarm::name).sorted().toList();
    boolean controlIsWell = 2 * rest.stream().filter(isLost).count() < rest.size();
    return controlIsWell && 2 * lost.size() > last.size() ? lost : List.of();
  }

  /** Such a host can return or be forgotten, which ends the wait. One that left cannot. */
  private boolean silent(Sighting host) {
    return !survey.present(host) && !host.report().leaving();
  }

  /** Whether the host is there, or was until it had the version. */
  static boolean witnessed(Sighting host, long version, Survey survey) {
    return survey.present(host)
        || host.report().health().downloaded() >= version
        || restartsSince(host, version);
  }

  private static boolean restartsSince(Sighting host, long version) {
    Restarts restarts = host.restarts();
    return restarts != null && restarts.downloaded() >= version;
  }

  /** Whether it was restarted while it held the version, even if it had begun to before. */
  private boolean restartedWithin(Sighting host, Duration time) {
    Restarts restarts = host.restarts();
    return restarts != null
        && restarts.downloadedByLast() >= version
        && within(restarts.lastNanos(), time);
  }

  private boolean within(long nanos, Duration time) {
    return survey.nowNanos() - nanos < time.toNanos();
  }

  private List<String> inExcess(Predicate<Sighting> isLost) {
    List<String> lost = reached.stream().filter(isLost).map(RolloutHarm::name).sorted().toList();
    if (lost.size() < FEWEST || rest.isEmpty()) {
      return List.of();
    }
    double usual = (double) rest.stream().filter(isLost).count() / rest.size();
    return lost.size() > (usual + MARGIN) * reached.size() ? lost : List.of();
  }

  private List<String> beyondChance(Predicate<Sighting> isLost) {
    List<String> lost = inExcess(isLost);
    return !lost.isEmpty() && odds(isLost) < CHANCE ? lost : List.of();
  }

  /** The odds that at least as many of the lost are among those reached by chance. */
  private double odds(Predicate<Sighting> isLost) {
    int in = (int) reached.stream().filter(isLost).count();
    int lost = in + (int) rest.stream().filter(isLost).count();
    double ways = logWays(reached.size() + rest.size(), lost);
    double term = Math.exp(logWays(reached.size(), in) + logWays(rest.size(), lost - in) - ways);
    double odds = 0;
    for (int k = in; k <= Math.min(lost, reached.size()); k++) {
      odds += term;
      term *= (double) (reached.size() - k) * (lost - k) / (k + 1.0) / (rest.size() - lost + k + 1);
    }
    return odds;
  }

  /** The logarithm of the number of ways to choose so many. */
  private static double logWays(int among, int chosen) {
    return IntStream.range(0, chosen).mapToDouble(i -> Math.log((among - i) / (i + 1.0))).sum();
  }

  private static String name(Sighting host) {
    return host.report().node().name();
  }
}
