package io.tidemark.api.publish;

import java.util.List;

/**
 * The last line of {@code GET /v1/revert}, under the name {@code revert}.
 *
 * @param changes how many the writer made in the period, erasures apart
 * @param rows how many differ without them
 * @param contested how many tags a later build has changed too, or may have, which {@code
 *     over_builds} decides
 * @param contestedRows how many rows have those
 * @param barred how many keys stay as they are because their erasure stands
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
    boolean needsVersion) {
  public static final String PATH = "/v1/revert";

  /** Both are in quotes, and may be cut short. */
  public record Place(String key, String tag) {
    /** In place of a tag, for a row that is in doubt though none of its tags would differ. */
    public static final String ROW = "";
  }
}
