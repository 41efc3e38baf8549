package io.tidemark.server.origin;

import io.tidemark.api.erasure.Screen;
import io.tidemark.api.write.Copy;
import io.tidemark.core.Tick;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.ledger.Feeds.Feed;
import io.tidemark.origin.ledger.Moment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Which erasures the continuous feeds have passed. A feed has passed one once it has saved all that
 * it had when that was saved.
 */
record FeedProgress(Consensus consensus, ControlState state) {
  /** A position up to which the feed has passed them all. */
  long passed(Feed feed) {
    return feed.provedPosition(Objects.requireNonNull(state.applied().catalog()).logId())
        .orElseGet(() -> passedByAge(feed));
  }

  /** A proof that release 0.4.0 took has no position. */
  private long passedByAge(Feed feed) {
    long nowMillis = consensus.wallMillis();
    long lagNanos = consensus.proofs().lagNanos(feed);
    return lagNanos == Tick.UNPROVED
        ? 0
        : state.control().erasures().savedBefore(nowMillis - Math.ceilDiv(lagNanos, 1_000_000));
  }

  /** The sources whose feeds have not passed a position, and how far each has come. */
  Map<String, Long> behind(long position) {
    Map<String, Long> passed = passedBySource();
    passed.values().removeIf(each -> each >= position);
    return passed;
  }

  /** The offsets of the sources whose feeds have proved, here or on the followed cluster. */
  Map<String, Long> caughtUp() {
    var sources = new HashSet<String>();
    if (consensus.proofs().followedFeedsPassed() > 0) {
      sources.addAll(passedBySource().keySet());
    }
    consensus.proofs().feeds().stream()
        .filter(feed -> !feed.proved().equals(Moment.NONE))
        .forEach(feed -> sources.addAll(senders(feed)));
    return consensus.proofs().offsets(sources);
  }

  /** A followed file's feed names itself as its source, but only with its first proof. */
  private static Set<String> senders(Feed feed) {
    return feed.sources().isEmpty() && Screen.isFile(feed.name())
        ? Set.of(feed.name())
        : feed.sources();
  }

  private Map<String, Long> passedBySource() {
    var passed = new HashMap<String, Long>();
    long followed = consensus.proofs().followedFeedsPassed();
    consensus.proofs().standings().stream()
        .filter(there -> !there.feed().isEmpty() && !there.standsForFeed())
        .forEach(there -> passed.put(there.source(), followed));
    for (Feed feed : consensus.proofs().feeds()) {
      long own = feed.proved().equals(Moment.NONE) ? followed : passed(feed);
      senders(feed).forEach(source -> passed.put(source, own));
    }
    passed.remove(Copy.SOURCE);
    return passed;
  }
}
