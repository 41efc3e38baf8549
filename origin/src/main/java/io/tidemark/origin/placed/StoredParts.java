package io.tidemark.origin.placed;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.parts.PartStatus;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where the chunks of a placed table are, going by the servers' reports. Safe on any thread. */
final class StoredParts {

  private final Servers servers;
  private final Bulk bulk;

  StoredParts(Servers servers, Bulk bulk) {
    this.servers = servers;
    this.bulk = bulk;
  }

  /** The list of erased keys has no rows, and the origins' own copies are the ones that count. */
  boolean isDurable(Collection<ChunkId> manifests) {
    List<ChunkId> tables = manifests.stream().filter(id -> !bulk.isKnownToLackRows(id)).toList();
    List<Placement.Part> parts = servers.placement().parts();
    return tables.isEmpty()
        || (!parts.isEmpty()
            && parts.stream()
                .allMatch(part ->
                    servers.isMajority(part, standing -> standing.stored().containsAll(tables))));
  }

  /** Lets go of the chunks that this origin wrote, or held before. */
  void shed(Set<ChunkId> spare) {
    bulk.shed(spare);
  }

  /**
   * The manifests of which every server has its own chunks, so that no other node need keep any.
   */
  Set<ChunkId> spare(Control control) {
    var spare = new HashSet<>(control.finishedManifests());
    Placement placement = control.roster().placement();
    List<Placement.Part> parts =
        placement.phase() == Placement.Phase.COPYING ? List.of() : placement.parts();
    for (Placement.Part part : parts) {
      for (String name : part.servers()) {
        spare.retainAll(
            servers.standing(name, part.index()).map(PartStatus::stored).orElse(Set.of()));
      }
    }
    return parts.isEmpty() ? Set.of() : spare;
  }

  /** The chains of the versions that are live, or on their way to it. */
  static Set<ChunkId> inUse(Control control) {
    return control.history().inService().stream()
        .filter(version -> !version.status().stopped())
        .flatMap(version -> version.manifests().stream())
        .collect(Collectors.toSet());
  }

  /** What no server need wait for: it is not in use, and all that answer for a part lack it. */
  Set<ChunkId> gone(Control control) {
    return gone(
        servers.placement().parts().stream()
            .map(part ->
                part.holders()
                    .flatMap(name -> servers.standing(name, part.index()).stream())
                    .toList()),
        inUse(control));
  }

  static Set<ChunkId> gone(Stream<List<PartStatus>> parts, Set<ChunkId> inUse) {
    return parts
        .flatMap(all ->
            all.stream()
                .flatMap(one -> one.stalled().stream())
                .filter(id -> all.stream().allMatch(other -> other.stalled().contains(id))))
        .filter(id -> !inUse.contains(id))
        .collect(Collectors.toSet());
  }

  /** Only a majority's word counts, since any majority has one that stored a committed table. */
  boolean isLost(ChunkId manifest) {
    return !bulk.isKnownToLackRows(manifest)
        && servers.placement().parts().stream()
            .anyMatch(part ->
                servers.isMajority(part, _ -> true)
                    && servers
                        .standings(part)
                        .allMatch(standing -> standing.stalled().contains(manifest)));
  }
}
