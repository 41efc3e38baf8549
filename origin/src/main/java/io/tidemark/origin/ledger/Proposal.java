package io.tidemark.origin.ledger;

import io.tidemark.api.write.Erased;
import io.tidemark.api.write.Receipt;
import io.tidemark.core.Change;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Node;
import io.tidemark.core.Shards;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.Unusable;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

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
   * @param writer the name in its sender's own certificate, or else that of its load; or empty
   * @param screenedThrough a position up to which its origin has compared it with the erasures, or
   *     {@link #UNAFFECTED}. For a feed's write or a replay, the ledger looks at the later ones
   */
  record Save(
      IdempotencyKey claim,
      List<Write> parts,
      boolean separate,
      List<Receipt.Fault> faults,
      boolean unscreened,
      Erased erased,
      String writer,
      long screenedThrough)
      implements Proposal {
    /** No erasure bears on the write. */
    public static final long UNAFFECTED = Long.MAX_VALUE;

    public Save(
        IdempotencyKey claim,
        List<Write> parts,
        boolean separate,
        List<Receipt.Fault> faults,
        boolean unscreened,
        Erased erased) {
      this(claim, parts, separate, faults, unscreened, erased, "", UNAFFECTED);
    }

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

    public Save withClaim(IdempotencyKey other) {
      return new Save(other, parts, separate, faults, unscreened, erased, writer, screenedThrough);
    }

    public Save asUnscreened() {
      return new Save(claim, parts, separate, faults, true, erased, writer, screenedThrough);
    }

    public Save screenedThrough(long position) {
      return new Save(claim, parts, separate, faults, unscreened, erased, writer, position);
    }

    /** Whether it sets a record aside with anything that may name a key. */
    public boolean mayQuote() {
      return claim instanceof IdempotencyKey.Offsets offsets
          && offsets.notes().unusable().stream().anyMatch(Unusable::mayQuote);
    }

    public Save withParts(List<Write> others) {
      return new Save(claim, others, separate, faults, unscreened, erased, writer, screenedThrough);
    }

    /** The same from the writer of this name, unless that is empty. */
    public Save by(String name) {
      return name.isEmpty()
          ? this
          : new Save(claim, parts, separate, faults, unscreened, erased, name, screenedThrough);
    }

    /** The name that the log gives a part: see {@link Write#writer}. */
    public String writerOf(Write part) {
      String own =
          switch (claim) {
            case IdempotencyKey.Numbered numbered ->
                numbered.isGenerated() ? "" : numbered.writer();
            case IdempotencyKey.Marked marked -> marked.name();
            case IdempotencyKey.Offsets _, IdempotencyKey.Resolve _ -> part.source();
            case IdempotencyKey.Copied _ -> part.writer();
          };
      // A copy keeps the names that the followed log gave.
      return writer.isEmpty() || claim instanceof IdempotencyKey.Copied ? own : writer;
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
          all.add(fault.inPart(place));
        } else {
          kept.add(parts.get(part));
        }
      }
      return new Save(claim, kept, separate, all, unscreened, erased, writer, screenedThrough);
    }
  }

  /**
   * A write that the leader turned down. It still goes through the ledger, which alone knows
   * whether it is a retry of a saved one.
   *
   * @param fingerprints for a source's write, one for each of the refusal's faults
   */
  record Decline(IdempotencyKey claim, Outcome.Refused refusal, List<Long> fingerprints)
      implements Proposal {
    public Decline(IdempotencyKey claim, Outcome.Refused refusal) {
      this(claim, refusal, List.of());
    }

    /** For a write that a row cannot take. */
    public static Decline forRow(Save save, Outcome.Refused refusal) {
      if (!(save.claim instanceof IdempotencyKey.Offsets)) {
        return new Decline(save.claim, refusal);
      }
      long[] all = RefusedRecords.fingerprints(save);
      return new Decline(
          save.claim,
          refusal,
          refusal.faults().stream().map(fault -> all[fault.change()]).toList());
    }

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
   * proof, it says nothing of that cluster's feeds or table.
   *
   * @param unixMillis that log's time then, before which it dates no later write; 0 if it does not
   *     say
   */
  record Level(long through, Moment moment, long unixMillis) implements Proposal {
    public Level(long through, Moment moment) {
      this(through, moment, 0);
    }
  }

  /** Stops expecting writes from a source or a feed, until its next one. */
  record Retire(String source) implements Proposal {}

  /** Drops the copies of the set-aside records with these ids, which go on waiting without. */
  record Redact(List<Long> ids) implements Proposal {}

  /**
   * Says that the changes with no source in this stretch, which release 0.2.0 saved, are all
   * erasures.
   */
  record OnlyErasures(long after, long through) implements Proposal {}

  /**
   * Starts a {@link RestorePoint} in an empty log, or adds more of its cursors. Once it is
   * finished, only their epochs count.
   */
  record StartRestore(
      String id, UUID formerLog, Cursors cursors, long version, EpochHistory history)
      implements Proposal {
    public StartRestore(String id, UUID formerLog, Cursors cursors, long version) {
      this(id, formerLog, cursors, version, EpochHistory.NONE);
    }

    /** With rows of an unknown version. */
    public StartRestore(String id, UUID formerLog, Cursors cursors) {
      this(id, formerLog, cursors, 0);
    }
  }

  /** Opens the log to writes, once its seed's cursors and table are all there. */
  record FinishRestore(String id) implements Proposal {}

  /**
   * Says that every voter can hold the time after a restore or a takeover. Only origins need know
   * how, and either may come before the whole fleet has the feature.
   */
  record AllowHeldTime() implements Proposal {}

  /** Logs a sweep of these shards, whose horizon is the log's time. */
  record Sweep(int firstShard, int endShard) implements Proposal {
    public Write asWrite() {
      return Write.of(List.of(Change.sweepShards(firstShard, endShard)));
    }
  }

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
      bytes += save.writer.length();
      bytes += save.claim instanceof IdempotencyKey.Offsets offsets ? offsets.notes().weight() : 0;
      for (Write part : save.parts) {
        bytes += 14 + part.writer().length() + 10 * part.offsets().size();
        for (Change change : part.changes()) {
          bytes += change.size();
        }
      }
    }
    if (this instanceof Decline decline) {
      bytes += 8 * decline.refusal.faults().size();
    }
    if (this instanceof StartRestore startRestore) {
      bytes += FieldWriter.toBytes(startRestore.cursors::write).length;
    }
    return this instanceof Command command ? bytes + command.bytes.length : bytes;
  }

  /** Its kind is its first field. */
  default void write(FieldWriter out) {
    switch (this) {
      case Save p ->
          out.message(
              1,
              to -> {
                to.message(1, p.claim, IdempotencyKey::write).values(2, p.parts, Write::encode);
                to.bool(3, p.separate).values(4, p.faults, Receipt.Fault::encode);
                to.bool(5, p.unscreened).string(9, p.writer).strings(10, Write.writers(p.parts));
                to.uints(6, Write.timeSteps(p.parts)).uint(11, p.screenedThrough, Save.UNAFFECTED);
              });
      case Decline p ->
          out.message(
              2,
              to ->
                  to.message(1, p.claim, IdempotencyKey::write)
                      .message(2, p.refusal, Outcome.Refused::writeFields)
                      .values(4, p.fingerprints, (each, bytes) -> bytes.i64(each)));
      case OpenWriter p -> out.message(3, to -> to.fixed(1, p.drawn));
      case Beat p ->
          out.message(
              4,
              to -> {
                to.message(1, p.member, Node::write).fixed(2, p.clockId).fixed(3, p.atNanos);
                to.bool(4, p.diskLow).messages(5, p.digests, StateDigest::write);
              });
      case Proof p ->
          out.message(
              5,
              to -> {
                to.string(1, p.feed).strings(2, p.newSources);
                to.value(3, p.moment, Moment::encode);
              });
      case Level p ->
          out.message(
              6,
              to -> to.uint(1, p.through).value(2, p.moment, Moment::encode).uint(3, p.unixMillis));
      case Retire p -> out.message(7, to -> to.string(1, p.source));
      case Redact p -> out.message(8, to -> to.uints(1, p.ids));
      case OnlyErasures p -> out.message(9, to -> to.uint(1, p.after).uint(2, p.through));
      case StartRestore p ->
          out.message(
              10,
              to -> {
                to.string(1, p.id).uuid(2, p.formerLog).message(3, p.cursors, Cursors::write);
                to.uint(4, p.version);
                RestorePoint.writeHistory(to, 20, p.history);
              });
      case FinishRestore p -> out.message(11, to -> to.string(1, p.id));
      case AllowHeldTime _ -> out.message(30, _ -> {});
      case Sweep p -> out.message(16, to -> to.uint(1, p.firstShard).uint(2, p.endShard));
      case Command p -> out.message(12, to -> to.bytes(1, p.bytes));
      case Ticketed p ->
          out.message(13, to -> to.string(1, p.ticket).message(2, p.proposal, Proposal::write));
    }
  }

  /** No kind is passed over, as each may change the ledger. */
  static Proposal read(FieldReader in) {
    return in.oneOf("proposal", Proposal::readKind);
  }

  /** Its {@link #write} as a message. A large one takes too long for Raft's loop. */
  default byte[] toBytes() {
    var bytes = new Encoder(weight());
    write(new FieldWriter(bytes));
    return bytes.toBytes();
  }

  private static @Nullable Proposal readKind(int kind, FieldReader in) {
    return switch (kind) {
      case 1 ->
          new Save(
              in.message(1, IdempotencyKey::read),
              Write.by(Write.timed(in.values(2, Write::decode), in.uints(6)), in.strings(10)),
              in.bool(3),
              in.values(4, Receipt.Fault::decode),
              in.bool(5),
              Erased.ASK,
              in.string(9),
              in.uint(11, Save.UNAFFECTED));
      case 2 ->
          new Decline(
              in.message(1, IdempotencyKey::read),
              in.message(2, Outcome.Refused::readFields),
              in.values(4, Decoder::i64));
      case 3 -> new OpenWriter(in.fixed(1));
      case 4 ->
          new Beat(
              in.message(1, Node::read),
              in.fixed(2),
              in.fixed(3),
              in.bool(4),
              in.messages(5, StateDigest::read));
      case 5 -> new Proof(in.string(1), in.strings(2), in.value(3, Moment::decode));
      case 6 -> new Level(in.uint(1), in.value(2, Moment::decode), in.uint(3));
      case 7 -> new Retire(in.string(1));
      case 8 -> new Redact(in.uints(1));
      case 9 -> new OnlyErasures(in.uint(1), in.uint(2));
      case 10 ->
          new StartRestore(
              in.string(1),
              in.uuid(2),
              in.message(3, Cursors::read),
              in.uint(4),
              RestorePoint.readHistory(in, 20));
      case 11 -> new FinishRestore(in.string(1));
      case 12 -> new Command(in.bytes(1));
      case 13 -> new Ticketed(in.string(1), in.message(2, Proposal::read));
      case 16 -> new Sweep(in.upTo(1, Shards.COUNT - 1), in.upTo(2, Shards.COUNT));
      case 30 -> new AllowHeldTime();
      default -> null;
    };
  }
}
