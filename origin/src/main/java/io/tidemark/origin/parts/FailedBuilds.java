package io.tidemark.origin.parts;

import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.origin.control.Control;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Knows the builds that have come to nothing, whose chunks would take the room that the next
 * attempt needs. Only one that this process has seen on its way counts: any other may be a version
 * that origins on old disks have forgotten.
 */
final class FailedBuilds {
  private final Set<ChunkId> carried = new HashSet<>();

  /**
   * Takes each control state of one history in turn, and gives those of these tables that it has
   * let go uncommitted.
   */
  Set<ChunkId> among(Map<ChunkId, Manifest.Table> stored, Control control) {
    Set<ChunkId> named = control.retainedManifests();
    carried.addAll(control.finishedManifests());
    carried.removeAll(control.committedManifests());
    carried.removeIf(id -> !named.contains(id) && !stored.containsKey(id));
    return carried.stream()
        .filter(id ->
            !named.contains(id)
                && Objects.requireNonNull(stored.get(id)).version() >= control.history().next())
        .collect(Collectors.toSet());
  }
}
