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

  Replay(Lookahead lookahead, Predicate<Change> concernsStage, Groups held) {
    this.held = held;
    this.lookahead = lookahead;
    this.concernsStage = concernsStage;
  }

  /** Picks out the changes that may concern the stage, and works out their rows. */
  public void prepare(List<Change> all) {
    List<Change> picked = all.stream().filter(concernsStage).toList();
    changes = picked.size();
    lookahead.of(RowChanges.group(picked, held)).run();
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
