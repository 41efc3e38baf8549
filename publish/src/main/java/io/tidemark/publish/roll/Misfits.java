package io.tidemark.publish.roll;

import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.TagCursor;
import io.tidemark.core.row.RowEditor.Outcome;
import io.tidemark.formats.BytesJson;
import io.tidemark.publish.build.ErasedRows;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one partition that the origin would have refused, had the build been live when
 * they were written. What the log itself brought about is no fault of the build.
 */
public final class Misfits {
  private record Misfit(Change change, Outcome outcome) {}

  private final List<Misfit> found = new ArrayList<>();

  private Map<EncodedRow, CrossedChanges> reordered = Map.of();

  void reordered(Map<EncodedRow, CrossedChanges> rows) {
    reordered = rows;
  }

  /** As {@link Shortfall#reordered} gave them. */
  public Map<EncodedRow, CrossedChanges> reordered() {
    return reordered;
  }

  /** Notes how the last of a row's changes so far went. */
  void see(List<Change> changes, Outcome outcome) {
    Change last = changes.getLast();
    boolean known =
        !found.isEmpty()
            && found.getLast().outcome() == outcome
            && Arrays.equals(found.getLast().change().key(), last.key());
    if (!known && changes.stream().noneMatch(earlier -> overwrites(earlier, last, outcome))) {
      found.add(new Misfit(last, outcome));
    }
  }

  private static boolean overwrites(Change earlier, Change last, Outcome outcome) {
    if (earlier.op().replaces()) {
      return true;
    } else if (earlier.op() == Change.Op.INCREMENT || outcome == Outcome.ROW_TOO_LARGE) {
      return false;
    }
    TagCursor counter = last.tags().cursor();
    counter.next();
    for (TagCursor tag = earlier.tags().cursor(); tag.next(); ) {
      if (tag.compareName(counter) == 0) {
        return true;
      }
    }
    return false;
  }

  /** Explains the first that the base, rolled forward too, did not meet as well; or gives null. */
  public @Nullable String first(Rows next, @Nullable Rows base, ErasedRows erased) {
    for (Misfit misfit : found) {
      EncodedRow key = EncodedRow.ofKey(misfit.change().key());
      EncodedRow row = next.get(key);
      EncodedRow old = base == null ? null : base.get(key);
      boolean spared =
          misfit.outcome() == Outcome.ROW_TOO_LARGE
              ? !isOverfull(row) || isOverfull(old)
              : misfit.outcome() == Outcome.OVERFLOW
                  && row != null
                  && base != null
                  && base.has(row);
      if (!spared && !erased.test().test(misfit.change().key())) {
        return explain(misfit);
      }
    }
    return null;
  }

  public static boolean isOverfull(@Nullable EncodedRow row) {
    return row != null && row.tagsLength() > Limits.ROW_BYTES;
  }

  private static String explain(Misfit misfit) {
    String row = "the build's row " + BytesJson.quote(misfit.change().key());
    if (misfit.outcome() == Outcome.ROW_TOO_LARGE) {
      return row
          + " would pass the limit on a row's size with the changes logged since the stamp: make it smaller";
    }
    TagCursor tag = misfit.change().tags().cursor();
    tag.next();
    String name =
        BytesJson.quote(
            Arrays.copyOfRange(tag.array(), tag.nameOffset(), tag.nameOffset() + tag.nameLength()));
    return misfit.outcome() == Outcome.OVERFLOW
        ? "an increment logged since the stamp would overflow the tag %s in %s".formatted(name, row)
        : "the tag %s in %s is not a whole number, but a change logged since the stamp increments it: write counters as 100, not 100.0"
            .formatted(name, row);
  }
}
