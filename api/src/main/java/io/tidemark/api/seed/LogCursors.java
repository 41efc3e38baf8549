package io.tidemark.api.seed;

import io.tidemark.core.source.Cursors;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Cursors, and the log that their position counts in.
 *
 * @param chain that log's at their position, if it is known
 */
public record LogCursors(UUID logId, Cursors cursors, @Nullable String chain) {
  public LogCursors(UUID logId, Cursors cursors) {
    this(logId, cursors, null);
  }
}
