package io.tidemark.store;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Drives a {@link Replay}, in runs of any length and with its tasks done in any order. */
final class Pass {
  private final Replay replay;
  private final RandomGenerator random;
  private final List<Runnable> tasks = new ArrayList<>();

  Pass(Stage stage, List<Change> changes, long through, RandomGenerator random) {
    this.random = random;
    replay = stage.startReplay();
    for (int from = 0, to; from < changes.size(); from = to) {
      to = from + 1 + random.nextInt(changes.size() - from);
      replay.add(replay.sort(changes.subList(from, to).stream().map(Pass::batchOf).toList()));
    }
    replay.endAt(through);
  }

  private static BatchIndex batchOf(Change change) {
    Write write = Write.of(List.of(change));
    return BatchIndex.of(Batch.of(0, 0, 0, List.of(write.at(change.time()))));
  }

  /** Hands out a task, does one, or links some rows. */
  void step() {
    Runnable task = random.nextBoolean() ? replay.nextTask(4) : null;
    if (task != null) {
      tasks.add(task);
    } else if (!tasks.isEmpty() && random.nextBoolean()) {
      tasks.remove(random.nextInt(tasks.size())).run();
    } else {
      replay.work(1 + random.nextInt(200));
    }
  }

  /** Goes on to the end, with something else done between any two steps. */
  void finish(Runnable between) {
    while (!replay.isLinked()) {
      step();
      between.run();
    }
    while (!replay.finish(100)) {
      between.run();
    }
  }
}
