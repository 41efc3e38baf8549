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
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.publish.build.BuildSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Keeps a continuous feed's backlog from bringing back a row that was erased while it waited. Such
 * a change may be older than the erasure, so its whole record is set aside if it has a source, and
 * a followed file's is refused. Safe on any thread.
 */
public final class BacklogScreen {
  static final String WHEN = "while this file had lines that were not saved";

  /** A feed that lags by less is taken to send each record as it is made. */
  private static final Duration BEHIND = Duration.ofSeconds(1);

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
   * order.
   */
  public <T> CompletableFuture<T> pass(
      Proposal proposal, Function<Proposal, CompletableFuture<T>> next) {
    if (!(proposal instanceof Proposal.Save save)) {
      return next.apply(proposal);
    }
    Feed feed = feedOf(save.claim()).orElse(null);
    if (feed == null) {
      return next.apply(save);
    }
    String sender =
        save.claim() instanceof IdempotencyKey.Offsets claim ? claim.source() : feed.name();
    boolean seemsBehind = Write.count(save.parts()) > 0 && isBehind(feed);
    Supplier<CompletableFuture<T>> handOn =
        () -> next.apply(seemsBehind ? filterCaughtUp(save, feed) : filter(save, feed, false));
    return seemsBehind || lastInLine.containsKey(sender) ? inTurn(sender, handOn) : handOn.get();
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

  private boolean isBehind(Feed feed) {
    return lagNanos.applyAsLong(feed) > BEHIND.toNanos();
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

  private Optional<Feed> feedOf(IdempotencyKey claim) {
    return switch (claim) {
      case IdempotencyKey.Offsets offsets ->
          feeds.get().stream().filter(feed -> feed.sources().contains(offsets.source())).findAny();
      case IdempotencyKey.Marked marked when marked.name().startsWith(Bookmark.OF_FILE) ->
          feeds.get().stream()
              .filter(feed -> feed.name().endsWith(Bookmark.feedEnding(marked.name())))
              .findAny();
      default -> Optional.empty();
    };
  }

  /** It may be this origin that is behind, and has yet to apply the feed's latest proofs. */
  private Proposal filterCaughtUp(Proposal.Save save, Feed earlier) {
    catchUp.run();
    Feed feed = feedOf(save.claim()).orElse(earlier);
    return filter(save, feed, isBehind(feed));
  }

  private Proposal filter(Proposal.Save save, Feed feed, boolean behind) {
    MissedErasures missed = missedBy(feed, passed.applyAsLong(feed));
    Proposal screened = save;
    if (behind && site.erasures().state().last() > missed.after) {
      ErasureList erased = missed.keys(feed.sources());
      screened =
          erased.size() == 0 ? save : withhold(save, erased, datesOf(feed), missed.namedBy(erased));
    }
    if (screened instanceof Proposal.Save && save.claim() instanceof IdempotencyKey.Marked) {
      save.parts().stream()
          .flatMap(part -> part.changes().stream())
          .filter(change -> change.op() == Change.Op.ERASE)
          .forEach(change -> missed.expectOwn(change.key()));
    }
    return screened;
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
            bringsData(change) ? erased.find(hasher.of(change.key())) : null;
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

  static boolean bringsData(Change change) {
    return switch (change.op()) {
      case DELETE, REMOVE_TAGS, ERASE -> false;
      default -> true;
    };
  }
}
