package io.tidemark.origin.placed;

import io.tidemark.origin.parts.PartStanding;
import java.util.HashSet;
import java.util.Set;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.ChunkId;
import io.tidemark.core.io.Clock;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.Placement;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Where the chunks of a placed table are, going by the servers' reports. Safe on any thread. */
final class StoredParts {
  /** Longer than a server takes to read back what it has just written. */
  private static final long STEADY_NANOS = Duration.ofSeconds(30).toNanos();

  private final Servers servers;
  private final Bulk bulk;
  private final Clock clock;
  private final Map<ChunkId, Long> missingSinceNanos = new ConcurrentHashMap<>();

  StoredParts(Servers servers, Bulk bulk, Clock clock) {
    this.servers = servers;
    this.bulk = bulk;
    this.clock = clock;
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

  /** Only a majority's word counts, since any majority has one that stored a committed table. */
  void review(Control control) {
    Set<ChunkId> retained = control.retainedManifests();
    shedSpare(retained);
    List<ChunkId> missing = retained.stream()
            .filter(id ->
                control.erasures().list() == null
                    || !id.equals(control.erasures().list().manifest()))
            .filter(id ->
                servers.placement().parts().stream()
                    .anyMatch(part ->
                        servers.isMajority(part, _ -> true)
                            && servers
                                .standings(part)
                                .noneMatch(standing -> standing.stored().contains(id))))
            .toList();
    missingSinceNanos.keySet().retainAll(missing);
    missing.forEach(id -> missingSinceNanos.putIfAbsent(id, clock.nanos()));
  }

  /** An origin has the chunks that it wrote, or held before the table was placed. */
  private void shedSpare(Set<ChunkId> retained) {
    var spare = new HashSet<>(retained);
    List<Placement.Part> parts = servers.placement().parts();
    for (Placement.Part part : parts) {
      for (String name : part.servers()) {
        spare.retainAll(servers.standing(name, part.index()).map(PartStanding::stored).orElse(Set.of()));
      }
    }
    bulk.shed(parts.isEmpty() ? Set.of() : spare);
  }

  boolean isLost(ChunkId manifest) {
    Long since = missingSinceNanos.get(manifest);
    return since != null && clock.nanos() - since > STEADY_NANOS;
  }
}
