package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Decoder;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.FieldReader;
import io.tidemark.core.FieldWriter;
import io.tidemark.core.Manifest;
import io.tidemark.core.Point;
import io.tidemark.core.VersionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The content of a subscriber's file {@code served}.
 *
 * @param version the last that was served, or was about to be
 * @param oldestSound as far as was known at the last switch, no version from this one on had been
 *     stopped or rolled back
 * @param steps the snapshot and deltas that were taken since the checkpoint, in order
 * @param vetoes the later versions that the host has refused. Its reasons may quote rows, and so
 *     stay off the disk
 */
record ServedNote(
    UUID logId, long version, long oldestSound, List<Step> steps, List<VersionId> vetoes) {
  private static final int FORMAT = 4;

  /** Each step keeps its chunks on a disk that has evidently failed to take a checkpoint. */
  private static final int MAX_STEPS = 32;

  /** Earlier ones have long left the catalog. */
  private static final int MAX_VETOES = 64;

  ServedNote {
    vetoes = vetoes.stream().filter(vetoed -> vetoed.number() > version).distinct().toList();
  }

  static ServedNote blank(UUID logId) {
    return new ServedNote(logId, 0, 0, List.of(), List.of());
  }

  /** A step on the way back to the last version does not make an earlier one the last. */
  ServedNote after(Step step, Manifest.Table to, @Nullable Catalog catalog) {
    if (steps.stream().anyMatch(step::isRivalOf)) {
      // The origins have lost the steps from this version on, which must not be taken again.
      return serving(step.version() - 1).after(step, to, catalog);
    }
    if (to.version() <= version) {
      return this;
    }
    var taken = new ArrayList<>(step.whole() ? List.of() : steps);
    if (taken.size() < MAX_STEPS) {
      taken.add(step);
    }
    // A catalog says what was undone only up to its live version.
    boolean judged =
        version > 0
            && catalog != null
            && catalog.logId().equals(logId)
            && version <= catalog.live();
    long sound =
        judged ? Math.max(oldestSound, Objects.requireNonNull(catalog).undone() + 1) : to.version();
    return new ServedNote(
        logId, to.version(), Math.min(sound, to.version()), List.copyOf(taken), vetoes);
  }

  ServedNote serving(long served) {
    long sound = served > version ? served : Math.min(oldestSound, served);
    // Only another history takes a host back, and there the numbers mean other builds.
    return new ServedNote(logId, served, sound, steps, served < version ? List.of() : vetoes)
        .keeping(step -> step.version() <= served);
  }

  ServedNote keeping(Predicate<Step> needed) {
    return new ServedNote(
        logId, version, oldestSound, steps.stream().filter(needed).toList(), vetoes);
  }

  ServedNote vetoing(VersionId refused) {
    var all =
        new ArrayList<>(vetoes.size() < MAX_VETOES ? vetoes : vetoes.subList(1, vetoes.size()));
    all.add(refused);
    return new ServedNote(logId, version, oldestSound, steps, all);
  }

  /** Whether the two differ at most in their vetoes. */
  boolean servesAs(ServedNote other) {
    return other.equals(new ServedNote(logId, version, oldestSound, steps, other.vetoes));
  }

  byte[] toBytes() {
    return FieldWriter.toBytes(FORMAT, this::write);
  }

  static ServedNote fromBytes(byte[] bytes) {
    return Decoder.whole(
        bytes,
        in -> {
          int format = in.format("served", 1, FORMAT);
          return format == FORMAT ? read(in.fields()) : decode(in, format);
        });
  }

  private void write(FieldWriter out) {
    out.uuid(1, logId).uint(2, version).uint(3, oldestSound);
    out.messages(4, steps, ServedNote::writeStep).messages(5, vetoes, VersionId::write);
  }

  private static ServedNote read(FieldReader in) {
    return new ServedNote(
        in.uuid(1),
        in.uint(2),
        in.uint(3),
        in.messages(4, ServedNote::readStep),
        in.messages(5, VersionId::read));
  }

  private static void writeStep(Step step, FieldWriter out) {
    out.uint(1, step.version()).message(2, step.commit()::write).message(3, step.transfer()::write);
  }

  private static Step readStep(FieldReader in) {
    return step(in.uint(1), in.message(2, EpochHistory::read), in.message(3, Transfer::read));
  }

  /** As releases up to 0.3.0 stored it. */
  private static ServedNote decode(Decoder in, int format) {
    UUID logId = in.uuid();
    long version = in.varint();
    // Format 1 has the last veto here, which its release promised to have reviewed again.
    long third = in.varint();
    long oldestSound = format == 1 ? version : third;
    List<Step> steps =
        in.list(each ->
            step(
                each.varint(),
                Step.publishedAt(format < 3 ? 0 : each.varint()),
                Transfer.decode(each)));
    List<VersionId> vetoes =
        format < 3 ? List.of() : in.list(each -> new VersionId(each.varint(), Point.NONE));
    return new ServedNote(logId, version, oldestSound, steps, vetoes);
  }

  private static Step step(long version, EpochHistory commit, Transfer transfer) {
    Step step =
        transfer.base() == 0 ? Step.snapshot(version, transfer) : Step.delta(version, transfer);
    return step.committedIn(commit);
  }
}
