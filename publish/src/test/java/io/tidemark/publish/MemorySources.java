package io.tidemark.publish;

import io.tidemark.origin.ledger.Timeline;
import io.tidemark.publish.build.SourceLedger;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The sources of a {@link MemoryLog}. */
record MemorySources(Map<String, Long> standing) implements SourceLedger {
  @Override
  public Map<String, Long> offsets() {
    return Map.copyOf(standing);
  }

  @Override
  public boolean awaitsSeed() {
    return false;
  }
}
