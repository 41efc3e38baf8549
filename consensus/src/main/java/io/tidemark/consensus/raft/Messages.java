package io.tidemark.consensus.raft;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.Rope;
import org.jspecify.annotations.Nullable;

/** The messages' encoding. Kinds are numbered among the fields of the {@link Envelope}. */
final class Messages {
  private static final long NO_INDEX = -1;

  private Messages() {}

  static FieldWriter write(Message message, FieldWriter out) {
    return switch (message) {
      case Message.Pulse m ->
          out.message(
              3,
              to ->
                  to.fixed(1, m.life())
                      .uint(2, m.stamp())
                      .uint(3, m.unbroken())
                      .uint(4, m.echo())
                      .string(5, m.trouble())
                      .map(6, m.grades(), (grade, entry) -> entry.uint(2, grade))
                      .message(7, m.last()::write)
                      .bool(8, m.strain() != Strain.NONE)
                      .bool(9, m.strain() == Strain.SHEDDING));
      case Message.Heartbeat m ->
          out.message(
              4,
              to ->
                  to.uint(1, m.term())
                      .fixed(2, m.round())
                      .uint(3, m.commit(), NO_INDEX)
                      .uint(4, m.sent(), NO_INDEX)
                      .uint(5, m.flightBytes()));
      case Message.Append m ->
          out.message(
              5,
              to ->
                  to.uint(1, m.term())
                      .fixed(2, m.round())
                      .uint(3, m.attempt())
                      .uint(4, m.commit(), NO_INDEX)
                      .message(5, m.previous()::write)
                      .messages(6, m.entries(), LogEntry::write));
      case Message.Commit m ->
          out.message(6, to -> to.uint(1, m.term()).uint(2, m.commit(), NO_INDEX));
      case Message.Ack m ->
          out.message(
              7,
              to ->
                  to.uint(1, m.term())
                      .fixed(2, m.round())
                      .uint(3, m.matched(), NO_INDEX)
                      .uint(4, m.synced(), NO_INDEX));
      case Message.Reject m ->
          out.message(
              8, to -> to.uint(1, m.term()).uint(2, m.attempt()).message(3, m.hint()::write));
      case Message.Piece m ->
          out.message(
              9,
              to ->
                  to.uint(1, m.term())
                      .message(2, m.last()::write)
                      .message(3, m.header(), Snapshot.Header::write)
                      .uint(4, m.size())
                      .uint(5, m.offset())
                      .bytes(6, m.bytes().toBytes()));
      case Message.TakeOver m ->
          out.message(10, to -> to.uint(1, m.term()).message(2, m.last()::write));
      case Message.PreVote m ->
          out.message(
              11, to -> to.uint(1, m.nextTerm()).fixed(2, m.poll()).message(3, m.last()::write));
      case Message.PreVoteGranted m ->
          out.message(12, to -> to.fixed(1, m.poll()).message(2, m.committed()::write));
      case Message.AskVote m ->
          out.message(
              13, to -> to.uint(1, m.term()).fixed(2, m.round()).message(3, m.last()::write));
      case Message.Vote m ->
          out.message(
              14, to -> to.uint(1, m.term()).fixed(2, m.round()).message(3, m.committed()::write));
      case Message.Stale m ->
          out.message(15, to -> to.uint(1, m.term()).message(2, m.lastKept(), EntryId::write));
      case Message.Ask m ->
          out.message(
              16, to -> to.fixed(1, m.life()).fixed(2, m.nonce()).message(3, m.log()::write));
      case Message.Answer m ->
          out.message(
              17,
              to ->
                  to.fixed(1, m.nonce())
                      .uuid(2, m.logId())
                      .bool(3, m.founding())
                      .bool(4, m.started())
                      .uint(5, m.term())
                      .message(6, m.log()::write)
                      .constant(7, m.fit())
                      .message(8, m.members()::write)
                      .uint(9, m.membersVersion()));
      case Message.Fetch m ->
          out.message(18, to -> to.uint(1, m.term()).message(2, m.after()::write));
      case Message.Offer m ->
          out.message(
              19,
              to ->
                  to.uint(1, m.term())
                      .message(2, m.asked()::write)
                      .message(3, m.last()::write)
                      .message(4, m.previous()::write)
                      .messages(5, m.entries(), LogEntry::write));
      case Message.Introduction m ->
          out.message(
              20,
              to ->
                  to.uuid(1, m.logId())
                      .message(2, m.members()::write)
                      .bool(3, m.committed())
                      .message(4, m.history()::write));
    };
  }

  static @Nullable Message read(int kind, FieldReader in) {
    return switch (kind) {
      case 3 ->
          new Message.Pulse(
              in.fixed(1),
              in.uint(2),
              in.uint(3),
              in.uint(4),
              in.string(5),
              in.map(6, entry -> entry.upTo(2, PeerWatch.CHOKED)),
              in.message(7, EntryId::read),
              in.bool(9) ? Strain.SHEDDING : in.bool(8) ? Strain.BUSY : Strain.NONE);
      case 4 ->
          new Message.Heartbeat(
              in.uint(1), in.fixed(2), in.uint(3, NO_INDEX), in.uint(4, NO_INDEX), in.uint(5));
      case 5 ->
          new Message.Append(
              in.uint(1),
              in.fixed(2),
              in.uint(3),
              in.uint(4, NO_INDEX),
              in.message(5, EntryId::read),
              in.messages(6, LogEntry::read));
      case 6 -> new Message.Commit(in.uint(1), in.uint(2, NO_INDEX));
      case 7 ->
          new Message.Ack(in.uint(1), in.fixed(2), in.uint(3, NO_INDEX), in.uint(4, NO_INDEX));
      case 8 -> new Message.Reject(in.uint(1), in.uint(2), in.message(3, EntryId::read));
      case 9 ->
          new Message.Piece(
              in.uint(1),
              in.message(2, EntryId::read),
              in.optionalMessage(3, Snapshot.Header::read),
              in.upTo(4, Integer.MAX_VALUE),
              in.upTo(5, Integer.MAX_VALUE),
              Rope.of(in.bytes(6)));
      case 10 -> new Message.TakeOver(in.uint(1), in.message(2, EntryId::read));
      case 11 -> new Message.PreVote(in.uint(1), in.fixed(2), in.message(3, EntryId::read));
      case 12 -> new Message.PreVoteGranted(in.fixed(1), in.message(2, EntryId::read));
      case 13 -> new Message.AskVote(in.uint(1), in.fixed(2), in.message(3, EntryId::read));
      case 14 -> new Message.Vote(in.uint(1), in.fixed(2), in.message(3, EntryId::read));
      case 15 -> new Message.Stale(in.uint(1), in.optionalMessage(2, EntryId::read));
      case 16 -> new Message.Ask(in.fixed(1), in.fixed(2), in.message(3, Outline::read));
      case 17 ->
          new Message.Answer(
              in.fixed(1),
              in.optionalUuid(2),
              in.bool(3),
              in.bool(4),
              in.uint(5),
              in.message(6, Outline::read),
              in.constant(7, Outline.Fit.values()),
              in.message(8, Members::read),
              in.uint(9));
      case 18 -> new Message.Fetch(in.uint(1), in.message(2, EntryId::read));
      case 19 ->
          new Message.Offer(
              in.uint(1),
              in.message(2, EntryId::read),
              in.message(3, EntryId::read),
              in.message(4, EntryId::read),
              in.messages(5, LogEntry::read));
      case 20 ->
          new Message.Introduction(
              in.uuid(1),
              in.message(2, Members::read),
              in.bool(3),
              in.message(4, CommittedTail::read));
      default -> null;
    };
  }
}
