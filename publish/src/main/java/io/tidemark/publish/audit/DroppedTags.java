package io.tidemark.publish.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The tags that a pipeline drops or computes afresh, as its build has none of the values that were
 * logged for them. A burst of those just before the stamp would make it look late.
 */
final class DroppedTags {
  private static final int MIN_CELLS = 10;
  private static final double MAX_HELD = 0.05;

  private static final class Tally {
    int cells;

    /** Beyond chance. */
    double held;
  }

  private final Map<String, Tally> tallies = new HashMap<>();

  /** Counts a cell, if it changed by a place up to which the build is taken to reflect the log. */
  void see(Cell cell, long place) {
    Cell.Step last = cell.changesIn(Cell.BEFORE, place) ? cell.at(place) : null;
    if (last != null && last.chance() <= Evidence.TELLING) {
      boolean any =
          cell.steps.stream().anyMatch(step -> step.agrees() && step.chance() <= Evidence.TELLING);
      Tally tally = tallies.computeIfAbsent(cell.name, _ -> new Tally());
      tally.cells++;
      tally.held += (any ? 1 : 0) - last.chance();
    }
  }

  /** A row's other cells. One that lacks such a tag is not the whole row that was logged either. */
  List<Cell> kept(List<Cell> row) {
    return row.stream().noneMatch(this::isDropped)
        ? row
        : row.stream()
            .filter(cell -> !isDropped(cell) && !cell.name.equals(RowHistory.WHOLE))
            .toList();
  }

  private boolean isDropped(Cell cell) {
    Tally tally = tallies.get(cell.name);
    return tally != null && tally.cells >= MIN_CELLS && tally.held < MAX_HELD * tally.cells;
  }
}
