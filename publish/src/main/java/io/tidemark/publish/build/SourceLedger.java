package io.tidemark.publish.build;

import io.tidemark.origin.ledger.Timeline;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The sources, as a publish that is stamped with offsets needs them. */
public interface SourceLedger {
  /** The offset at which each stands. */
  Map<String, Long> offsets();

  /** Whether this origin was started to take nothing before a restore has brought the sources. */
  boolean awaitsSeed();
}
