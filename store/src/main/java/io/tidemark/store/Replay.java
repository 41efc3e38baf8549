package io.tidemark.store;

import io.tidemark.core.Change;
import io.tidemark.core.Groups;
import java.util.List;
import java.util.function.Predicate;

/** A stretch of the log for {@link Stage#replay(Replay, long)}, which any thread may prepare. */
public final class Replay implements AutoCloseable {
  final Lookahead lookahead;
  private final Predicate<Change> concernsStage;
  private final Groups held;
  private int changes;

  /**
   * The picked changes, if a sweep is among them. Only the writer can tell which rows it alters.
   */
  List<Change> unprepared = List.of();

  /** That of the last change. */
  long time;

  Replay(Lookahead lookahead, Predicate<Change> concernsStage, Groups held) {
    this.held = held;
    this.lookahead = lookahead;
    this.concernsStage = concernsStage;
  }

  /** Picks out the changes that may concern the stage, and works out their rows. */
  public void prepare(List<Change> all) {
    List<Change> picked =
        all.stream()
            .filter(change -> change.op() == Change.Op.SWEEP || concernsStage.test(change))
            .toList();
    changes = picked.size();
    time = all.isEmpty() ? 0 : all.getLast().time();
    if (Sweep.anyIn(picked)) {
      unprepared = picked;
    } else {
      lookahead.of(RowChanges.group(picked, held)).run();
    }
  }

  /** How many changes were picked. */
  public int changes() {
    return changes;
  }

  /** On the writer's thread, whether or not it was prepared or replayed. */
  @Override
  public void close() {
    lookahead.close();
  }
}
