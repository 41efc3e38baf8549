package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Rollout;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.origin.fleet.Sighting;
import io.tidemark.origin.fleet.Survey;
import io.tidemark.stream.Report;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Whether a version harms the hosts that it reaches. Those that it has yet to reach are the
 * control: an outage takes as many of them, and a bad build does not.
 */
public final class Losses {
  /** By how much the share that is lost may pass the control's. */
  private static final double MARGIN = 0.1;

  /** One host may fail for reasons of its own. */
  private static final int FEWEST = 2;

  private Losses() {}

  /**
   * The lost hosts for which the next wave waits; none if they are too few to blame the version. A
   * rollback waits for none, since the version that it undoes may be what harms them.
   *
   * @param answered those that were seen to answer reads during this rollout, which are lost if
   *     they report and no longer answer
   */
  public static List<String> of(Control control, Wave wave, Survey survey, Set<String> answered) {
    if (control.releases().rolling().orElseThrow().terms().rollbackOf() != 0) {
      return List.of();
    }
    Rollout rollout = wave.rollout();
    Set<String> canaries = Set.copyOf(wave.canaries());
    List<String> hosts =
        control.roster().nodes(Role.SUBSCRIBER).stream()
            .map(Node::name)
            .filter(name -> !canaries.contains(name) && !wasGone(name, wave, survey))
            .toList();
    Predicate<String> isReached = name -> rollout.place(name) < rollout.share();
    Predicate<String> isLost =
        name -> {
          Report report = survey.heard(name);
          return report == null || (answered.contains(name) && !Audience.answers(report));
        };
    List<String> reached = hosts.stream().filter(isReached).toList();
    List<String> rest = hosts.stream().filter(isReached.negate()).toList();
    List<String> lost = reached.stream().filter(isLost).toList();
    if (lost.size() < FEWEST || rest.isEmpty()) {
      return List.of();
    }
    double usual = (double) rest.stream().filter(isLost).count() / rest.size();
    return lost.size() > (usual + MARGIN) * reached.size() ? lost : List.of();
  }

  /** Whether it has left, or was not heard to have the version before it fell silent. */
  private static boolean wasGone(String name, Wave wave, Survey survey) {
    Sighting last = survey.sightings().get(name);
    return last == null
        || last.report().leaving()
        || (last.silent(survey.nowNanos()) && last.report().health().downloaded() < wave.version());
  }
}
