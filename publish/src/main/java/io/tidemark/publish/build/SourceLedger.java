package io.tidemark.publish.build;

import io.tidemark.core.Cursors;
import java.util.Map;

/** The sources, as a publish that is stamped with offsets needs them. */
public interface SourceLedger {
  /** The offset at which each stands. */
  Map<String, Long> offsets();

  /** At the head, as a manifest carries them. */
  Cursors cursors();

  /** See {@link Cursors#builtMillis}, for a version; now if there is no such version. */
  long builtMillis(long version);

  /** Whether this origin was started to take nothing before a restore has brought the sources. */
  boolean awaitsRestore();
}
