package io.tidemark.api.publish;

import java.util.List;
import java.util.Objects;

/**
 * The last line of {@code GET /v1/revert}, under the name {@code revert}.
 *
 * @param changes how many the writer made in the period, erasures apart
 * @param rows how many differ without them
 * @param contested how many tags a later build has changed too, or may have, which {@code
 *     over_builds} decides
 * @param contestedRows how many rows have those
 * @param barred how many keys are left because their erasure stands, or other changes would not fit
 * @param readAgain the sources of those changes, if the nightly job reads sources itself
 * @param needsVersion whether a row differs, or no earlier revert has recorded those changes. A job
 *     that lacks them is refused only by that record
 */
public record RevertReport(
    Reverted reverted,
    long changes,
    long rows,
    long contested,
    long contestedRows,
    List<Place> contestedSamples,
    long barred,
    List<String> barredSamples,
    List<String> readAgain,
    Boolean needsVersion) {
  public static final String PATH = "/v1/revert";

  public RevertReport {
    // An origin of release 0.5.0 does not say.
    needsVersion = Objects.requireNonNullElse(needsVersion, changes > 0);
  }

  /** Both are in quotes, and may be cut short. */
  public record Place(String key, String tag) {
    /** In place of a tag, for a row that is in doubt though none of its tags would differ. */
    public static final String ROW = "";
  }
}
