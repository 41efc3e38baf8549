package io.tidemark.origin.ledger;

import io.tidemark.api.write.Erased;
import io.tidemark.api.write.Receipt;
import io.tidemark.core.Change;
import io.tidemark.core.Cursors;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.Node;
import io.tidemark.core.StateDigest;
import io.tidemark.core.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Something that a member asks the ledger to do. Each kind is safe to apply twice. */
public sealed interface Proposal {
  /**
   * Changes to save.
   *
   * @param separate whether a part at fault is left out, rather than refusing them all
   * @param faults the parts that have been taken out, by their places in the request
   * @param unscreened whether its origin knew of no finished seed, and so of nothing that a restore
   *     withholds. A log that has a seed refuses it
   * @param erased a generated writer's choice. Only its origin needs that, so it is not encoded
   */
  record Save(
      IdempotencyKey claim,
      List<Write> parts,
      boolean separate,
      List<Receipt.Fault> faults,
      boolean unscreened,
      Erased erased)
      implements Proposal {
    public Save(
        IdempotencyKey claim,
        List<Write> parts,
        boolean separate,
        List<Receipt.Fault> faults,
        boolean unscreened) {
      this(claim, parts, separate, faults, unscreened, Erased.ASK);
    }

    public Save(
        IdempotencyKey claim, List<Write> parts, boolean separate, List<Receipt.Fault> faults) {
      this(claim, parts, separate, faults, false);
    }

    /** Takes out more parts. The faults name them by their places among those that are left. */
    public Save without(List<Receipt.Fault> more) {
      var kept = new ArrayList<Write>();
      var all = new ArrayList<Receipt.Fault>();
      int old = 0;
      int added = 0;
      for (int place = 0; place < parts.size() + faults.size(); place++) {
        int part = place - old;
        if (old < faults.size() && faults.get(old).part() == place) {
          all.add(faults.get(old++));
        } else if (added < more.size() && more.get(added).part() == part) {
          Receipt.Fault fault = more.get(added++);
          all.add(new Receipt.Fault(place, fault.change(), fault.outcome()));
        } else {
          kept.add(parts.get(part));
        }
      }
      return new Save(claim, kept, separate, all, unscreened, erased);
    }
  }

  /**
   * A write that the leader turned down. It still goes through the ledger, which alone knows
   * whether it is a retry of a saved one.
   */
  record Decline(IdempotencyKey claim, Outcome.Refused refusal) implements Proposal {
    public Decline {
      if (claim instanceof IdempotencyKey.Offsets c) {
        claim =
            new IdempotencyKey.Offsets(
                c.source(), c.after(), c.through(), c.setAside(), c.identity(), c.notes().bare());
      }
    }
  }

  /**
   * Asks for a new generated writer id.
   *
   * @param drawn random, since origins that go back to old copies count the same ids again; 0 in an
   *     entry of an earlier release
   */
  record OpenWriter(long drawn) implements Proposal {}

  /**
   * A member's tick, stamped before it was proposed.
   *
   * @param clockId names the process whose clock read {@code atNanos}
   * @param digests its tables' digests at the recent marks
   */
  record Beat(Node member, long clockId, long atNanos, boolean diskLow, List<StateDigest> digests)
      implements Proposal {}

  /**
   * Declares a feed continuous, and says that the log holds all that its sources had at a moment.
   * The member that proposes it has checked that.
   */
  record Proof(String feed, List<String> newSources, Moment moment) implements Proposal {}

  /**
   * A follower's word that at a moment the followed log had nothing past this position. Unlike its
   * proof, it says nothing of that cluster's feeds or table. It changes no state.
   */
  record Level(long through, Moment moment) implements Proposal {}

  /** Stops expecting writes from a source or a feed, until its next one. */
  record Retire(String source) implements Proposal {}

  /** Drops the copies of the set-aside records with these ids, which go on waiting without. */
  record Redact(List<Long> ids) implements Proposal {}

  /**
   * Says that the changes with no source in this stretch, which release 0.2.0 saved, are all
   * erasures.
   */
  record OnlyErasures(long after, long through) implements Proposal {}

  /** Starts a {@link RestorePoint} in an empty log, or adds more of its cursors. */
  record StartRestore(String id, UUID formerLog, Cursors cursors, long version)
      implements Proposal {
    /** With rows of an unknown version. */
    public StartRestore(String id, UUID formerLog, Cursors cursors) {
      this(id, formerLog, cursors, 0);
    }
  }

  /** Opens the log to writes, once its seed's cursors and table are all there. */
  record FinishRestore(String id) implements Proposal {}

  /** A command for the replicated state. */
  record Command(byte[] bytes) implements Proposal {}

  /** An operator's proposal, which is refused once its caller has ended this ticket. */
  record Ticketed(String ticket, Proposal proposal) implements Proposal {
    public static final Outcome.Refused LATE =
        new Outcome.Refused(
            Outcome.Reason.TICKET_ENDED,
            "this command ran out of time, or a later one overtook it: see `tidemark status`, and run it again if it is still meant");
  }

  /** About how many bytes it adds to an entry. */
  default int weight() {
    int bytes = this instanceof Ticketed ticketed ? 64 + ticketed.proposal.weight() : 64;
    if (this instanceof Proof proof) {
      bytes += 128 + proof.newSources.size() * IdempotencyKey.NAME_BYTES;
    }
    if (this instanceof Save save) {
      bytes += save.claim instanceof IdempotencyKey.Offsets offsets ? offsets.notes().weight() : 0;
      for (Write part : save.parts) {
        bytes += 14 + 10 * part.offsets().size();
        for (Change change : part.changes()) {
          bytes += change.size();
        }
      }
    }
    if (this instanceof Decline decline) {
      bytes += 8 * decline.refusal.faults().size();
    }
    if (this instanceof StartRestore startRestore) {
      var out = new Encoder();
      startRestore.cursors.encode(out);
      bytes += out.length();
    }
    return this instanceof Command command ? bytes + command.bytes.length : bytes;
  }

  default void encode(Encoder out) {
    switch (this) {
      case Save p -> {
        p.claim.encode(out.u8(p.unscreened ? 91 : 0));
        out.list(p.parts, Write::encode).bool(p.separate).list(p.faults, Receipt.Fault::encode);
      }
      case Decline p -> {
        p.claim.encode(out.u8(90));
        p.refusal.encodeFields(out);
      }
      case OpenWriter p when p.drawn == 0 -> out.u8(2);
      case OpenWriter p -> out.u8(52).i64(p.drawn);
      case Beat p -> {
        p.member.encode(out.u8(3));
        out.i64(p.clockId).i64(p.atNanos).bool(p.diskLow).list(p.digests, StateDigest::encode);
      }
      case Proof p -> {
        out.u8(20).string(p.feed).list(p.newSources, (name, to) -> to.string(name));
        p.moment.encode(out);
      }
      case Level p -> p.moment.encode(out.u8(21).varint(p.through));
      case Retire p -> out.u8(5).string(p.source);
      case Redact p -> out.u8(70).list(p.ids, (id, to) -> to.varint(id));
      case OnlyErasures p -> out.u8(71).varint(p.after).varint(p.through);
      case StartRestore p -> {
        p.cursors.encode(out.u8(32).string(p.id).uuid(p.formerLog));
        out.varint(p.version);
      }
      case FinishRestore p -> out.u8(31).string(p.id);
      case Ticketed p -> p.proposal.encode(out.u8(60).string(p.ticket));
      case Command p -> out.u8(4).bytes(p.bytes);
    }
  }

  static Proposal decode(Decoder in) {
    int kind = in.u8();
    return switch (kind) {
      case 0, 91 ->
          new Save(
              IdempotencyKey.decode(in),
              in.list(Write::decode),
              in.bool(),
              in.list(Receipt.Fault::decode),
              kind == 91);
      case 1 -> new Decline(IdempotencyKey.decode(in), Outcome.Refused.decodeWithoutFaults(in));
      case 90 -> new Decline(IdempotencyKey.decode(in), Outcome.Refused.decodeFields(in));
      case 2 -> new OpenWriter(0);
      case 52 -> new OpenWriter(in.i64());
      case 3 ->
          new Beat(Node.decode(in), in.i64(), in.i64(), in.bool(), in.list(StateDigest::decode));
      case 4 -> new Command(in.bytes());
      case 60 -> new Ticketed(in.string(), decode(in));
      case 5 -> new Retire(in.string());
      case 70 -> new Redact(in.list(Decoder::varint));
      case 71 -> new OnlyErasures(in.varint(), in.varint());
      case 30 -> new StartRestore(in.string(), in.uuid(), Cursors.decode(in));
      case 32 -> new StartRestore(in.string(), in.uuid(), Cursors.decode(in), in.varint());
      case 31 -> new FinishRestore(in.string());
      case 20 -> new Proof(in.string(), in.list(Decoder::string), Moment.decode(in));
      case 21 -> new Level(in.varint(), Moment.decode(in));
      default -> throw new MalformedException("unknown kind of proposal");
    };
  }
}
