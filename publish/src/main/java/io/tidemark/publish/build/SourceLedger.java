package io.tidemark.publish.build;

import io.tidemark.core.EpochHistory;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.SourcePast;
import io.tidemark.core.source.Span;
import io.tidemark.origin.ledger.Gate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The sources, as a publish that is stamped with offsets needs them. */
public interface SourceLedger extends SourceState {
  /** The offset at which each stands. */
  Map<String, Long> offsets();

  /**
   * The sources of the continuous feeds that have not passed a position, each with the one that it
   * has. A feed has passed a position once it has saved all that it had when the log stood there.
   */
  default Map<String, Long> behind(long position) {
    return Map.of();
  }

  /** The offsets of the sources whose feeds have caught up since this log began. */
  default Map<String, Long> caughtUp() {
    return Map.of();
  }

  /** See {@link io.tidemark.origin.ledger.Ledger#followedFeedsPassed}. */
  default long followedFeedsPassed() {
    return 0;
  }

  /** See {@link io.tidemark.origin.ledger.Ledger#history}. */
  EpochHistory history();

  /** At the head. */
  Cursors cursors();

  /** See {@link io.tidemark.origin.ledger.Ledger#cursorsAfter}. */
  Cursors cursorsAfter(Consumer<Gate> commit);

  /** See {@link Cursors#builtMillis}, for a version; now if there is no such version. */
  long builtMillis(long version);

  @Override
  default boolean hasDeadlines() {
    return cursors().hasDeadlines();
  }

  @Override
  default Map<String, List<Span>> reusedOffsets() {
    var reused = new HashMap<String, List<Span>>();
    for (Cursors.Source source : cursors().sources()) {
      Optional.ofNullable(source.past())
          .map(SourcePast::reused)
          .filter(spans -> !spans.isEmpty())
          .ifPresent(spans -> reused.put(source.name(), spans));
    }
    return reused;
  }

  @Override
  default long nowMillis() {
    return builtMillis(0);
  }

  /** Whether this origin was started to take nothing before a restore has brought the sources. */
  boolean awaitsRestore();
}
