package io.tidemark.publish.roll;

import io.tidemark.core.Change;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.KeyFilter;
import io.tidemark.publish.rows.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one partition of a table needs from a stretch of the log. The stretch comes in pieces, and a
 * change in the last can decide the fate of one in the first, so all are surveyed before any is
 * applied.
 */
public final class Shortfall {
  /** A partition's changes, which can be read any number of times. */
  public interface Stretch {
    /** It may leave out the keys that are not {@code needed}. A piece is valid during its call. */
    void forEachPiece(@Nullable KeyFilter needed, Consumer<List<Logged>> reader);

    default void forEachPiece(Consumer<List<Logged>> reader) {
      forEachPiece(null, reader);
    }

    /** The same, but in order only for each key, and across the fences of {@link KeyRuns}. */
    default void forEachRun(long[] fences, Consumer<List<Logged>> reader) {
      forEachPiece(reader);
    }
  }

  private static final int FILTERED_KEYS = 1 << 13;

  private final Stamp stamp;
  private final Doubts doubts;
  private final Rows table;
  private final Map<EncodedRow, CrossedChanges> crossings = new HashMap<>();

  Shortfall(Stretch stretch, Stamp stamp, Doubts doubts, Rows table) {
    this.doubts = doubts;
    this.stamp = stamp;
    this.table = table;
    // A stamp by position holds nothing after a change that it lacks.
    KeyFilter suspects = stamp.offsets() == null ? null : suspects(stretch);
    if (suspects != null) {
      stretch.forEachPiece(
          suspects,
          piece ->
              piece.stream()
                  .filter(one -> suspects.mayContain(one.keyHash()))
                  .forEach(this::survey));
      crossings.values().removeIf(row -> !row.crossed());
    }
  }

  /** The keys that may have a change which the stamp holds after one that it lacks; or null. */
  private @Nullable KeyFilter suspects(Stretch stretch) {
    var lacking = new KeyFilter(FILTERED_KEYS);
    var suspects = new KeyFilter(FILTERED_KEYS);
    stretch.forEachPiece(piece -> {
      for (Logged logged : piece) {
        long hash = logged.keyHash();
        if (stamp.lacks(logged)) {
          lacking.add(hash);
        } else if (lacking.mayContain(hash)) {
          suspects.add(hash);
        }
      }
    });
    return suspects.isEmpty() ? null : suspects;
  }

  private void survey(Logged logged) {
    EncodedRow key = EncodedRow.ofKey(logged.change().key());
    boolean lacking = stamp.lacks(logged);
    CrossedChanges row =
        lacking
            ? crossings.computeIfAbsent(key, _ -> new CrossedChanges(logged.position()))
            : crossings.get(key);
    if (row != null) {
      row.survey(logged, lacking, goesByLog(logged));
    }
  }

  /**
   * Whether a crossed row takes this change from the log. An overwrite that the job may not have
   * read would otherwise end the lacking changes before it, and put nothing in their place.
   */
  private boolean goesByLog(Logged logged) {
    return stamp.lacks(logged)
        || (logged.change().op() != Change.Op.INCREMENT && doubts.cover(logged));
  }

  /** What brings the table past the next piece, in order for each row. */
  List<Change> in(List<Logged> piece) {
    var needed = new ArrayList<Change>();
    for (Logged logged : piece) {
      CrossedChanges row =
          crossings.isEmpty() ? null : crossings.get(EncodedRow.ofKey(logged.change().key()));
      if (row != null) {
        row.replace(logged, goesByLog(logged), table, needed);
      } else if (stamp.lacks(logged)) {
        needed.add(logged.change());
      }
    }
    return needed;
  }

  /** The rows that took a change after a later one. */
  Map<EncodedRow, CrossedChanges> reordered() {
    return crossings;
  }
}
