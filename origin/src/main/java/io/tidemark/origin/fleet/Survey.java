package io.tidemark.origin.fleet;

import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.stream.Report;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fleet as one origin sees it at one moment.
 *
 * @param listened how long this origin has been running and in touch with a majority, without a
 *     break; silence from before then says nothing about a node
 * @param answeredIn by name, the version that was going out when the node last answered reads
 * @param notable gives the names of all nodes, heard or enrolled, but for the <i>steady</i> ones:
 *     subscribers that are enrolled as they report, and that neither leave, load nor ask to drain.
 *     Those may be silent. Work that is done at rest looks at these names alone
 */
public record Survey(
    long nowNanos,
    Duration listened,
    Map<String, Sighting> sightings,
    Map<String, Long> answeredIn,
    Supplier<Set<String>> notable) {
  /** One that takes no node for steady. */
  public Survey(
      long nowNanos,
      Duration listened,
      Map<String, Sighting> sightings,
      Map<String, Long> answeredIn) {
    this(nowNanos, listened, sightings, answeredIn, sightings::keySet);
  }

  /** Whether the node answers reads from any table. */
  public static boolean answers(Report report) {
    Health.State state = report.health().state();
    return state != Health.State.LOADING && state != Health.State.DIVERGED;
  }

  /** Whether this origin saw the node answer reads while this version was going out. */
  public boolean answeredDuring(long version, String name) {
    return answeredIn.getOrDefault(name, 0L) == version;
  }

  /** The node's report, unless it is silent or has left. */
  public @Nullable Report heard(String name) {
    Sighting sighting = sightings.get(name);
    return sighting != null && present(sighting) ? sighting.report() : null;
  }

  /** The node that is heard under this name, as the roster counts it; null if none is. */
  public @Nullable Node counted(String name) {
    Report report = heard(name);
    if (report == null) {
      return null;
    }
    Node node = report.node();
    return node.name().equals(name)
        ? node
        : new Node(
            name,
            node.role(),
            node.region(),
            node.zone(),
            node.address(),
            node.http(),
            node.slice());
  }

  /** The reports of all nodes in this role that are neither silent nor gone. */
  public List<Report> heard(Role role) {
    return role == Role.SUBSCRIBER ? heard(role, sightings.values().stream()) : heardNotable(role);
  }

  /** The same without the steady ones. */
  public List<Report> heardNotable(Role role) {
    return heard(role, notable.get().stream().map(sightings::get).filter(Objects::nonNull));
  }

  private List<Report> heard(Role role, Stream<Sighting> among) {
    return among
        .filter(sighting -> present(sighting) && sighting.outline().node().role() == role)
        .map(Sighting::report)
        .toList();
  }

  /** Whether its last word was that it is stopping. It may still be listed. */
  public boolean hasLeft(String name) {
    Sighting sighting = sightings.get(name);
    return sighting != null && sighting.outline().leaving();
  }

  /** Whether the node is neither silent nor gone. */
  public boolean present(Sighting sighting) {
    return !sighting.silent(nowNanos) && !sighting.outline().leaving();
  }

  /** For how long the node has said nothing while this origin was listening. */
  public Duration silentFor(String name) {
    Sighting sighting = sightings.get(name);
    long nanos = sighting == null ? Long.MAX_VALUE : nowNanos - sighting.heardNanos();
    return Duration.ofNanos(Math.min(nanos, listened.toNanos()));
  }

  /** Whether each of these nodes has been heard, or has had the time to be. */
  public boolean settled(Collection<Node> nodes) {
    return listened.compareTo(Sighting.SILENCE) > 0
        || nodes.stream().allMatch(node -> heard(node.name()) != null);
  }
}
