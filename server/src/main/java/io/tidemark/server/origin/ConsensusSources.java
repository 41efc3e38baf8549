package io.tidemark.server.origin;

import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.consensus.DeclinedException;
import io.tidemark.origin.ledger.Claim;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.ledger.Source;
import io.tidemark.origin.ledger.Timeline;
import io.tidemark.publish.build.SourceLedger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The ledger's sources, for publishing. */
record ConsensusSources(Consensus consensus, boolean awaitsSeed) implements SourceLedger {
  @Override
  public Map<String, Long> offsets() {
    return consensus.sources().stream().collect(Collectors.toMap(Source::name, Source::offset));
  }

}
