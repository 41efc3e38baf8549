package io.tidemark.publish.audit;

import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.upload.BuiltRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How likely a build is to hold a value without reflecting the change that set it. */
final class Odds {
  private static final double MIN = 0.01;

  private static final int ENOUGH_REWRITES = 10;

  private record Value(String name, int hash) {}

  private static final class Rewrites {
    int all;
    int same;
  }

  private final Map<Value, Integer> holders = new HashMap<>();
  private final Map<String, Rewrites> rewrites = new HashMap<>();
  private final Rewrites allRewrites = new Rewrites();
  private int referenceRows;
  private int referenceTags;

  /** Counts a random sample of the build's rows, until enough is known. */
  void addReferences(List<EncodedRow> rows) {
    for (var all = rows.iterator(); all.hasNext() && referenceTags < BuiltRows.REFERENCE_TAGS; ) {
      EncodedRow row = all.next();
      addReference(RowHistory.cells(row.array(), row.tagsOffset(), row.tagsLength(), _ -> true));
    }
  }

  private void addReference(Map<String, String> cells) {
    referenceRows++;
    referenceTags += cells.size();
    cells.forEach(
        (name, value) -> holders.merge(new Value(name, value.hashCode()), 1, Integer::sum));
  }

  /** Counts a change that set a cell whose value was known. */
  void addRewrite(String name, boolean same) {
    for (Rewrites counts :
        List.of(allRewrites, rewrites.computeIfAbsent(name, _ -> new Rewrites()))) {
      counts.all++;
      counts.same += same ? 1 : 0;
    }
  }

  /**
   * The chance of agreement.
   *
   * @param value null for a missing tag or row, which any build may lack
   * @param mayRepeat whether the cell may have held this value already
   */
  double chance(String name, @Nullable String value, boolean mayRepeat) {
    if (value == null) {
      return 1;
    }
    // One holder may be the row in question.
    int others = holders.getOrDefault(new Value(name, value.hashCode()), 1) - 1;
    double chance = Math.max(MIN, (double) others / Math.max(1, referenceRows - 1));
    Rewrites own = rewrites.get(name);
    Rewrites seen = own != null && own.all >= ENOUGH_REWRITES ? own : allRewrites;
    return mayRepeat ? Math.max(chance, seen.same / (seen.all + 1.0)) : chance;
  }
}
