package io.tidemark.publish.build;

import io.tidemark.core.Cursors;
import io.tidemark.core.EpochHistory;
import io.tidemark.origin.ledger.Gate;
import java.util.Map;
import java.util.function.Consumer;

/** The sources, as a publish that is stamped with offsets needs them. */
public interface SourceLedger {
  /** The offset at which each stands. */
  Map<String, Long> offsets();

  /** See {@link io.tidemark.origin.ledger.Ledger#history}. */
  EpochHistory history();

  /** At the head. */
  Cursors cursors();

  /** See {@link io.tidemark.origin.ledger.Ledger#cursorsAfter}. */
  Cursors cursorsAfter(Consumer<Gate> commit);

  /** See {@link Cursors#builtMillis}, for a version; now if there is no such version. */
  long builtMillis(long version);

  /** Whether this origin was started to take nothing before a restore has brought the sources. */
  boolean awaitsRestore();
}
