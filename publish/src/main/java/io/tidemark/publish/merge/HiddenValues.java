package io.tidemark.publish.merge;

import io.tidemark.core.Change;
import io.tidemark.publish.merge.Shadow.Touched;
import io.tidemark.publish.rows.EncodedRow;
import java.util.HashMap;
import java.util.Map;

/**
 * Where the changes that a revert leaves out may have hidden a job's values, and no other change
 * has overwritten them since. Comparing rows does not show one that wrote the old value again.
 */
final class HiddenValues {
  /** By key, and then by the step of the build. */
  private final Map<EncodedRow, Map<Integer, Touched>> rows = new HashMap<>();

  void hide(Change change, int step) {
    Shadow.touched(rows, change, step).add(change.op().replaces(), change.tags().cursor());
  }

  /** Takes a change that stays. */
  void overwrite(Change change) {
    if (rows.isEmpty() || change.op() == Change.Op.INCREMENT) {
      return;
    }
    EncodedRow key = EncodedRow.ofKey(change.key());
    if (change.op().effect().replaces()) {
      rows.remove(key);
    } else {
      rows.getOrDefault(key, Map.of())
          .values()
          .forEach(tags -> tags.remove(change.tags().cursor()));
    }
  }

  /** Keeps only what this build's job may have changed. */
  void follow(Shadow.Build build) {
    rows.forEach((key, steps) ->
        steps.computeIfPresent(build.step(), (_, tags) -> build.mayHaveChanged(key, tags)));
  }

  boolean anyIn(EncodedRow key) {
    return rows.getOrDefault(key, Map.of()).values().stream().anyMatch(Touched::any);
  }
}
