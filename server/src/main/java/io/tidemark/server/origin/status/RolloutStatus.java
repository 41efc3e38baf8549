package io.tidemark.server.origin.status;

import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.server.origin.control.Audience;
import io.tidemark.server.origin.control.Control;
import io.tidemark.server.origin.control.Published;
import io.tidemark.server.origin.control.Wave;
import io.tidemark.server.origin.fleet.Survey;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * How far a version has reached the fleet.
 *
 * @param state the version's status, or {@code paused}, or {@code held} once its canaries serve it
 * @param share of the fleet that it may reach so far, beside the canaries
 * @param subscribers those that are heard from and in touch; the other counts are among these
 * @param away those that count and are not among them: silent, cut off, or on another log
 * @param waitingFor a few that it has reached and that do not serve it yet
 * @param done whether there is nothing left for {@code publish --wait} to wait for; never while the
 *     whole fleet is away
 * @param note why it was halted; otherwise empty
 */
public record RolloutStatus(
    long version,
    String state,
    double share,
    List<String> canaries,
    int subscribers,
    int downloaded,
    int serving,
    int away,
    List<Laggard> waitingFor,
    List<Long> queued,
    boolean done,
    String note) {
  private static final int LAGGARDS = 5;

  public record Laggard(String name, String reason) {}

  /** The version being rolled out, or else the last one published. */
  static Optional<Published> newest(Control control) {
    return control
        .releases()
        .rolling()
        .or(() -> control.history().get(control.history().next() - 1));
  }

  static RolloutStatus of(Published version, Control control, UUID logId, Survey survey) {
    long number = version.number();
    Audience audience = Audience.of(survey, logId);
    List<Node> counted = control.roster().nodes(Role.SUBSCRIBER);
    Set<String> inTouch =
        audience.members().stream().map(report -> report.node().name()).collect(Collectors.toSet());
    int away = (int) counted.stream().filter(node -> !inTouch.contains(node.name())).count();
    boolean nobodyThere = audience.size() == 0 && away > 0;
    boolean out =
        version.status() == Published.Status.LIVE || version.status() == Published.Status.RETIRED;
    var rollout = new Catalog.Rollout(number, List.of(), out ? 1 : 0);
    String state = version.status().word();
    boolean held = false;
    Wave wave = control.releases().wave();
    if (wave != null && wave.version() == number) {
      rollout = wave.rollout();
      Audience canaries = audience.reachedBy(rollout);
      held =
          wave.held()
              && canaries.lacking(number).size() == 0
              && (canaries.size() > 0 || (audience.size() == 0 && away == 0));
      if (wave.paused() || held) {
        state = wave.paused() ? "paused" : "held";
      }
    }
    Audience lacking = audience.reachedBy(rollout).lacking(number);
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
        version.status().stopped()
            ? audience.where(report -> report.health().version() == number).size()
            : audience.serving(number).size(),
        away,
        lacking.members().stream()
            .map(report -> new Laggard(report.node().name(), report.health().reason()))
            .sorted(Comparator.comparing(Laggard::name))
            .limit(LAGGARDS)
            .toList(),
        control.releases().queued().stream().map(Published::number).toList(),
        !version.status().stopped()
            && survey.settled(counted)
            && !nobodyThere
            && (held || (out && lacking.size() == 0)),
        version.note());
  }
}
