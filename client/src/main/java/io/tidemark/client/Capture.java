package io.tidemark.client;

import io.tidemark.core.source.Cursors;
import io.tidemark.store.Scan;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One state with all that a backup needs. Close it.
 *
 * @param logId the log that the scan's position counts in
 * @param cursors where the sources and named writers stand at exactly that position. Null while it
 *     is catching up after a load, and for a table that release 0.1 wrote, until the next version
 */
public record Capture(Scan scan, UUID logId, @Nullable Cursors cursors) implements AutoCloseable {
  @Override
  public void close() {
    scan.close();
  }
}
