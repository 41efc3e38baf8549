package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Time.MS;

import io.tidemark.consensus.raft.Message.Fetch;
import io.tidemark.consensus.raft.Message.Offer;
import java.util.List;

/**
 * Copies entries from a peer whose log is the longest but whose disk does not let it stand. Without
 * that, members whose floor it alone reaches could elect nobody.
 *
 * <p>Entries are taken only from a log that ends later than this one. That is a late append from
 * the leader that made its last entry, and nothing is acknowledged, so it commits nothing.
 */
final class LogSalvage {
  private static final long ASK_AGAIN = 500 * MS;

  private final Self self;
  private final RaftLog log;
  private long askedAt = Time.LONG_AGO;

  /** How far this log is believed to agree with the source's. */
  private EntryId cursor = EntryId.NONE;

  LogSalvage(Self self) {
    this.self = self;
    this.log = self.log;
  }

  void tick(String source) {
    if (self.time.since(askedAt) > ASK_AGAIN) {
      ask(source, log.last());
    }
  }

  private void ask(String source, EntryId after) {
    askedAt = self.time.now();
    cursor = after;
    self.send(source, new Fetch(self.term(), after));
  }

  /** A snapshot is never copied this way: the changes that it covers would be on one disk alone. */
  void onFetch(String from, Fetch fetch) {
    long index = log.lastNotAfter(fetch.after());
    if (index >= log.base().index()) {
      List<LogEntry> entries = log.after(index, self.sizes.messageBytes());
      self.send(from, new Offer(self.term(), fetch.after(), log.last(), log.id(index), entries));
    }
  }

  /** The source may be of another history. */
  private boolean contradictsCommits(Offer offer) {
    long index = offer.previous().index();
    for (LogEntry entry : offer.entries()) {
      if (!log.holds(entry.idAt(++index))) {
        return index <= self.storage.committed().index();
      }
    }
    return false;
  }

  /** Says whether the log may have changed. */
  boolean onOffer(String from, Offer offer) {
    if (!offer.asked().equals(cursor)
        || contradictsCommits(offer)
        || !log.last().isBelow(offer.last())) {
      return false;
    }
    if (!log.has(offer.previous())) {
      long index = log.lastNotAfter(offer.previous());
      if (index >= log.base().index()) {
        ask(from, log.id(index));
      }
      return false;
    }
    self.note(Event.COPIED_ENTRIES_FROM_A_PEER);
    ask(from, log.id(self.take(offer.previous(), offer.entries())));
    return true;
  }
}
