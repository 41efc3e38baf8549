package io.tidemark.consensus.raft;

import io.tidemark.core.codec.Rope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;

/** Member a of three, just started, with a test playing b, c and its disk. */
final class Solo implements Output {
  static final String B = "b";
  static final String C = "c";
  private static final UUID LOG_ID = new UUID(0, 7);

  final Raft raft;
  private final List<Message> sent = new ArrayList<>();

  /** Its log has entries of these terms, and it is in the last of them. */
  Solo(long... terms) {
    this(Outline.EMPTY, Outline.EMPTY, terms);
  }

  /** The same, once b and c have answered with these logs. */
  Solo(Outline ofB, Outline ofC, long... terms) {
    long term = Arrays.stream(terms).max().orElse(0);
    var stored =
        new Stored(new Ballot(LOG_ID, term, null), Snapshot.NONE, EntryId.NONE, entries(terms));
    var settings = new Settings("a", List.of("a", "b", "c"), Set.of(), Settings.SNAPSHOT_BYTES);
    raft = new Raft(settings, stored, 0, new SplittableRandom(1), this);
    raft.tick(0);
    long nonce = said(Message.Ask.class).getFirst().nonce();
    hear(
        B,
        new Message.Answer(
            nonce, LOG_ID, true, true, term, ofB, Outline.Fit.HOLDS, settings.founders(), 0));
    hear(
            C,
            new Message.Answer(
                nonce, LOG_ID, true, true, term, ofC, Outline.Fit.HOLDS, settings.founders(), 0))
        .sync();
  }

  static List<LogEntry> entries(long... terms) {
    return Arrays.stream(terms).mapToObj(term -> new LogEntry(term, new byte[] {1})).toList();
  }

  static EntryId id(long term, long index) {
    return new EntryId(term, index);
  }

  static Message.Append append(long term, long commit, EntryId previous, long... terms) {
    return new Message.Append(term, 1, 0, commit, previous, entries(terms));
  }

  static Message.Vote vote(long term, long round) {
    return new Message.Vote(term, round, EntryId.NONE);
  }

  static Message.Piece piece(long term, EntryId last, int size, int offset, Rope bytes) {
    Snapshot.Header header = offset == 0 ? new Snapshot(last, bytes).header() : null;
    return new Message.Piece(term, last, header, size, offset, bytes);
  }

  Solo hear(String from, Message message) {
    raft.receive(0, from, new Envelope(7, 0, 0, message));
    raft.flush();
    return this;
  }

  /** Finishes every write that is due. */
  Solo sync() {
    for (DiskWrite write; (write = raft.nextWrite()) != null; ) {
      finish(write);
    }
    return this;
  }

  void finish(DiskWrite write) {
    raft.onSynced(0, write);
    raft.flush();
  }

  /** What it has sent of this kind, since it was last asked for any. */
  <T extends Message> List<T> said(Class<T> kind) {
    List<T> found = sent.stream().filter(kind::isInstance).map(kind::cast).toList();
    sent.clear();
    return found;
  }

  long[] terms() {
    RaftLog log = raft.self().log;
    return LongStream.rangeClosed(log.base().index() + 1, log.lastIndex())
        .map(index -> log.id(index).term())
        .toArray();
  }

  long commit() {
    return raft.self().commit();
  }

  @Override
  public void send(String to, Envelope envelope) {
    sent.add(envelope.message());
  }

  @Override
  public void note(Event event) {}
}
