package io.tidemark.experiments.ratis.peers;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.experiments.ratis.raft.EntryId;
import io.tidemark.experiments.ratis.raft.Outline;

/** What one member asks of another. */
public sealed interface Request {
  /** Answered with an {@link Offer}. */
  record AskStanding() implements Request {}

  /** Asks the peer to elect nobody whose log ends below this entry. Answered with nothing. */
  record RaiseFloor(EntryId floor) implements Request {}

  /** Answered with the entries that this log lacks, or with none by a peer that is in Raft. */
  record AskTail(Outline log) implements Request {}

  /** Answered with the number that the peer's process drew when it started. */
  record AskProcess() implements Request {}

  /** Answered with the log id, if the peer's address for this member leads to this process. */
  record AskToJoin(String member, long process) implements Request {}

  /** Whether it only finds out who the peer is, and so may be asked from outside its cluster. */
  default boolean isForGuests() {
    return this instanceof AskStanding || this instanceof AskProcess || this instanceof AskToJoin;
  }

  default void encode(Encoder out) {
    switch (this) {
      case AskStanding _ -> out.u8(0);
      case RaiseFloor request -> request.floor.encode(out.u8(1));
      case AskTail request -> request.log.encode(out.u8(3));
      case AskProcess _ -> out.u8(10);
      case AskToJoin request -> out.u8(11).string(request.member).i64(request.process);
    }
  }

  static Request decode(Decoder in) {
    return switch (in.u8()) {
      case 0 -> new AskStanding();
      case 1 -> new RaiseFloor(EntryId.decode(in));
      case 3 -> new AskTail(Outline.decode(in));
      case 10 -> new AskProcess();
      case 11 -> new AskToJoin(in.string(), in.i64());
      default -> throw new MalformedException("unknown kind of request");
    };
  }
}
