package io.tidemark.api.seed;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.tidemark.core.Cursors;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Cursors, and the log that their position counts in.
 *
 * @param chain that log's at their position, if it is known
 */
@JsonIgnoreProperties({"version", "age_ms"}) // So that a CapturedState can be sent as one.
public record LogCursors(UUID logId, Cursors cursors, @Nullable String chain) {
  public LogCursors(UUID logId, Cursors cursors) {
    this(logId, cursors, null);
  }
}
