package io.tidemark.origin.consensus;

import io.tidemark.core.io.Clock;
import io.tidemark.core.source.TakeoverStatus;
import io.tidemark.origin.ledger.Feeds.Feed;
import io.tidemark.origin.ledger.Moment;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * One member's part in continuous feeds' proofs. It checks a feed's ends against what it has
 * applied, so the Raft entry of a proof holds no offsets, however many sources the feed has. Safe
 * on any thread.
 */
public final class Proofs {
  /** Long enough for the records that were in flight when the ends were read. */
  private static final Duration WAIT_FOR_SAVES = Duration.ofMillis(40);

  private final Applier applier;
  private final MemberClocks clocks;
  private final Clock clock;
  private final long clockId;
  private final Function<Proposal, CompletableFuture<Outcome>> submit;

  Proofs(
      Applier applier,
      MemberClocks clocks,
      Clock clock,
      long clockId,
      Function<Proposal, CompletableFuture<Outcome>> submit) {
    this.applier = applier;
    this.clocks = clocks;
    this.clock = clock;
    this.clockId = clockId;
    this.submit = submit;
  }

  /** Needs no majority: a member that is behind only gives a looser bound. */
  public Moment now() {
    UUID logId = applier.logId();
    return logId == null ? clocks.now() : clocks.now().withPosition(logId, applier.head());
  }

  public List<Feed> feeds() {
    return applier.feeds();
  }

  public Optional<Feed> feed(String name) {
    return feeds().stream().filter(feed -> feed.name().equals(name)).findAny();
  }

  /** See {@link io.tidemark.origin.ledger.Ledger#hasTimestampNumbers}. */
  public boolean hasTimestampNumbers(String tag) {
    return applier.hasTimestampNumbers(tag);
  }

  /** See {@link io.tidemark.origin.ledger.Ledger#formerFeedOf}. */
  public String formerFeedOf(String source) {
    return applier.formerFeedOf(source);
  }

  /** See {@link io.tidemark.origin.ledger.Ledger#sourcesOfFeed}. */
  public Set<String> sourcesOfFeed(String name) {
    return applier.sourcesOfFeed(name);
  }

  /** See {@link io.tidemark.origin.ledger.Ledger#lastRetirement}. */
  public long lastRetirement(List<String> names) {
    return applier.lastRetirement(names);
  }

  /** As {@link Feed#lagNanos}, now. */
  public long lagNanos(Feed feed) {
    return feed.lagNanos(clockId, clock.nanos());
  }

  /** The most that any feed lags now; zero if there is none. */
  public long lagNanos() {
    return feeds().stream().mapToLong(this::lagNanos).max().orElse(0);
  }

  /**
   * The most that the copy of a followed cluster's log lags now, whatever that cluster's feeds do.
   * Zero if none is followed, and otherwise as {@link Feed#lagNanos}.
   */
  public long copyLagNanos() {
    return applier.copyLagNanos(clock.nanos());
  }

  /** What a takeover would now bring of the followed cluster's sources. */
  public List<TakeoverStatus> standings() {
    return applier.standings();
  }

  /** See {@link io.tidemark.origin.ledger.Ledger#followedFeedsPassed}. */
  public long followedFeedsPassed() {
    return applier.followedFeedsPassed();
  }

  /** Where these sources stand; -1 for one that has never written. */
  public Map<String, Long> offsets(Collection<String> sources) {
    var offsets = new TreeMap<String, Long>();
    sources.forEach(source -> offsets.put(source, applier.offset(source)));
    return offsets;
  }

  /** Whether every source is saved through its end, or comes to be in a moment. Blocks. */
  public boolean saved(Map<String, Long> ends) throws InterruptedException, ExecutionException {
    long deadline = clock.nanos() + WAIT_FOR_SAVES.toNanos();
    try {
      for (var end : ends.entrySet()) {
        long index = applier.appliedIndex();
        while (applier.offset(end.getKey()) < end.getValue()) {
          applier.applied(++index).get(deadline - clock.nanos(), TimeUnit.NANOSECONDS);
        }
      }
      return true;
    } catch (TimeoutException e) {
      return false;
    }
  }

  /** Records that the log holds all that the feed's sources had at the moment. */
  public CompletableFuture<Outcome> record(String feed, List<String> newSources, Moment moment) {
    Moment extended = clocks.extended(moment);
    UUID logId = applier.logId();
    if (logId != null && moment.position(logId).isPresent()) {
      extended = extended.withPosition(logId, moment.position(logId).getAsLong());
    }
    return submit.apply(new Proposal.Proof(feed, newSources, extended));
  }

  /** No write that is saved from now on is dated before this; 0 if that is not known. */
  public long datingMillis() {
    return applier.datingMillis();
  }

  /** See {@link Proposal.Level}. */
  public CompletableFuture<Outcome> level(long through, Moment moment, long unixMillis) {
    return submit.apply(new Proposal.Level(through, clocks.extended(moment), unixMillis));
  }

  /**
   * Restates each proof for the members that have started since. Without this, restarting one
   * origin while a feed is down would turn a known lag into an unknown one.
   */
  void restate() {
    for (Feed feed : feeds()) {
      if (!clocks.extended(feed.proved()).equals(feed.proved())) {
        record(feed.name(), List.of(), feed.proved());
      }
    }
  }
}
