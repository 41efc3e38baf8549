package io.tidemark.server.origin;

import io.tidemark.core.EpochHistory;
import io.tidemark.core.source.Cursors;
import io.tidemark.origin.ledger.Gate;
import io.tidemark.origin.ledger.Source;
import io.tidemark.origin.member.Origin;
import io.tidemark.publish.build.SourceLedger;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The ledger's sources, for publishing. */
record ConsensusSources(Origin origin, boolean awaitsRestore, FeedProgress feeds)
    implements SourceLedger {
  @Override
  public Cursors cursors() {
    return origin.consensus().cursors(1);
  }

  @Override
  public Cursors cursorsAfter(Consumer<Gate> commit) {
    return origin.consensus().cursorsAfter(commit);
  }

  @Override
  public EpochHistory history() {
    return origin.consensus().history();
  }

  @Override
  public long builtMillis(long version) {
    return origin.builtMillis(version);
  }

  @Override
  public boolean isTimeHeld() {
    return origin.consensus().isTimeHeld();
  }

  @Override
  public Map<String, Long> offsets() {
    return origin.consensus().sources().stream()
        .collect(Collectors.toMap(Source::name, Source::offset));
  }

  @Override
  public Map<String, Long> behind(long position) {
    return feeds.behind(position);
  }

  @Override
  public Map<String, Long> caughtUp() {
    return feeds.caughtUp();
  }

  @Override
  public long followedFeedsPassed() {
    return origin.consensus().proofs().followedFeedsPassed();
  }
}
