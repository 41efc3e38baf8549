package io.tidemark.replica;

import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Catalog.Version;
import io.tidemark.core.version.ChunkId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The deltas that an earlier process left whole on the disk, and that need no download. */
final class DeltasOnDisk {
  private final ReplicaParts parts;
  private final Set<ChunkId> sought = new HashSet<>();
  private final Set<ChunkId> found = new HashSet<>();
  private int unanswered;

  DeltasOnDisk(ReplicaParts parts) {
    this.parts = parts;
  }

  /** Looks for the deltas that lead past the served version, and says whether that is done. */
  boolean lookFor(List<Version> versions) {
    versions.stream()
        .filter(version -> version.number() > parts.table().version())
        .flatMap(version -> version.deltas().stream())
        .forEach(delta -> seek(delta.manifest()));
    return unanswered == 0;
  }

  private void seek(ChunkId manifest) {
    if (!sought.add(manifest)) {
      return;
    }
    unanswered++;
    // A local download gives no chunk unless it has them all.
    Download local =
        parts.chunks().fetch(manifest, Chunks.Fetch.LOCAL, parts.table().groups()::overlaps);
    local
        .next()
        .whenCompleteAsync(
            (_, missing) -> {
              local.close();
              if (missing == null) {
                found.add(manifest);
              }
              unanswered--;
              parts.wake().run();
            },
            parts.env().loop());
  }

  long bytesToFetch(Transfer transfer) {
    return found.contains(transfer.manifest())
        ? 0
        : parts.table().groups().shareOf(transfer.bytes());
  }
}
