package io.tidemark.publish.merge;

import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.work.Weight;
import org.jspecify.annotations.Nullable;

/**
 * What is amiss in some partitions of a new version, as {@link Findings} noted it.
 *
 * @param lapsed see {@link BuildExpiry#lapsedBy}
 * @param fittedToBase whether it would have other rows beside another base, or at another position
 * @param newlyOverfull a row that came past the limit and stays so, though no base's is
 * @param misfit in words, a logged change that does not fit it
 */
public record Found(
    @Nullable Ambiguous ambiguous,
    Weight lapsed,
    boolean sawDeadline,
    boolean fittedToBase,
    @Nullable EncodedRow newlyOverfull,
    @Nullable String misfit) {
  /** A row with a counter that can be read in two ways, and its key in quotes. */
  public record Ambiguous(String key, Ambiguity why) {}

  public static final Found NOTHING = new Found(null, Weight.NONE, false, false, null, null);

  public Found plus(Found other) {
    return new Found(
        ambiguous != null ? ambiguous : other.ambiguous,
        lapsed.plus(other.lapsed),
        sawDeadline || other.sawDeadline,
        fittedToBase || other.fittedToBase,
        newlyOverfull != null ? newlyOverfull : other.newlyOverfull,
        misfit != null ? misfit : other.misfit);
  }
}
