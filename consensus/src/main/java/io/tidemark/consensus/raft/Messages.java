package io.tidemark.consensus.raft;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.Rope;

/** The messages' encoding. An index may be -1, so one more is written. */
final class Messages {
  private Messages() {}

  static void encode(Message message, Encoder out) {
    switch (message) {
      case Message.Ask m -> out.u8(0).i64(m.life()).i64(m.nonce());
      case Message.Answer m ->
          m.last()
              .encode(
                  out.u8(1)
                      .i64(m.nonce())
                      .optional(m.logId(), (id, to) -> to.uuid(id))
                      .bool(m.founding())
                      .bool(m.started())
                      .varint(m.term()));
      case Message.Pulse m -> {
        out.u8(2).i64(m.life()).varint(m.stamp()).varint(m.unbroken()).varint(m.echo());
        m.last().encode(out.string(m.trouble()).bytes(m.grades()));
      }
      case Message.Fetch m -> m.after().encode(out.u8(15).varint(m.term()));
      case Message.Offer m -> {
        m.asked().encode(out.u8(16).varint(m.term()));
        m.last().encode(out);
        m.previous().encode(out);
        out.list(m.entries(), LogEntry::encode);
      }
      case Message.PreVote m -> m.last().encode(out.u8(3).varint(m.nextTerm()).i64(m.poll()));
      case Message.PreVoteGranted m -> out.u8(4).i64(m.poll());
      case Message.AskVote m -> m.last().encode(out.u8(5).varint(m.term()).i64(m.round()));
      case Message.Vote m -> out.u8(6).varint(m.term()).i64(m.round());
      case Message.Stale m -> out.u8(7).varint(m.term());
      case Message.Heartbeat m ->
          out.u8(8)
              .varint(m.term())
              .i64(m.round())
              .varint(m.commit() + 1)
              .varint(m.sent() + 1)
              .varint(m.flightBytes());
      case Message.Append m -> {
        m.previous()
            .encode(
                out.u8(9)
                    .varint(m.term())
                    .i64(m.round())
                    .varint(m.attempt())
                    .varint(m.commit() + 1));
        out.list(m.entries(), LogEntry::encode);
      }
      case Message.Piece m -> {
        m.last().encode(out.u8(10).varint(m.term()));
        out.varint(m.size()).varint(m.offset()).bytes(m.bytes().toBytes());
      }
      case Message.Commit m -> out.u8(11).varint(m.term()).varint(m.commit() + 1);
      case Message.TakeOver m -> m.last().encode(out.u8(12).varint(m.term()));
      case Message.Ack m ->
          out.u8(13).varint(m.term()).i64(m.round()).varint(m.matched() + 1).varint(m.synced() + 1);
      case Message.Reject m -> m.hint().encode(out.u8(14).varint(m.term()).varint(m.attempt()));
    }
  }

  static Message decode(Decoder in) {
    return switch (in.u8()) {
      case 0 -> new Message.Ask(in.i64(), in.i64());
      case 1 ->
          new Message.Answer(
              in.i64(),
              in.optional(Decoder::uuid),
              in.bool(),
              in.bool(),
              in.varint(),
              EntryId.decode(in));
      case 2 ->
          new Message.Pulse(
              in.i64(),
              in.varint(),
              in.varint(),
              in.varint(),
              in.string(),
              in.bytes(),
              EntryId.decode(in));
      case 3 -> new Message.PreVote(in.varint(), in.i64(), EntryId.decode(in));
      case 4 -> new Message.PreVoteGranted(in.i64());
      case 5 -> new Message.AskVote(in.varint(), in.i64(), EntryId.decode(in));
      case 6 -> new Message.Vote(in.varint(), in.i64());
      case 7 -> new Message.Stale(in.varint());
      case 8 ->
          new Message.Heartbeat(
              in.varint(), in.i64(), in.varint() - 1, in.varint() - 1, in.varint());
      case 9 ->
          new Message.Append(
              in.varint(),
              in.i64(),
              in.varint(),
              in.varint() - 1,
              EntryId.decode(in),
              in.list(LogEntry::decode));
      case 10 ->
          new Message.Piece(
              in.varint(),
              EntryId.decode(in),
              in.upTo(Integer.MAX_VALUE),
              in.upTo(Integer.MAX_VALUE),
              Rope.of(in.bytes()));
      case 11 -> new Message.Commit(in.varint(), in.varint() - 1);
      case 12 -> new Message.TakeOver(in.varint(), EntryId.decode(in));
      case 13 -> new Message.Ack(in.varint(), in.i64(), in.varint() - 1, in.varint() - 1);
      case 14 -> new Message.Reject(in.varint(), in.varint(), EntryId.decode(in));
      case 15 -> new Message.Fetch(in.varint(), EntryId.decode(in));
      case 16 ->
          new Message.Offer(
              in.varint(),
              EntryId.decode(in),
              EntryId.decode(in),
              EntryId.decode(in),
              in.list(LogEntry::decode));
      default -> throw new MalformedException("unknown Raft message");
    };
  }
}
