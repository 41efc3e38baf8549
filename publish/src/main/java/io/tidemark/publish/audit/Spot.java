package io.tidemark.publish.audit;

import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.publish.rows.EncodedRow;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One tag of one row, or whether the row exists. Names and values are read as Latin-1. */
record Spot(EncodedRow key, String name) {
  /** Names the row's existence. Latin-1 lacks it. */
  static final String ROW = "\u2203";

  /** A row has one vote, so more of its tags add little. */
  private static final int TAGS_OF_A_CHANGE = 3;

  /** The first few spots that a change writes. */
  static List<Spot> of(Change change) {
    EncodedRow key = EncodedRow.ofKey(change.key());
    if (change.op().effect() == Change.Op.DELETE) {
      return List.of(new Spot(key, ROW));
    }
    var spots = new ArrayList<Spot>();
    for (TagCursor tag = change.tags().cursor(); spots.size() < TAGS_OF_A_CHANGE && tag.next(); ) {
      spots.add(new Spot(key, RowHistory.name(tag)));
    }
    return spots;
  }

  boolean isRow() {
    return name.equals(ROW);
  }

  static boolean removes(Change change) {
    Change.Op op = change.op().effect();
    return op == Change.Op.DELETE || op == Change.Op.REMOVE_TAGS;
  }

  /** What a change to its row, other than an increment, leaves here if it writes here at all. */
  @Nullable String after(Change change) {
    if (removes(change)) {
      return null;
    }
    for (TagCursor tag = change.tags().cursor(); !isRow() && tag.next(); ) {
      if (RowHistory.name(tag).equals(name)) {
        return RowHistory.value(tag);
      }
    }
    return isRow() ? "" : null;
  }
}
