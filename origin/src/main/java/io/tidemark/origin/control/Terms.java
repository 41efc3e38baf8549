package io.tidemark.origin.control;

import io.tidemark.api.publish.FormerReverts;
import io.tidemark.api.publish.Reverted;
import io.tidemark.api.write.Copy;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import org.jspecify.annotations.Nullable;

/**
 * What was asked for with a version.
 *
 * @param id under which a retry finds the version; empty if there is none
 * @param rollbackOf the version whose content it restores; 0 for a build
 * @param hold whether the rollout pauses after the canaries
 * @param oneWave whether the whole fleet switches at once, without canaries
 * @param basis null for a rollback, and for a version that 0.1.0 published
 * @param ageMillis how old its table was by then, if that was restored or followed
 * @param publisher who sent it, as a writer is named; empty if that is not known
 * @param reverted null unless it is a revert
 * @param formerReverts null unless it is a copy of a table in which reverts stand
 */
public record Terms(
    String id,
    long rollbackOf,
    boolean hold,
    boolean oneWave,
    @Nullable Basis basis,
    long ageMillis,
    String publisher,
    @Nullable Reverted reverted,
    @Nullable FormerReverts formerReverts) {
  private static final int ONE_WAVE = 1;
  private static final int HAS_BASIS = 2;
  private static final int HAS_AGE = 4;

  public Terms(
      String id,
      long rollbackOf,
      boolean hold,
      boolean oneWave,
      @Nullable Basis basis,
      long ageMillis) {
    this(id, rollbackOf, hold, oneWave, basis, ageMillis, "", null, null);
  }

  public Terms(String id, long rollbackOf, boolean hold, boolean oneWave, @Nullable Basis basis) {
    this(id, rollbackOf, hold, oneWave, basis, 0);
  }

  public Terms(String id, long rollbackOf, boolean hold, boolean oneWave) {
    this(id, rollbackOf, hold, oneWave, null);
  }

  /** See {@link Basis#edits}. */
  public @Nullable Transfer edits() {
    return basis == null ? null : basis.edits();
  }

  /**
   * Whether every logged change must fit it. A rollback must go through, and a followed cluster
   * judges its own builds.
   */
  public boolean mustFit() {
    return rollbackOf == 0 && !Copy.VERSION_ID.matcher(id).matches();
  }

  /** A name needs the feature {@code release-5}. */
  public Terms by(String name) {
    return new Terms(
        id, rollbackOf, hold, oneWave, basis, ageMillis, name, reverted, formerReverts);
  }

  Terms with(Basis other) {
    return new Terms(
        id, rollbackOf, hold, oneWave, other, ageMillis, publisher, reverted, formerReverts);
  }

  void write(FieldWriter out) {
    out.string(1, id).uint(2, rollbackOf).bool(3, hold).bool(4, oneWave);
    out.message(5, basis, Basis::write)
        .uint(6, ageMillis)
        .string(20, publisher)
        .message(21, reverted, Reverted::write)
        .message(22, formerReverts, FormerReverts::write);
  }

  static Terms read(FieldReader in) {
    return new Terms(
        in.string(1),
        in.uint(2),
        in.bool(3),
        in.bool(4),
        in.optionalMessage(5, Basis::read),
        in.uint(6),
        in.string(20),
        in.optionalMessage(21, Reverted::read),
        in.optionalMessage(22, FormerReverts::read));
  }

  /** The first format has a boolean for the flags, and so reads the same way. */
  static Terms decode(Decoder in) {
    String id = in.string();
    long rollbackOf = in.varint();
    boolean hold = in.bool();
    int flags = in.upTo(ONE_WAVE | HAS_BASIS | HAS_AGE);
    Basis basis = (flags & HAS_BASIS) == 0 ? null : Basis.decode(in);
    return new Terms(
        id,
        rollbackOf,
        hold,
        (flags & ONE_WAVE) != 0,
        basis,
        (flags & HAS_AGE) == 0 ? 0 : in.varint());
  }
}
