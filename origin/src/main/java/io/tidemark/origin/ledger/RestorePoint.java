package io.tidemark.origin.ledger;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.write.Copy;
import io.tidemark.core.Epoch;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Cursors;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The state of a former log that this one starts from. Until it is finished nothing is saved, as a
 * write that came before its sender's cursor would be sent again after it.
 *
 * @param id also that of the publish which brings its table
 * @param formerVersion whose rows those are; 0 if that is not known
 * @param lastDirectWrite the position of the latest change with no source that was not copied from
 *     a followed cluster, erasures aside; 0 if there is none
 * @param lastDirectErasure the same for a write with an erasure, whatever its source
 * @param formerEpochs those that led to the former position, or to as far as a standby has copied
 * @param hasOwnChanges whether any change was not copied. Release 0.4.0 did not note that
 * @param formerHistory what led to the former version as well, if its backup said
 */
public record RestorePoint(
    String id,
    UUID formerLog,
    long formerPosition,
    long formerVersion,
    boolean finished,
    long lastDirectWrite,
    long lastDirectErasure,
    List<Epoch> formerEpochs,
    boolean hasOwnChanges,
    EpochHistory formerHistory) {
  public RestorePoint(
      String id,
      UUID formerLog,
      long formerPosition,
      long formerVersion,
      boolean finished,
      long lastDirectWrite,
      long lastDirectErasure,
      List<Epoch> formerEpochs) {
    this(
        id,
        formerLog,
        formerPosition,
        formerVersion,
        finished,
        lastDirectWrite,
        lastDirectErasure,
        formerEpochs,
        false,
        EpochHistory.NONE);
  }

  static final Outcome UNFINISHED =
      new Outcome.Refused(
          Outcome.Reason.SEEDING,
          "the cluster is being restored, and takes writes once that is done; send the same write again");

  /** Why a log with this seed and head takes no other seed. */
  static Outcome notEmpty(@Nullable RestorePoint seed, long head) {
    String why =
        seed == null
            ? "it has saved %d changes, perhaps from a connector or writer that is running"
                .formatted(head)
            : "it was given position %d of log %s%s"
                .formatted(
                    seed.formerPosition,
                    seed.formerLog,
                    seed.finished ? "" : ", by a command that can be run again to finish");
    return new Outcome.Refused(Outcome.Reason.NOT_EMPTY, notEmpty(why));
  }

  /** The words of that refusal. */
  public static String notEmpty(String why) {
    return "the cluster is not empty: %s. Start the origins on empty folders, with --await-restore"
        .formatted(why);
  }

  static RestorePoint of(Proposal.StartRestore startRestore) {
    return new RestorePoint(
        startRestore.id(),
        startRestore.formerLog(),
        startRestore.cursors().position(),
        startRestore.version(),
        false,
        0,
        0,
        List.of(),
        false,
        startRestore.history());
  }

  /** A standby goes on past its seed, so only a restore's says what came from the former log. */
  public static @Nullable RestorePoint ofRestore(@Nullable RestorePoint seed) {
    return seed == null || seed.id.equals(Copy.SEED) ? null : seed;
  }

  /** Whether the first version is to be the former log's, and not a job's. */
  boolean bringsTable() {
    return !id.startsWith(ErasureList.SEED_PREFIX);
  }

  RestorePoint finish() {
    return new RestorePoint(
        id,
        formerLog,
        formerPosition,
        formerVersion,
        true,
        lastDirectWrite,
        lastDirectErasure,
        formerEpochs,
        hasOwnChanges,
        formerHistory);
  }

  /** With these epochs of the former log, in place of any that were said to begin as late. */
  RestorePoint withEpochsOf(Cursors former) {
    if (formerEpochs.containsAll(former.epochs())) {
      return this;
    }
    long from = Math.min(former.position(), former.epochs().getFirst().after());
    List<Epoch> earlier = formerEpochs.stream().filter(epoch -> epoch.after() < from).toList();
    return new RestorePoint(
        id,
        formerLog,
        formerPosition,
        formerVersion,
        finished,
        lastDirectWrite,
        lastDirectErasure,
        EpochHistory.append(earlier, former.epochs()),
        hasOwnChanges,
        formerHistory);
  }

  /** After a write that was not copied, and ends at this position. */
  RestorePoint after(Write write, long head) {
    boolean direct = write.source().isEmpty() && write.hasData();
    long erasure = Write.anyErasure(List.of(write)) ? head : lastDirectErasure;
    return new RestorePoint(
        id,
        formerLog,
        formerPosition,
        formerVersion,
        finished,
        direct ? head : lastDirectWrite,
        erasure,
        formerEpochs,
        true,
        formerHistory);
  }

  RestorePoint withDirect(long write, long erasure) {
    return new RestorePoint(
        id,
        formerLog,
        formerPosition,
        formerVersion,
        finished,
        write,
        erasure,
        formerEpochs,
        hasOwnChanges,
        formerHistory);
  }

  void write(FieldWriter out, boolean strict) {
    out.string(1, id).uuid(2, formerLog).uint(3, formerPosition).uint(4, formerVersion);
    out.bool(5, finished).uint(6, lastDirectWrite).uint(7, lastDirectErasure);
    out.messages(8, formerEpochs, Epoch::write).bool(9, strict && hasOwnChanges);
    writeHistory(out, 20, formerHistory);
  }

  /** With none, the record stays as release 0.4.1 wrote it. */
  static void writeHistory(FieldWriter out, int field, EpochHistory history) {
    out.message(field, history.epochs().isEmpty() ? null : history, EpochHistory::write);
  }

  static EpochHistory readHistory(FieldReader in, int field) {
    return Objects.requireNonNullElse(
        in.optionalMessage(field, EpochHistory::read), EpochHistory.NONE);
  }

  static RestorePoint read(FieldReader in) {
    return new RestorePoint(
        in.string(1),
        in.uuid(2),
        in.uint(3),
        in.uint(4),
        in.bool(5),
        in.uint(6),
        in.uint(7),
        in.messages(8, Epoch::read),
        in.bool(9),
        readHistory(in, 20));
  }

  /**
   * @param old whether release 0.2.0 wrote it
   */
  static RestorePoint decode(Decoder in, boolean old) {
    String id = in.string();
    UUID log = in.uuid();
    long position = in.varint();
    boolean finished = in.bool();
    return old
        ? new RestorePoint(id, log, position, 0, finished, 0, 0, List.of())
        : new RestorePoint(
            id, log, position, in.varint(), finished, in.varint(), in.varint(), List.of());
  }
}
