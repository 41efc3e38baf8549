package io.tidemark.origin.control;

import io.tidemark.core.Node;
import io.tidemark.core.Problem;
import io.tidemark.core.Role;
import io.tidemark.origin.fleet.Sighting;
import io.tidemark.origin.fleet.Survey;
import io.tidemark.stream.Report;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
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
    var names = new TreeSet<>(survey.notable().get());
    names.addAll(roster.benched());
    if (roster.nodes().size() >= Roster.MAX_NODES) {
      names.addAll(roster.nodes().keySet());
    }
    List<Node> listed = names.stream().map(roster.nodes()::get).filter(Objects::nonNull).toList();
    List<Node> joined =
        names.stream()
            .map(survey::counted)
            .filter(Objects::nonNull)
            .filter(node ->
                !node.equals(roster.nodes().get(node.name()))
                    || roster.benched().contains(node.name()))
            .filter(roster::admits)
            .limit(Roster.MAX_PER_ENTRY)
            .toList();
    boolean anyHeard = !survey.heard(Role.RELAY).isEmpty();
    List<String> left =
        listed.stream()
            .filter(node -> node.role() != Role.ORIGIN && gone(node, roster, survey, anyHeard))
            .map(Node::name)
            .limit(Roster.MAX_PER_ENTRY)
            .toList();
    // When no relay at all is heard, it is more likely the origins that are cut off, and once the
    // first is heard again the rest get the usual time to follow.
    Set<String> reached = regionsInTouch(listed, survey);
    boolean judges =
        inTouch.lasted(anyHeard, settings.relaySilence(), survey.nowNanos()) && anyHeard;
    Predicate<Node> silent =
        relay ->
            judges
                && reached.contains(relay.region())
                && survey.silentFor(relay.name()).compareTo(settings.relaySilence()) > 0;
    List<String> benched =
        listed.stream()
            .filter(node -> node.role() != Role.ORIGIN)
            .filter(node ->
                survey.hasLeft(node.name()) || (node.role() == Role.RELAY && silent.test(node)))
            .map(Node::name)
            .filter(name -> !roster.benched().contains(name))
            .limit(Roster.MAX_PER_ENTRY)
            .toList();
    return joined.isEmpty() && left.isEmpty() && benched.isEmpty()
        ? Optional.empty()
        : Optional.of(new Command.Enrol(joined, left, benched));
  }

  /**
   * The relays' regions from which some node has been heard for the usual time. One that is wholly
   * silent is more likely cut off, and without its relays each of its nodes would then fetch from
   * afar.
   */
  private Set<String> regionsInTouch(List<Node> listed, Survey survey) {
    Set<String> heard =
        listed.stream()
            .filter(node -> node.role() == Role.RELAY)
            .map(Node::region)
            .distinct()
            .filter(region -> isHeard(region, survey))
            .collect(Collectors.toCollection(HashSet::new));
    regions.keySet().retainAll(heard);
    heard.removeIf(region ->
        !regions
            .computeIfAbsent(region, _ -> new Stopwatch())
            .lasted(region, settings.relaySilence(), survey.nowNanos()));
    return heard;
  }

  private static boolean isHeard(String region, Survey survey) {
    return survey.heard(Role.RELAY).stream().anyMatch(it -> it.node().region().equals(region))
        || survey.sightings().values().stream()
            .anyMatch(it -> survey.present(it) && it.outline().node().region().equals(region));
  }

  /** A silent node may still serve, so it gives up its place only when no other is left. */
  private boolean gone(Node node, Roster roster, Survey survey, boolean anyRelayHeard) {
    String name = node.name();
    Sighting last = survey.sightings().get(name);
    return (last != null
            && last.report().leaving()
            && !isMissed(last.report(), roster, anyRelayHeard))
        || (roster.nodes().size() >= Roster.MAX_NODES
            && survey.silentFor(name).compareTo(settings.rosterExpiry()) > 0);
  }

  /**
   * Whether others still depend on a node that has stopped, so that it stays listed. A drained host
   * keeps its place, or a build that gets its hosts stopped would be fed one after another.
   */
  private static boolean isMissed(Report last, Roster roster, boolean anyRelayHeard) {
    return last.node().role() == Role.RELAY
        ? !anyRelayHeard && !roster.nodes(Role.SUBSCRIBER).isEmpty()
        : last.health().has(Problem.Kind.STILL_READ)
            || roster.permits().isHeldBy(last.node().name());
  }
}
