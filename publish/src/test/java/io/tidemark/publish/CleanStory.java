package io.tidemark.publish;

import io.tidemark.publish.log.Stamp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The right table after reverts: the same story, told as if the reverted changes had never been
 * sent, with every job run again on its clean input. It knows nothing of how the product gets
 * there. A value of null is an absent tag.
 */
final class CleanStory {
  record Cell(String key, String tag) {}

  /** It adds {@code by} to its one cell, or if that is 0 overwrites its cells. */
  record Change(long position, String source, long offset, Map<Cell, String> cells, long by) {
    boolean isIn(Stamp stamp) {
      return (stamp.offsets() == null || source.isEmpty())
          ? position <= stamp.at()
          : offset <= stamp.offsets().get(source);
    }
  }

  /**
   * A job copies every cell for which it has no rule.
   *
   * @param read null if it reads a warehouse
   */
  record Job(Stamp stamp, Table read, Map<Cell, UnaryOperator<String>> rules) {
    String run(Cell cell, String value) {
      return rules.getOrDefault(cell, same -> same).apply(value);
    }
  }

  /** A revert is its base, and a rollback its target. */
  sealed interface Table {}

  record First(Map<Cell, String> cells) implements Table {}

  record Hourly(Table base, Job job, long published) implements Table {}

  /**
   * @param reached the position up to which its job had every source's records
   */
  record Nightly(Table base, Job job, long reached) implements Table {}

  final List<Change> log = new ArrayList<>();

  /** Of a cell at a position, without the changes at the {@code gone} positions. */
  String value(Table table, Cell cell, long position, Set<Long> gone) {
    List<Change> changes = changes(cell, one -> one.position <= position, gone);
    return switch (table) {
      case First first -> replay(first.cells.get(cell), cell, changes);
      case Hourly hourly when !hourly.job.rules.containsKey(cell) ->
          value(hourly.base, cell, position, gone);
      case Hourly hourly -> fromCut(hourly.job, cell, changes, gone);
      case Nightly nightly when keeps(nightly, cell, changes) ->
          value(nightly.base, cell, position, gone);
      case Nightly nightly when nightly.job.read != null ->
          fromCut(nightly.job, cell, changes, gone);
      case Nightly nightly -> fromWarehouse(nightly, cell, changes, gone);
    };
  }

  private String fromCut(Job job, Cell cell, List<Change> changes, Set<Long> gone) {
    String built = job.run(cell, value(job.read, cell, job.stamp.at(), gone));
    return replay(built, cell, changes.stream().filter(one -> !one.isIn(job.stamp)).toList());
  }

  /** The last overwrite decides: the job's value stands only if the job had that. */
  private String fromWarehouse(Nightly nightly, Cell cell, List<Change> changes, Set<Long> gone) {
    Job job = nightly.job;
    Change last = changes.stream().filter(one -> one.by == 0).reduce(null, (_, later) -> later);
    List<Change> since =
        changes.stream().filter(one -> last == null || one.position >= last.position).toList();
    if (last != null && !last.isIn(job.stamp)) {
      return replay(null, cell, since);
    }
    String built = job.run(cell, warehouse(nightly, job.stamp, gone).get(cell));
    return replay(built, cell, since.stream().filter(one -> !one.isIn(job.stamp)).toList());
  }

  /** The first table, and the records that a stamp has. */
  Map<Cell, String> warehouse(Table table, Stamp stamp, Set<Long> gone) {
    var cells = new HashMap<>(((First) ancestry(table).getLast()).cells);
    cells.replaceAll(
        (cell, value) -> replay(value, cell, changes(cell, one -> one.isIn(stamp), gone)));
    return cells;
  }

  /** Whether an hourly job that this one has not seen, or not replaced, has a rule for the cell. */
  private static boolean keeps(Nightly nightly, Cell cell, List<Change> changes) {
    Table read = nightly.job.read;
    return ancestry(nightly.base).stream()
        .takeWhile(table -> !table.equals(read))
        .anyMatch(table ->
            table instanceof Hourly hourly
                && hourly.job.rules.containsKey(cell)
                && (read != null
                    || hourly.published >= nightly.reached
                    || changes.stream()
                        .anyMatch(
                            one -> one.source.isEmpty() && one.position <= hourly.published)));
  }

  /** Newest first. */
  static List<Table> ancestry(Table table) {
    var all = new ArrayList<Table>();
    for (Table at = table; at != null; ) {
      all.add(at);
      at = at instanceof Hourly hourly ? hourly.base : at instanceof Nightly one ? one.base : null;
    }
    return all;
  }

  private List<Change> changes(Cell cell, Predicate<Change> wanted, Set<Long> gone) {
    return log.stream()
        .filter(one -> one.cells.containsKey(cell) && !gone.contains(one.position))
        .filter(wanted)
        .toList();
  }

  private static String replay(String first, Cell cell, List<Change> changes) {
    String value = first;
    for (Change change : changes) {
      value =
          change.by == 0
              ? change.cells.get(cell)
              : "" + (change.by + (value == null ? 0 : Long.parseLong(value)));
    }
    return value;
  }
}
