package io.tidemark.origin.ledger;

import static io.tidemark.origin.ledger.FeatureLevel.SENDER_HISTORY;

import io.tidemark.core.source.Cursors;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The parts of the ledger that keep a cursor for someone, seen together.
 *
 * @param liveBuild cursors go with its table, which has what a later one was forced to go without
 */
record Senders(
    Sources sources,
    Feeds feeds,
    Writers writers,
    Bookmarks bookmarks,
    Handover handover,
    LongSupplier liveBuild) {
  /** With one fingerprint they are brief, as subscribers get them: what is set aside is counted. */
  Cursors cursors(long head, int fingerprints) {
    List<Cursors.Source> all =
        sources.list().stream().map(source -> source(source.name(), fingerprints > 1)).toList();
    Cursors cursors =
        new Cursors(head, all, writers.cursors(fingerprints), bookmarks.cursors())
            .withSourceless(sources.anySourceless(liveBuild.getAsLong()))
            .withDeadlines(sources.hasDeadlines());
    return !sources.level().has(SENDER_HISTORY)
        ? cursors
        : cursors.withFeeds(feeds.cursors(), handover.cursors(sources));
  }

  Cursors.Source source(String name) {
    return source(name, false);
  }

  private Cursors.Source source(String name, boolean whole) {
    String feed = feeds.feedOf(name);
    boolean left = feed.isEmpty() && sources.isRetired(name);
    return sources.cursor(name, left ? feeds.formerFeedOf(name) : feed, whole, liveBuild);
  }

  /** Refuses the senders that a restore or a standby brings, if the new ones do not fit. */
  @Nullable Outcome requireRoom(
      LedgerRoom room, List<Cursors.Source> theirSources, List<Cursors.Writer> theirWriters) {
    if (!room.overfull()) {
      return null;
    }
    long newSources = theirSources.stream().filter(each -> !sources.has(each.name())).count();
    if (newSources > 0 && sources.count() + newSources > LedgerRoom.OWN.sources()) {
      return noRoom(Outcome.Reason.TOO_MANY_SOURCES);
    }
    long newWriters = theirWriters.stream().filter(each -> !writers.hasNamed(each.name())).count();
    return newWriters > 0 && writers.namedCount() + newWriters > LedgerRoom.OWN.namedWriters()
        ? noRoom(Outcome.Reason.TOO_MANY_WRITERS)
        : null;
  }

  private static Outcome noRoom(Outcome.Reason reason) {
    return new Outcome.Refused(
        reason,
        "this cluster's tables together have %d sources or named writers; drop a table, or bring this one to another cluster"
            .formatted(LedgerRoom.ALL_COPIED));
  }

  void seed(Cursors cursors, long version, long nowMillis, boolean strict) {
    sources.seed(cursors, nowMillis);
    cursors.feeds().forEach(feeds::seed);
    cursors.sources().forEach(feeds::seed);
    handover.seed(cursors.standings(), version, sources);
    cursors.bookmarks().forEach(bookmark -> bookmarks.seed(bookmark, strict));
    cursors.writers().forEach(writer -> writers.seed(writer, nowMillis));
  }
}
