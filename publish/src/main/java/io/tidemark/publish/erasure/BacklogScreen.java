package io.tidemark.publish.erasure;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.KeyHash;
import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.Erased;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.source.Unusable;
import io.tidemark.origin.ledger.Feeds.Feed;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Moment;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.ledger.RecentErasures;
import io.tidemark.publish.build.BuildSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a continuous feed's backlog from bringing back a row that was erased while it waited. Such
 * a change may be older than the erasure, so its whole record is set aside if it has a source, and
 * a followed file's is refused. Safe on any thread.
 */
public final class BacklogScreen {
  static final String WHEN = "while this file had lines that were not saved";

  /** A feed that lags by less is taken to send each record as it is made. */
  private static final Duration BEHIND = Duration.ofSeconds(1);

  /** After this many screenings of one write, its sender is told to send it again. */
  private static final int ROUNDS = 4;

  private final BuildSite site;
  private final Withholder restore;
  private final Runnable catchUp;
  private final Supplier<List<Feed>> feeds;
  private final ToLongFunction<Feed> lagNanos;
  private final ToLongFunction<Feed> passed;
  private final Map<String, MissedErasures> byFeed = new ConcurrentHashMap<>();
  private final Map<String, ErasureDates> dates = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Void>> lastInLine = new ConcurrentHashMap<>();

  /** {@code catchUp} blocks until this origin has applied all that was acknowledged. */
  public BacklogScreen(
      BuildSite site,
      Supplier<List<Feed>> feeds,
      ToLongFunction<Feed> lagNanos,
      ToLongFunction<Feed> passed,
      Withholder restore,
      Runnable catchUp) {
    this.catchUp = catchUp;
    this.restore = restore;
    this.site = site;
    this.feeds = feeds;
    this.passed = passed;
    this.lagNanos = lagNanos;
  }

  /**
   * Hands on the proposal as it may be saved. It never blocks, as the caller may be a connection's
   * loop: the writes of a feed that is behind are screened on other threads, each sender's in
   * order. A write goes round again if an erasure of one of its keys is saved ahead of it.
   */
  public CompletableFuture<Outcome> pass(
      Proposal proposal, Function<Proposal, CompletableFuture<Outcome>> next) {
    if (!(proposal instanceof Proposal.Save save)) {
      return next.apply(proposal);
    }
    return switch (save.claim()) {
      case IdempotencyKey.Offsets claim -> new Passage(save, claim.source(), next).round(1);
      case IdempotencyKey.Marked claim when claim.name().startsWith(Bookmark.OF_FILE) ->
          new Passage(save, claim.name(), next).round(1);
      // The next screen compares a replay with the erasures.
      case IdempotencyKey.Resolve _ ->
          next.apply(save.screenedThrough(site.erasures().state().last()));
      default -> next.apply(save);
    };
  }

  /** One write that may be a feed's, on its way to the ledger. */
  private final class Passage {
    private final Proposal.Save save;
    private final String sender;
    private final Function<Proposal, CompletableFuture<Outcome>> next;

    Passage(
        Proposal.Save save, String sender, Function<Proposal, CompletableFuture<Outcome>> next) {
      this.save = save;
      this.sender = sender;
      this.next = next;
    }

    CompletableFuture<Outcome> round(int number) {
      Look look = look(save.claim());
      boolean doubtful =
          number > 1 || (look.behind && (Write.count(save.parts()) > 0 || save.mayQuote()));
      Supplier<CompletableFuture<Outcome>> handOn =
          () -> handOn(doubtful ? lookCaughtUp() : look.notBehind(), number == ROUNDS);
      return (doubtful || lastInLine.containsKey(sender) ? inTurn(sender, handOn) : handOn.get())
          .thenCompose(outcome ->
              outcome.equals(RecentErasures.OVERTOOK) && number < ROUNDS
                  ? round(number + 1)
                  : CompletableFuture.completedFuture(outcome));
    }

    /** It may be this origin that is behind, and has yet to apply the feed's latest proofs. */
    private Look lookCaughtUp() {
      catchUp.run();
      return look(save.claim());
    }

    /** In its last round, a write must not wait for a stream of other keys' erasures to end. */
    private CompletableFuture<Outcome> handOn(Look look, boolean last) {
      Feed feed = look.feed;
      if (feed == null) {
        // The ledger may know of a feed that this origin has yet to.
        return next.apply(save.screenedThrough(0));
      }
      MissedErasures missed = missedBy(feed, passed.applyAsLong(feed));
      Proposal.Save marked = last && !look.behind ? save : save.screenedThrough(look.lastErasure);
      Proposal screened = marked;
      if (look.behind && look.lastErasure > missed.after) {
        ErasureList erased = missed.keys(feed.sources());
        if (erased.size() > 0 || last) {
          screened =
              withhold(marked, erased, datesOf(feed), last ? _ -> true : missed.namedBy(erased));
        }
      }
      if (!(screened instanceof Proposal.Save && save.claim() instanceof IdempotencyKey.Marked)) {
        return next.apply(screened);
      }
      erasedKeys().forEach(missed::expectOwn);
      return next.apply(screened)
          .thenApply(outcome -> {
            if (outcome instanceof Outcome.Refused refused
                && refused.reason() != Outcome.Reason.UNKNOWN_OUTCOME) {
              erasedKeys().forEach(missed::withdrawOwn);
            }
            return outcome;
          });
    }

    private Stream<byte[]> erasedKeys() {
      return save.parts().stream()
          .flatMap(part -> part.changes().stream())
          .filter(change -> change.op() == Change.Op.ERASE)
          .map(Change::key);
    }
  }

  /** How a write's feed stood, at some time after an erasure. */
  private record Look(long lastErasure, @Nullable Feed feed, boolean behind) {
    Look notBehind() {
      return new Look(lastErasure, feed, false);
    }
  }

  private Look look(IdempotencyKey claim) {
    long last = site.erasures().state().last();
    Feed feed = feeds.get().stream().filter(each -> each.sends(claim)).findAny().orElse(null);
    return new Look(last, feed, feed != null && lagNanos.applyAsLong(feed) > BEHIND.toNanos());
  }

  /** Takes where a feed's sources ended after this moment, which it has yet to save. */
  public void noteEnds(Feed feed, Moment moment, Map<String, Long> ends) {
    long saved = passed.applyAsLong(feed);
    long lastErasure = site.erasures().state().last();
    if (lastErasure > saved) {
      moment
          .position(site.catalog().logId())
          .ifPresent(position -> datesOf(feed).note(position, ends, saved, lastErasure));
    }
  }

  private ErasureDates datesOf(Feed feed) {
    return dates.computeIfAbsent(feed.name(), _ -> new ErasureDates());
  }

  private <T> CompletableFuture<T> inTurn(String sender, Supplier<CompletableFuture<T>> handOn) {
    var turn = new CompletableFuture<Void>();
    return Objects.requireNonNullElse(
            lastInLine.put(sender, turn), CompletableFuture.<Void>completedFuture(null))
        .thenComposeAsync(
            _ -> {
              try {
                return handOn.get();
              } finally {
                lastInLine.remove(sender, turn);
                turn.complete(null);
              }
            },
            Thread::startVirtualThread);
  }

  private MissedErasures missedBy(Feed feed, long proved) {
    MissedErasures old = byFeed.get(feed.name());
    if (old != null && old.after == proved && !old.isOvertaken()) {
      return old;
    } else if (old == null) {
      List<String> names = feeds.get().stream().map(Feed::name).toList();
      byFeed.keySet().retainAll(names);
      dates.keySet().retainAll(names);
    }
    var missed = new MissedErasures(site, restore, proved);
    byFeed.put(feed.name(), missed);
    return missed;
  }

  private static Proposal withhold(
      Proposal.Save save, ErasureList erased, ErasureDates dates, Predicate<Unusable> redacts) {
    KeyHash.Hasher hasher = erased.hasher();
    var parts = new ArrayList<Write>();
    var doubtful = new TreeSet<Long>();
    for (Write write : save.parts()) {
      var changes = new ArrayList<>(write.changes());
      for (int i = 0; i < changes.size(); i++) {
        Change change = changes.get(i);
        ErasureList.Entry erasure =
            change.op().bringsData() ? erased.find(hasher.of(change.key())) : null;
        if (erasure == null) {
          continue;
        } else if (save.claim() instanceof IdempotencyKey.Offsets claim) {
          long offset = write.offsets().isEmpty() ? claim.through() : write.offsets().get(i);
          if (dates.isNewer(claim.source(), offset, erasure.position())) {
            continue;
          }
          doubtful.add(offset);
        } else if (save.erased() == Erased.SAVE) {
          return save;
        } else if (save.erased() == Erased.ASK) {
          return Withholding.refused(save, i, WHEN);
        }
        changes.set(i, Withholding.nothing(change));
      }
      var screened = write.withChanges(changes);
      parts.add(Withholding.without(screened, write, doubtful));
    }
    IdempotencyKey claim =
        save.claim() instanceof IdempotencyKey.Offsets offsets
            ? Withholding.settingAside(offsets, doubtful, redacts)
            : save.claim();
    return save.withClaim(claim).withParts(parts);
  }
}
