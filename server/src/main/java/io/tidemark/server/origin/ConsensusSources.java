package io.tidemark.server.origin;

import io.tidemark.core.Cursors;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.ledger.Source;
import io.tidemark.publish.build.SourceLedger;
import java.util.Map;
import java.util.stream.Collectors;

/** The ledger's sources, for publishing. */
record ConsensusSources(Consensus consensus, boolean awaitsSeed) implements SourceLedger {
  @Override
  public Cursors cursors() {
    return consensus.cursors(1);
  }

  @Override
  public Map<String, Long> offsets() {
    return consensus.sources().stream().collect(Collectors.toMap(Source::name, Source::offset));
  }
}
