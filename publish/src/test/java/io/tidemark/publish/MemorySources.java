package io.tidemark.publish;

import io.tidemark.core.EpochHistory;
import io.tidemark.core.source.Cursors;
import io.tidemark.origin.ledger.Gate;
import io.tidemark.publish.build.SourceLedger;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The sources of a {@link MemoryLog}. */
record MemorySources(
    Map<String, Long> standing,
    BooleanSupplier expiring,
    LongSupplier clockMillis,
    List<Cursors.Source> started)
    implements SourceLedger {
  @Override
  public Cursors cursors() {
    return Cursors.none(0).withSources(started).withDeadlines(expiring.getAsBoolean());
  }

  @Override
  public Cursors cursorsAfter(Consumer<Gate> commit) {
    return cursors();
  }

  @Override
  public EpochHistory history() {
    return EpochHistory.NONE;
  }

  @Override
  public long builtMillis(long version) {
    return clockMillis.getAsLong();
  }

  @Override
  public Map<String, Long> offsets() {
    return Map.copyOf(standing);
  }

  @Override
  public boolean awaitsRestore() {
    return false;
  }
}
