package io.tidemark.origin.ledger;

import io.tidemark.api.write.Receipt;
import io.tidemark.core.Node;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.source.PositionalCursors;

/** Reads a {@link Proposal} as releases up to 0.3.0 stored it. */
final class PositionalProposal {
  private PositionalProposal() {}

  static Proposal decode(Decoder in) {
    int kind = in.u8();
    return switch (kind) {
      case 0, 91 ->
          new Proposal.Save(
              PositionalIdempotencyKey.decode(in),
              in.list(Write::decode),
              in.bool(),
              in.list(Receipt.Fault::decode),
              kind == 91);
      case 1 ->
          new Proposal.Decline(
              PositionalIdempotencyKey.decode(in), Outcome.Refused.decodeWithoutFaults(in));
      case 90 ->
          new Proposal.Decline(
              PositionalIdempotencyKey.decode(in), Outcome.Refused.decodeFields(in));
      case 2 -> new Proposal.OpenWriter(0);
      case 52 -> new Proposal.OpenWriter(in.i64());
      case 3 ->
          new Proposal.Beat(
              Node.decode(in), in.i64(), in.i64(), in.bool(), in.list(StateDigest::decode));
      case 4 -> new Proposal.Command(in.bytes());
      case 60 -> new Proposal.Ticketed(in.string(), decode(in));
      case 5 -> new Proposal.Retire(in.string());
      case 70 -> new Proposal.Redact(in.list(Decoder::varint));
      case 71 -> new Proposal.OnlyErasures(in.varint(), in.varint());
      case 30 -> new Proposal.StartRestore(in.string(), in.uuid(), PositionalCursors.decode(in));
      case 32 ->
          new Proposal.StartRestore(
              in.string(), in.uuid(), PositionalCursors.decode(in), in.varint());
      case 31 -> new Proposal.FinishRestore(in.string());
      case 20 -> new Proposal.Proof(in.string(), in.list(Decoder::string), Moment.decode(in));
      case 21 -> new Proposal.Level(in.varint(), Moment.decode(in));
      default -> throw new MalformedException("unknown kind of proposal");
    };
  }
}
