package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Node;
import io.tidemark.core.Restriction;
import io.tidemark.core.TablePolicy;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.fleet.HeldState;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.ledger.Premises;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A change to the {@link Control} state. Each is safe to apply twice. */
public sealed interface Command {
  int FORMAT = 3;

  /** Changes nothing: once it is applied, so is everything saved before it was proposed. */
  record Barrier() implements Command {}

  /** Changes the roster. A relay that joins again is no longer benched. */
  record Enrol(List<Node> joined, List<String> left, List<String> benched) implements Command {}

  /**
   * Changes which table servers hold a placed table. Needs {@link
   * io.tidemark.core.Features#RELEASE_5}.
   *
   * @param stored the manifests that each server has whose move this ends, or that takes over from
   *     the origins
   */
  record Place(Placement placement, List<ChunkId> stored) implements Command {}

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

  /** Gives up the past as far as it needs this manifest. Needs the feature {@code release-5}. */
  record ShortenPast(ChunkId manifest) implements Command {}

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
   * @param smallDeltas how many retired versions may keep deltas that are smaller than the
   *     snapshot. It is recorded so that a replay keeps none that the release which swept has
   *     deleted.
   */
  record Sweep(long oldThrough, long retentionMillis, long smallDeltas) implements Command {
    public Sweep(long oldThrough, long retentionMillis) {
      this(oldThrough, retentionMillis, VersionChain.MAX_DELTAS);
    }
  }

  /** An operator opens adoption: see {@link io.tidemark.core.fleet.Invitation}. */
  record OpenAdoption(List<UUID> formerLogs, List<Long> formerEpochs, @Nullable HeldState restored)
      implements Command {
    /** For subscribers that are to give up whatever they have. */
    public OpenAdoption(List<UUID> formerLogs, List<Long> formerEpochs) {
      this(formerLogs, formerEpochs, null);
    }
  }

  /** Moves adoption from one step of {@link Wave#share} to another. Step 0 is closed. */
  record Adopt(int fromStep, int toStep) implements Command {}

  /** Puts a replicated list of erased keys in force, unless a newer one is. */
  record ListErasures(Transfer list, long keys, boolean replacesLost) implements Command {
    public ListErasures(Transfer list, long keys) {
      this(list, keys, false);
    }
  }

  /** See {@link Tickets}. It states its own time, so a late copy opens nothing. */
  record OpenTicket(String name, long openedMillis, long lifetimeMillis) implements Command {}

  /** The lifetime counts from the opening, so a late copy adds nothing that its caller did not. */
  record RenewTicket(String name, long lifetimeMillis) implements Command {}

  record EndTicket(String name) implements Command {}

  /** See {@link FeatureGate}. An origin that lacks the feature goes no further in the log. */
  record EnableFeature(String name) implements Command {}

  /** Tells the fleet what the directory of tables says of this one. */
  record Announce(TablePolicy policy) implements Command {}

  /**
   * Lifts exactly these restrictions, so that it spares one which was set again meanwhile, and then
   * sets those. Needs the feature {@code release-5}.
   */
  record Restrict(List<Restriction> lifted, List<Restriction> set) implements Command {
    List<Restriction> applyTo(List<Restriction> before) {
      var after = new ArrayList<>(before);
      after.removeAll(lifted);
      for (Restriction next : set) {
        after.removeIf(next::hasTargetOf);
        after.add(next);
      }
      if (after.size() > Restriction.MOST) {
        throw new NotAllowedException(
            "too_many_blocks",
            "a table has at most %d blocks: unblock a writer, or freeze the table"
                .formatted(Restriction.MOST));
      }
      return after;
    }
  }

  /** Changes nothing unless their serial is the next. Needs the feature {@code release-5}. */
  record SetPermits(Permits permits) implements Command {}

  /** A command that is refused unless the ticket is open. */
  record Ticketed(String ticket, Command command) implements Command {}

  default byte[] toBytes() {
    return FieldWriter.toBytes(FORMAT, this::write);
  }

  static Command fromBytes(byte[] bytes) {
    return Decoder.whole(
        bytes,
        in ->
            in.format("control command", 1, FORMAT) == FORMAT
                ? read(in.fields())
                : PositionalCommand.decode(in));
  }

  private void write(FieldWriter out) {
    switch (this) {
      case Barrier _ -> out.message(1, _ -> {});
      case Enrol c ->
          out.message(
              2,
              to -> to.messages(1, c.joined, Node::write).strings(2, c.left).strings(3, c.benched));
      case Place c ->
          out.message(
              40, to -> to.message(1, c.placement::write).values(2, c.stored, ChunkId::encode));
      case TakeHold c ->
          out.message(
              3,
              to -> {
                to.string(1, c.name).constant(2, c.kind).uint(3, c.position).uint(4, c.version);
                to.values(5, c.manifests, ChunkId::encode).uint(6, c.lifetimeMillis);
              });
      case Release c -> out.message(4, to -> to.string(1, c.name));
      case Commit c ->
          out.message(
              5, to -> to.message(1, c.version::write).message(2, c.premises, Premises::write));
      case Trial c ->
          out.message(6, to -> to.message(1, c.terms::write).message(2, c.premises::write));
      case AddSnapshot c ->
          out.message(7, to -> to.uint(1, c.version).message(2, c.snapshot::write));
      case ReplaceSnapshot c ->
          out.message(8, to -> to.uint(1, c.version).message(2, c.snapshot::write));
      case DropDelta c -> out.message(9, to -> to.value(1, c.manifest, ChunkId::encode));
      case Draft c -> out.message(10, to -> to.uint(1, c.version).strings(2, c.canaries));
      case Advance c -> out.message(11, to -> to.uint(1, c.version).uint(2, c.fromStep));
      case Stage c ->
          out.message(12, to -> to.uint(1, c.version).uint(2, c.step).uint(3, c.percent));
      case Halt c ->
          out.message(13, to -> to.uint(1, c.version).string(2, c.reason).bool(3, c.heedsWaits));
      case Steer c -> out.message(14, to -> to.uint(1, c.version).bool(2, c.pause));
      case NoteAbsences c ->
          out.message(
              15,
              to -> to.uint(1, c.version).message(2, c.absences::write).string(3, c.pauseReason));
      case Sweep c ->
          out.message(
              16, to -> to.uint(1, c.oldThrough).uint(2, c.retentionMillis).uint(3, c.smallDeltas));
      case Adopt c -> out.message(17, to -> to.uint(1, c.fromStep).uint(2, c.toStep));
      case OpenAdoption c ->
          out.message(
              30,
              to ->
                  to.values(1, c.formerLogs, (id, bytes) -> bytes.uuid(id))
                      .values(2, c.formerEpochs, (id, bytes) -> bytes.i64(id))
                      .message(3, c.restored, HeldState::write));
      case ListErasures c ->
          out.message(
              18, to -> to.message(1, c.list::write).uint(2, c.keys).bool(3, c.replacesLost));
      case OpenTicket c ->
          out.message(
              19, to -> to.string(1, c.name).uint(2, c.openedMillis).uint(3, c.lifetimeMillis));
      case RenewTicket c -> out.message(20, to -> to.string(1, c.name).uint(2, c.lifetimeMillis));
      case EndTicket c -> out.message(21, to -> to.string(1, c.name));
      case EnableFeature c -> out.message(31, to -> to.string(1, c.name));
      case SetPermits c -> out.message(45, c.permits::write);
      case Announce c -> out.message(32, c.policy::write);
      case ShortenPast c -> out.message(61, to -> to.value(1, c.manifest, ChunkId::encode));
      case Restrict c ->
          out.message(
              60,
              to ->
                  to.messages(1, c.lifted, Restriction::write)
                      .messages(2, c.set, Restriction::write));
      case Ticketed c -> out.message(22, to -> to.string(1, c.ticket).message(2, c.command::write));
    }
  }

  private static Command read(FieldReader in) {
    return in.oneOf("control command", Command::readKind);
  }

  private static @Nullable Command readKind(int kind, FieldReader in) {
    return switch (kind) {
      case 1 -> new Barrier();
      case 2 -> new Enrol(in.messages(1, Node::read), in.strings(2), in.strings(3));
      case 40 -> new Place(in.message(1, Placement::read), in.values(2, ChunkId::decode));
      case 3 ->
          new TakeHold(
              in.string(1),
              in.constant(2, Hold.Kind.values()),
              in.uint(3),
              in.uint(4),
              in.values(5, ChunkId::decode),
              in.uint(6));
      case 4 -> new Release(in.string(1));
      case 5 -> new Commit(in.message(1, NewVersion::read), in.optionalMessage(2, Premises::read));
      case 6 -> new Trial(in.message(1, Terms::read), in.message(2, Premises::read));
      case 7 -> new AddSnapshot(in.uint(1), in.message(2, Transfer::read));
      case 8 -> new ReplaceSnapshot(in.uint(1), in.message(2, Transfer::read));
      case 9 -> new DropDelta(in.value(1, ChunkId::decode));
      case 10 -> new Draft(in.uint(1), in.strings(2));
      case 11 -> new Advance(in.uint(1), in.upTo(2, Wave.LAST_STEP));
      case 12 -> new Stage(in.uint(1), in.upTo(2, Wave.LAST_STEP), in.upTo(3, 100));
      case 13 -> new Halt(in.uint(1), in.string(2), in.bool(3));
      case 14 -> new Steer(in.uint(1), in.bool(2));
      case 15 -> new NoteAbsences(in.uint(1), in.message(2, Absences::read), in.string(3));
      case 16 -> new Sweep(in.uint(1), in.uint(2), in.uint(3));
      case 17 -> new Adopt(in.upTo(1, Wave.LAST_STEP), in.upTo(2, Wave.LAST_STEP));
      case 18 -> new ListErasures(in.message(1, Transfer::read), in.uint(2), in.bool(3));
      case 19 -> new OpenTicket(in.string(1), in.uint(2), in.uint(3));
      case 20 -> new RenewTicket(in.string(1), in.uint(2));
      case 21 -> new EndTicket(in.string(1));
      case 22 -> new Ticketed(in.string(1), in.message(2, Command::read));
      case 30 ->
          new OpenAdoption(
              in.values(1, Decoder::uuid),
              in.values(2, Decoder::i64),
              in.optionalMessage(3, HeldState::read));
      case 31 -> new EnableFeature(in.string(1));
      case 45 -> new SetPermits(Permits.read(in));
      case 32 -> new Announce(TablePolicy.read(in));
      case 61 -> new ShortenPast(in.value(1, ChunkId::decode));
      case 60 -> new Restrict(in.messages(1, Restriction::read), in.messages(2, Restriction::read));
      default -> null;
    };
  }
}
