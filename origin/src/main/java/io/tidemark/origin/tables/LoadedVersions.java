package io.tidemark.origin.tables;

import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.writes.RemoteRows;
import io.tidemark.store.TableView;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Any of a table's versions that is loaded, live or not. Safe on any thread, and no call blocks.
 */
public interface LoadedVersions {
  /** Empty until the version has loaded. For a number not yet taken, the candidate's. */
  default Optional<VersionCounts> counts(long version) {
    return Optional.empty();
  }

  /** Whether the candidate has loaded, and ends with this link. */
  default boolean hasStaged(ChunkId link) {
    return false;
  }

  /** A view of its rows, not yet open; null unless they are in this process and sound. */
  default @Nullable TableView viewOf(long version) {
    return null;
  }

  /** Null unless its rows are on table servers. */
  default @Nullable RemoteRows remoteOf(long version) {
    return null;
  }
}
