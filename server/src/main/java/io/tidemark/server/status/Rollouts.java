package io.tidemark.server.status;

import io.tidemark.api.status.RolloutStatus;
import io.tidemark.api.status.RolloutStatus.Laggard;
import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.origin.control.Audience;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.RolloutHarm;
import io.tidemark.origin.control.Wave;
import io.tidemark.origin.fleet.Survey;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Works out how far a version has reached the fleet. */
public final class Rollouts {
  private static final int LAGGARDS = 5;
  private static final String LOST =
      "went silent, left or restarted during the rollout: roll back if the build did that";

  private static final String AWAY =
      "the rollout is held for this canary, which is away: restart or forget it, resume or roll back";

  private Rollouts() {}

  /** The version being rolled out, or else the last one published. */
  public static Optional<Published> newest(Control control) {
    return control
        .releases()
        .rolling()
        .or(() -> control.history().get(control.history().next() - 1));
  }

  public static RolloutStatus status(
      Published version, Control control, UUID logId, Survey survey, Duration waveInterval) {
    long number = version.number();
    Audience audience = Audience.of(survey, logId);
    List<Node> counted = Audience.awaited(control, survey);
    int away =
        (int)
            counted.stream()
                .map(node -> survey.heard(node.name()))
                .filter(report -> report == null || Audience.awaitsAdoption(report.health(), logId))
                .count();
    boolean nobodyThere = audience.size() == 0 && away > 0;
    boolean out =
        version.status() == Published.Status.LIVE || version.status() == Published.Status.RETIRED;
    var rollout = new Catalog.Rollout(number, List.of(), out ? 1 : 0);
    String state = version.status().word();
    boolean held = false;
    Optional<String> undone =
        control
            .history()
            .rollbackFrom(number)
            .filter(_ -> out)
            .map(by -> "it was rolled back by version " + by.number());
    boolean stopped = version.status().stopped() || undone.isPresent();
    List<String> lost = List.of();
    List<String> awaited = List.of();
    Wave wave = control.releases().wave();
    if (wave != null && wave.version() == number) {
      rollout = wave.rollout();
      if (wave.paused() && !version.note().isEmpty()) {
        lost = wave.absences().excused().stream().filter(rollout::reaches).toList();
      } else if (survey.settled(counted)) {
        lost = new RolloutHarm(control, wave, survey).awaited(waveInterval);
      }
      Audience canaries = audience.reachedBy(rollout);
      if (wave.held()) {
        var here = canaries.members().stream().map(report -> report.node().name()).toList();
        awaited =
            wave.canaries().stream()
                .filter(name -> !here.contains(name))
                .filter(name -> here.isEmpty() || control.roster().nodes().containsKey(name))
                .toList();
      }
      held =
          wave.held()
              && canaries.lacking(number).size() == 0
              && (canaries.size() > 0 || (audience.size() == 0 && away == 0));
      if (wave.paused() || held) {
        state = wave.paused() ? "paused" : "held";
      }
    }
    Audience lacking = audience.reachedBy(rollout).lacking(number);
    // One that is heard from and lacks the version is listed with its own reason.
    Set<String> heard =
        lacking.members().stream().map(report -> report.node().name()).collect(Collectors.toSet());
    var absent = new LinkedHashMap<String, Laggard>();
    lost.forEach(name -> absent.put(name, new Laggard(name, LOST)));
    awaited.forEach(name -> absent.put(name, new Laggard(name, AWAY)));
    return new RolloutStatus(
        number,
        state,
        rollout.share(),
        rollout.canaries(),
        audience.size(),
        audience
            .where(report ->
                Math.max(report.health().downloaded(), report.health().version()) >= number)
            .size(),
        stopped
            ? audience.where(report -> report.health().version() == number).size()
            : audience.serving(number).size(),
        away,
        Stream.concat(
                absent.values().stream().filter(host -> !heard.contains(host.name())),
                lacking.members().stream()
                    .map(report -> new Laggard(report.node().name(), report.health().reason()))
                    .sorted(Comparator.comparing(Laggard::name)))
            .limit(LAGGARDS)
            .toList(),
        control.releases().queued().stream().map(Published::number).toList(),
        !stopped
            && survey.settled(counted)
            && !nobodyThere
            && (held || (out && lacking.size() == 0)),
        undone.orElse(version.note()));
  }
}
