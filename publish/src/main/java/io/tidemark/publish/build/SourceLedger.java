package io.tidemark.publish.build;

import java.util.Map;

/** The sources, as a publish that is stamped with offsets needs them. */
public interface SourceLedger {
  /** The offset at which each stands. */
  Map<String, Long> offsets();

  /** Whether this origin was started to take nothing before a restore has brought the sources. */
  boolean awaitsSeed();
}
