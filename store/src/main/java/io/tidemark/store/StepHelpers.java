package io.tidemark.store;

import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Has other threads work out the rows of a large step while the writer drafts it. */
final class StepHelpers implements AutoCloseable {
  /** Smaller steps come only while one thread keeps up, and are not worth waking another. */
  static final int LEAST_ROWS = 400;

  /** With more, they would only wait for the writer. */
  private static final int MOST = Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 0, 3);

  private final Engine engine;
  private final Executor workers;
  private final Lookahead lookahead;
  private final Lookahead.Tools own;

  private StepHelpers(Engine engine, Executor workers, Lookahead lookahead) {
    this.engine = engine;
    this.workers = workers;
    this.lookahead = lookahead;
    own = engine.borrowTools();
  }

  /**
   * Null if the writer is to work alone.
   *
   * @param staged the shards of a stage that takes the step too, or else the served ones
   */
  static @Nullable StepHelpers start(
      Engine engine, List<RowChanges> rows, Shard[] served, Shard[] staged) {
    Executor workers = engine.helper;
    if (workers == null || MOST == 0 || rows.size() < LEAST_ROWS) {
      return null;
    }
    var lookahead = new Lookahead(engine, (tools, share) -> workOut(tools, share, served, staged));
    var helpers = new StepHelpers(engine, workers, lookahead.of(rows));
    helpers.wake(MOST);
    return helpers;
  }

  /** Each wakes the next, so the writer pays for one, and none is woken with nothing to do. */
  private void wake(int count) {
    workers.execute(() -> {
      if (count > 1 && lookahead.unclaimed() > 4 * Lookahead.SHARE) {
        wake(count - 1);
      }
      lookahead.run();
    });
  }

  @SuppressWarnings("ReferenceEquality")
  private static void workOut(
      Lookahead.Tools tools, List<RowChanges> share, Shard[] served, Shard[] staged) {
    tools.prefetch().images(share, served);
    for (RowChanges row : share) {
      long slot = served[row.shard()].find(row.keyHash, row.key);
      Shard twin = staged[row.shard()];
      long other = twin == served[row.shard()] ? slot : twin.find(row.keyHash, row.key);
      if (other != slot) {
        row.staged = tools.rows().workOut(row, other);
      }
      row.served = tools.rows().workOut(row, slot);
    }
  }

  /** Has the writer work on later rows for as long as this one is not ready, and any are left. */
  void joinUntil(RowChanges row) {
    while (row.served == null && lookahead.unclaimed() > 0 && lookahead.runShare(own)) {}
  }

  @Override
  public void close() {
    lookahead.close();
    engine.giveBack(own);
  }
}
