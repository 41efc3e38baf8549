package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Rollout;
import io.tidemark.core.Role;
import io.tidemark.origin.fleet.Sighting;
import io.tidemark.origin.fleet.Survey;
import io.tidemark.stream.Report;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Lets later waves stage while earlier ones still do, so that a slow staging is waited for once.
 *
 * <p>The waves start to stage one after another, so whatever harm that does shows first in the
 * earliest. It then calls the others back, and only the next wave stages for the rest of the
 * rollout.
 */
final class EarlyStaging implements Decider {
  /** The share of a wave that may go silent or restart, once it stages, before that means harm. */
  private static final double MAX_LOST = 0.1;

  /** One run of a subscriber's process. */
  private record Incarnation(String name, long incarnation) {
    static Incarnation of(Report report) {
      return new Incarnation(report.node().name(), report.incarnation());
    }
  }

  /** Between the starts of two waves' staging: never too short to notice silence. */
  private final Duration gap;

  private final Stopwatch unchanged = new Stopwatch();

  /**
   * Those that were heard while they were to stage, with their places in the order of the waves.
   */
  private final Map<Incarnation, Double> stagers = new HashMap<>();

  private long version;
  private boolean harmed;

  EarlyStaging(ControlSettings settings) {
    gap = Collections.max(List.of(settings.waveInterval().dividedBy(2), Sighting.SILENCE));
  }

  @Override
  public Optional<Command> decide(Control control, UUID logId, Survey survey) {
    Wave wave = control.releases().wave();
    if (wave == null || !survey.settled(control.roster().nodes(Role.SUBSCRIBER))) {
      return Optional.empty();
    }
    if (wave.version() != version) {
      version = wave.version();
      stagers.clear();
      harmed = false;
    }
    Audience audience = Audience.of(survey, logId);
    harmed = harmed || harmed(wave.rollout(), control.roster(), audience);
    int percent = harmed ? 0 : due(wave, audience.reachedBy(wave.rollout()), survey.nowNanos());
    return wave.mayStageEarly() && percent != wave.stagingPercent()
        ? Optional.of(new Command.Stage(version, wave.step(), percent))
        : Optional.empty();
  }

  /**
   * The first wave stages once the canaries have outlived their switch. After that, a wave that is
   * slow to switch lets one more start with each gap.
   */
  private int due(Wave wave, Audience reached, long nowNanos) {
    if (wave.step() == 0) {
      boolean well = reached.size() > 0 && reached.lacking(version).size() == 0;
      boolean lasted = unchanged.lasted(List.of(wave.staging(0), well), Sighting.SILENCE, nowNanos);
      if (!well) {
        return 0;
      }
      return lasted ? percentAt(1) : wave.stagingPercent();
    }
    boolean slow = !reached.mostlyServe(version);
    int staging = wave.step() + 1;
    while (staging < Wave.LAST_STEP && percentAt(staging) < wave.stagingPercent()) {
      staging++;
    }
    boolean lasted = unchanged.lasted(List.of(wave, slow), gap, nowNanos);
    return slow && lasted ? percentAt(staging + 1) : wave.stagingPercent();
  }

  private static int percentAt(int step) {
    return (int) Math.round(100 * Wave.share(Math.min(step, Wave.LAST_STEP)));
  }

  /** Whether the first wave has lost too many, or the first two, and so on. */
  private boolean harmed(Rollout rollout, Roster roster, Audience audience) {
    Set<Incarnation> living =
        audience.members().stream().map(Incarnation::of).collect(Collectors.toSet());
    living.stream()
        .filter(life -> !stagers.containsKey(life) && rollout.stages(life.name()))
        .forEach(life -> stagers.put(life, rollout.place(life.name())));
    // One that left cleanly was not harmed.
    stagers.keySet().removeIf(life -> !roster.nodes().containsKey(life.name()));
    List<Double> lost =
        stagers.keySet().stream().filter(life -> !living.contains(life)).map(stagers::get).toList();
    return !lost.isEmpty()
        && IntStream.rangeClosed(1, Wave.LAST_STEP)
            .anyMatch(step -> within(step, lost) > MAX_LOST * within(step, stagers.values()));
  }

  private static long within(int step, Collection<Double> places) {
    return places.stream().filter(place -> place < Wave.share(step)).count();
  }
}
