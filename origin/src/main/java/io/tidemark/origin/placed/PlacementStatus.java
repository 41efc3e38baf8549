package io.tidemark.origin.placed;

import io.tidemark.core.Groups;
import io.tidemark.core.Node;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.parts.PartStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * How a placed table's servers stand, as one origin hears them.
 *
 * @param placed whether its parts have been given out
 * @param copying whether the origins have yet to hand its rows over
 * @param unanswered the groups that no server has level with the log
 * @param unagreed those that fewer than a majority have so
 * @param lost whether part of a version in use is on no server that answers
 * @param lostEarlier the same of anything that has been committed
 * @param erases whether any key has ever been erased
 */
public record PlacementStatus(
    boolean placed,
    boolean copying,
    List<Server> servers,
    Groups unanswered,
    Groups unagreed,
    boolean lost,
    boolean lostEarlier,
    boolean erases) {
  /**
   * One that holds a part, or has held one, or answers.
   *
   * @param full whether it has no room for another part
   * @param former whether it has no part, but may still have rows on its disk
   * @param problem empty if it has none
   */
  public record Server(
      Node node,
      Groups groups,
      Groups joining,
      boolean heard,
      boolean full,
      boolean removed,
      boolean former,
      String problem) {
    /** Whether nothing is left of it but its disk. */
    public boolean hasLeft() {
      return former && !heard;
    }
  }

  static PlacementStatus of(Servers links, Control control, StoredParts stored) {
    Placement placement = control.roster().placement();
    var nodes = new TreeMap<>(placement.nodes());
    nodes.putAll(placement.former());
    links.all().forEach(server -> nodes.put(server.node.name(), server.node));
    var servers = new ArrayList<Server>();
    nodes.forEach((name, node) -> {
      Optional<ServerLink> link = links.heard(name);
      servers.add(
          new Server(
              node,
              groupsOf(placement, part -> part.servers().contains(name)),
              groupsOf(placement, part -> part.move() != null && part.move().to().equals(name)),
              link.isPresent(),
              link.filter(ServerLink::isKnownToBeFull).isPresent(),
              placement.removed().contains(name),
              placement.former().containsKey(name),
              link.map(ServerLink::problem)
                  .orElseGet(() ->
                      placement.former().containsKey(name)
                          ? "it is silent, and its disk may still have rows"
                          : "it has been silent for %d s"
                              .formatted(links.silence(name).toSeconds()))));
    });
    return new PlacementStatus(
        !placement.parts().isEmpty(),
        placement.phase() == Placement.Phase.COPYING,
        servers,
        groupsOf(placement, part -> links.standings(part).noneMatch(PartStatus::level)),
        groupsOf(placement, part -> !links.isMajority(part, PartStatus::level)),
        StoredParts.inUse(control).stream().anyMatch(stored::isLost),
        control.committedManifests().stream().anyMatch(stored::isLost),
        control.erasures().any());
  }

  private static Groups groupsOf(Placement placement, Predicate<Placement.Part> test) {
    return placement.parts().stream()
        .filter(test)
        .map(Placement.Part::groups)
        .reduce(Groups.NONE, Groups::or);
  }
}
