package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.Node;
import io.tidemark.origin.ledger.Premises;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A change to the {@link Control} state. Each is safe to apply twice. */
public sealed interface Command {
  int FORMAT = 2;

  /** Changes nothing: once it is applied, so is everything saved before it was proposed. */
  record Barrier() implements Command {}

  /** Changes the roster. A relay that joins again is no longer benched. */
  record Enrol(List<Node> joined, List<String> left, List<String> benched) implements Command {}

  /** See {@link Versions#hold}. */
  record TakeHold(
      String name,
      Hold.Kind kind,
      long position,
      long version,
      List<ChunkId> manifests,
      long lifetimeMillis)
      implements Command {}

  record Release(String name) implements Command {}

  /** A rollback has no premises. */
  record Commit(NewVersion version, @Nullable Premises premises) implements Command {
    public Commit(NewVersion version) {
      this(version, null);
    }
  }

  /** Changes nothing, and is refused if the commit of such a build would be. */
  record Trial(Terms terms, Premises premises) implements Command {}

  /** Changes nothing unless the snapshot is past the version's own. */
  record AddSnapshot(long version, Transfer snapshot) implements Command {}

  /**
   * The same in place of a snapshot that no origin has whole, which may be at the same position.
   */
  record ReplaceSnapshot(long version, Transfer snapshot) implements Command {}

  /** Stops offering a delta that no origin has whole. */
  record DropDelta(ChunkId manifest) implements Command {}

  /** Adds canaries. */
  record Draft(long version, List<String> canaries) implements Command {}

  /** Starts the next wave, or after the last makes the version live. */
  record Advance(long version, int fromStep) implements Command {}

  /** Sets how much of the fleet stages the version before its turn. */
  record Stage(long version, int step, int percent) implements Command {}

  /**
   * Stops a rollout.
   *
   * @param heedsWaits false only in the entries of 0.2.0 and before, which started any queued build
   */
  record Halt(long version, String reason, boolean heedsWaits) implements Command {
    public Halt(long version, String reason) {
      this(version, reason, true);
    }
  }

  /** An operator's pause or resumption. */
  record Steer(long version, boolean pause) implements Command {}

  /** The leader's word on lost hosts. Unless the reason is empty, it also pauses the rollout. */
  record NoteAbsences(long version, Absences absences, String pauseReason) implements Command {}

  /**
   * Ends expired holds, and lets go of what nothing needs.
   *
   * @param oldThrough the end of the last batch that is older than the retention
   */
  record Sweep(long oldThrough, long retentionMillis) implements Command {}

  /** Moves adoption from one step of {@link Wave#share} to another. Step 0 is closed. */
  record Adopt(int fromStep, int toStep) implements Command {}

  /** Puts a replicated list of erased keys in force, unless a newer one is. */
  record ListErasures(Transfer list, long keys) implements Command {}

  /** See {@link Tickets}. It states its own time, so a late copy opens nothing. */
  record OpenTicket(String name, long openedMillis, long lifetimeMillis) implements Command {}

  /** The lifetime counts from the opening, so a late copy adds nothing that its caller did not. */
  record RenewTicket(String name, long lifetimeMillis) implements Command {}

  record EndTicket(String name) implements Command {}

  /** A command that is refused unless the ticket is open. */
  record Ticketed(String ticket, Command command) implements Command {}

  default byte[] toBytes() {
    var out = new Encoder().u8(FORMAT);
    BiConsumer<String, Encoder> text = (name, to) -> to.string(name);
    switch (this) {
      case Barrier _ -> out.u8(0);
      case Enrol c ->
          out.u8(1).list(c.joined, Node::encode).list(c.left, text).list(c.benched, text);
      case TakeHold c -> {
        out.u8(2).string(c.name).constant(c.kind).i64(c.position).i64(c.version);
        out.list(c.manifests, ChunkId::encode).varint(c.lifetimeMillis);
      }
      case Release c -> out.u8(3).string(c.name);
      case Commit c -> {
        c.version.encode(out.u8(c.premises == null ? 4 : 41));
        if (c.premises != null) {
          c.premises.encode(out);
        }
      }
      case Trial c -> {
        c.terms.encode(out.u8(42));
        c.premises.encode(out);
      }
      case AddSnapshot c -> c.snapshot.encode(out.u8(5).varint(c.version));
      case ReplaceSnapshot c -> c.snapshot.encode(out.u8(70).varint(c.version));
      case DropDelta c -> c.manifest.encode(out.u8(71));
      case Draft c -> out.u8(6).varint(c.version).list(c.canaries, text);
      case Advance c -> out.u8(7).varint(c.version).varint(c.fromStep);
      case Halt c -> out.u8(c.heedsWaits ? 28 : 8).varint(c.version).string(c.reason);
      case Steer c -> out.u8(9).varint(c.version).bool(c.pause);
      case NoteAbsences c -> {
        c.absences.encode(out.u8(29).varint(c.version));
        out.string(c.pauseReason);
      }
      case Sweep c -> out.u8(10).varint(c.oldThrough).varint(c.retentionMillis);
      case Adopt c -> out.u8(11).varint(c.fromStep).varint(c.toStep);
      case ListErasures c -> c.list.encode(out.u8(40).varint(c.keys));
      case OpenTicket c ->
          out.u8(60).string(c.name).varint(c.openedMillis).varint(c.lifetimeMillis);
      case RenewTicket c -> out.u8(61).string(c.name).varint(c.lifetimeMillis);
      case EndTicket c -> out.u8(62).string(c.name);
      case Ticketed c -> out.u8(63).string(c.ticket).bytes(c.command.toBytes());
      case Stage c -> out.u8(12).varint(c.version).varint(c.step).varint(c.percent);
    }
    return out.toBytes();
  }

  static Command fromBytes(byte[] bytes) {
    return Decoder.whole(bytes, Command::decode);
  }

  private static Command decode(Decoder in) {
    in.format("control command", 1, FORMAT);
    return switch (in.u8()) {
      case 0 -> new Barrier();
      case 1 ->
          new Enrol(in.list(Node::decode), in.list(Decoder::string), in.list(Decoder::string));
      case 2 ->
          new TakeHold(
              in.string(),
              in.constant(Hold.Kind.values()),
              in.i64(),
              in.i64(),
              in.list(ChunkId::decode),
              in.varint());
      case 3 -> new Release(in.string());
      case 4 -> new Commit(NewVersion.decode(in));
      case 41 -> new Commit(NewVersion.decode(in), Premises.decode(in));
      case 42 -> new Trial(Terms.decode(in), Premises.decode(in));
      case 5 -> new AddSnapshot(in.varint(), Transfer.decode(in));
      case 70 -> new ReplaceSnapshot(in.varint(), Transfer.decode(in));
      case 71 -> new DropDelta(ChunkId.decode(in));
      case 6 -> new Draft(in.varint(), in.list(Decoder::string));
      case 7 -> new Advance(in.varint(), in.upTo(Wave.LAST_STEP));
      case 8 -> new Halt(in.varint(), in.string(), false);
      case 28 -> new Halt(in.varint(), in.string(), true);
      case 9 -> new Steer(in.varint(), in.bool());
      case 29 -> new NoteAbsences(in.varint(), Absences.decode(in), in.string());
      case 10 -> new Sweep(in.varint(), in.varint());
      case 11 -> new Adopt(in.upTo(Wave.LAST_STEP), in.upTo(Wave.LAST_STEP));
      case 12 -> new Stage(in.varint(), in.upTo(Wave.LAST_STEP), in.upTo(100));
      case 40 -> {
        long keys = in.varint();
        yield new ListErasures(Transfer.decode(in), keys);
      }
      case 60 -> new OpenTicket(in.string(), in.varint(), in.varint());
      case 61 -> new RenewTicket(in.string(), in.varint());
      case 62 -> new EndTicket(in.string());
      case 63 -> new Ticketed(in.string(), fromBytes(in.bytes()));
      default -> throw new MalformedException("unknown control command");
    };
  }
}
