package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Node;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.ledger.Premises;

/** Reads a {@link Command} as releases up to 0.3.0 stored it, after the byte of its format. */
final class PositionalCommand {
  private PositionalCommand() {}

  static Command decode(Decoder in) {

    return switch (in.u8()) {
      case 0 -> new Command.Barrier();
      case 1 ->
          new Command.Enrol(
              in.list(Node::decode), in.list(Decoder::string), in.list(Decoder::string));
      case 2 ->
          new Command.TakeHold(
              in.string(),
              in.constant(Hold.Kind.values()),
              in.i64(),
              in.i64(),
              in.list(ChunkId::decode),
              in.varint());
      case 3 -> new Command.Release(in.string());
      case 4 -> new Command.Commit(NewVersion.decode(in));
      case 41 -> new Command.Commit(NewVersion.decode(in), Premises.decode(in));
      case 42 -> new Command.Trial(Terms.decode(in), Premises.decode(in));
      case 5 -> new Command.AddSnapshot(in.varint(), Transfer.decode(in));
      case 70 -> new Command.ReplaceSnapshot(in.varint(), Transfer.decode(in));
      case 71 -> new Command.DropDelta(ChunkId.decode(in));
      case 6 -> new Command.Draft(in.varint(), in.list(Decoder::string));
      case 7 -> new Command.Advance(in.varint(), in.upTo(Wave.LAST_STEP));
      case 8 -> new Command.Halt(in.varint(), in.string(), false);
      case 28 -> new Command.Halt(in.varint(), in.string(), true);
      case 9 -> new Command.Steer(in.varint(), in.bool());
      case 29 -> new Command.NoteAbsences(in.varint(), Absences.decode(in), in.string());
      case 10 -> new Command.Sweep(in.varint(), in.varint(), 0);
      case 11 -> new Command.Adopt(in.upTo(Wave.LAST_STEP), in.upTo(Wave.LAST_STEP));
      case 12 -> new Command.Stage(in.varint(), in.upTo(Wave.LAST_STEP), in.upTo(100));
      case 40 -> {
        long keys = in.varint();
        yield new Command.ListErasures(Transfer.decode(in), keys);
      }
      case 60 -> new Command.OpenTicket(in.string(), in.varint(), in.varint());
      case 61 -> new Command.RenewTicket(in.string(), in.varint());
      case 62 -> new Command.EndTicket(in.string());
      case 63 -> new Command.Ticketed(in.string(), Command.fromBytes(in.bytes()));
      default -> throw new MalformedException("unknown control command");
    };
  }
}
