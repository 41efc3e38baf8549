package io.tidemark.origin.control;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.origin.fleet.Sighting;
import io.tidemark.origin.fleet.Survey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/** Enrols the nodes that report, and lets go of those that leave. */
final class RosterKeeper implements Decider {

  private final ControlSettings settings;
  private final Stopwatch inTouch = new Stopwatch();
  private final Map<String, Stopwatch> regions = new HashMap<>();

  RosterKeeper(ControlSettings settings) {
    this.settings = settings;
  }

  @Override
  public Optional<Command> decide(Control control, UUID logId, Survey survey) {
    Roster roster = control.roster();
    List<Node> joined =
        survey.sightings().keySet().stream()
            .map(survey::counted)
            .filter(Objects::nonNull)
            .filter(node ->
                !node.equals(roster.nodes().get(node.name()))
                    || roster.benched().contains(node.name()))
            .filter(roster::admits)
            .limit(Roster.MAX_PER_ENTRY)
            .toList();
    List<String> left =
        roster.nodes().values().stream()
            .filter(node -> node.role() != Role.ORIGIN && gone(node.name(), roster, survey))
            .map(Node::name)
            .limit(Roster.MAX_PER_ENTRY)
            .toList();
    // When no relay at all is heard, it is more likely the origins that are cut off, and once the
    // first is heard again the rest get the usual time to follow.
    boolean anyHeard = !survey.heard(Role.RELAY).isEmpty();
    Set<String> reached = regionsInTouch(survey);
    List<String> benched =
        !inTouch.lasted(anyHeard, settings.relaySilence(), survey.nowNanos()) || !anyHeard
            ? List.of()
            : roster.nodes(Role.RELAY).stream()
                .filter(relay -> reached.contains(relay.region()))
                .map(Node::name)
                .filter(name -> !roster.benched().contains(name))
                .filter(name -> survey.silentFor(name).compareTo(settings.relaySilence()) > 0)
                .toList();
    return joined.isEmpty() && left.isEmpty() && benched.isEmpty()
        ? Optional.empty()
        : Optional.of(new Command.Enrol(joined, left, benched));
  }

  /**
   * Those from which some node has been heard for the usual time. One that is wholly silent is more
   * likely cut off, and without its relays each of its nodes would then fetch from afar.
   */
  private Set<String> regionsInTouch(Survey survey) {
    Set<String> heard =
        survey.sightings().values().stream()
            .filter(survey::present)
            .map(sighting -> sighting.report().node().region())
            .collect(Collectors.toCollection(HashSet::new));
    regions.keySet().retainAll(heard);
    heard.removeIf(region ->
        !regions
            .computeIfAbsent(region, _ -> new Stopwatch())
            .lasted(region, settings.relaySilence(), survey.nowNanos()));
    return heard;
  }

  /** A silent node may still serve, so it gives up its place only when no other is left. */
  private boolean gone(String name, Roster roster, Survey survey) {
    Sighting sighting = survey.sightings().get(name);
    return (sighting != null && sighting.report().leaving())
        || (roster.nodes().size() >= Roster.MAX_NODES
            && survey.silentFor(name).compareTo(settings.rosterExpiry()) > 0);
  }
}
