package io.tidemark.origin.control;

import io.tidemark.core.Catalog;
import io.tidemark.core.version.ChunkId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The versions and holds as an origin has applied them, for work that changes none. */
public interface VersionView {
  /** Null until the cluster has formed. */
  @Nullable Catalog catalog();

  VersionHistory history();

  List<Hold> holds();

  /** Whether no origin has this manifest whole, so that a read of it would never end. */
  boolean isLost(ChunkId manifest);

  /** Whether any link of the version's chain {@link #isLost}. */
  default boolean hasLostChain(long version) {
    return history().get(version).stream()
        .flatMap(known -> known.manifests().stream())
        .anyMatch(this::isLost);
  }

  /** What a majority of the origins has free on disk above its reserve. */
  long spareBytes();
}
