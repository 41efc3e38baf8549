package io.tidemark.reads;

import io.tidemark.client.watch.Watch;
import io.tidemark.client.watch.WatchEvent;
import io.tidemark.client.watch.WatchOptions;
import io.tidemark.client.watch.WatchSource;
import io.tidemark.core.Change;
import io.tidemark.core.io.Clock;
import io.tidemark.net.SystemClock;
import io.tidemark.reads.stores.TidemarkStore;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.Workload;
import io.tidemark.rig.workload.WorkloadOptions;
import io.tidemark.store.Stage;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** One thread is the table's writer and its watchers in turn, so that each side is timed alone. */
@Command(name = "watch", description = "What watching costs the table's writer, and the watcher.")
final class WatchCommand implements Runnable, WatchSource {
  private static final int STEP_CHANGES = 40;
  private static final int STEPS = 5000;

  @Mixin private WorkloadOptions workload;

  private final TidemarkStore store = new TidemarkStore();

  @Override
  public void run() {
    Workload load = workload.workload();
    var data = new Dataset(load);
    try (store) {
      store.load(data.snapshot());
      passes(data);
      steps(null, load, 1, "", true);
      steps("no watcher", load, 0, "", true);
      steps("one, of no row", load, 1, "no such key", true);
      steps("one, of all rows", load, 1, "", true);
      steps("one that has stopped", load, 1, "", false);
      steps("four, of all rows", load, 4, "", true);
    }
  }

  private void passes(Dataset data) {
    try (var all = new Watch(this, WatchOptions.prefix(""));
        var one = new Watch(this, WatchOptions.prefix(data.key(0)))) {
      if (pass("first state, all rows", all) != store.table().rows()) {
        throw new AssertionError("the first state lacks rows");
      }
      pass("first state, a prefix", one);
      Stage stage = store.table().stage(2, 0);
      data.delta(new Churn(1, 0.01, false)).forEach(stage::overlay);
      stage.switchOver();
      pass("a build of 1%, all rows", all);
      pass("a build of 1%, a prefix", one);
    }
  }

  private static long pass(String name, Watch watch) {
    long start = System.nanoTime();
    long rows = drain(watch);
    System.out.printf(
        Locale.ROOT, "%s: %,d rows in %,.0f ms%n", name, rows, (System.nanoTime() - start) / 1e6);
    return rows;
  }

  private static long drain(Watch watch) {
    long rows = 0;
    for (WatchEvent event; (event = watch.poll()) != null; ) {
      rows += event instanceof WatchEvent.Changed ? 1 : 0;
    }
    return rows;
  }

  /** With no name, it only warms up. */
  private void steps(
      @Nullable String name, Workload load, int watchers, String prefix, boolean reads) {
    List<Watch> watches =
        Stream.generate(() -> new Watch(this, WatchOptions.prefix(prefix).changesOnly()))
            .limit(watchers)
            .toList();
    watches.forEach(WatchCommand::drain);
    long writing = 0;
    long watching = 0;
    for (int step = 0; step < STEPS; step++) {
      while (store.work()) {}
      long first = store.table().position();
      List<Change> changes =
          LongStream.range(first, first + STEP_CHANGES)
              .mapToObj(number -> Changes.of(load, number))
              .toList();
      long start = System.nanoTime();
      store.apply(changes);
      long applied = System.nanoTime();
      if (reads) {
        watches.forEach(WatchCommand::drain);
      }
      writing += applied - start;
      watching += System.nanoTime() - applied;
    }
    watches.forEach(Watch::close);
    if (name != null) {
      double scale = 1e3 * STEPS * STEP_CHANGES;
      System.out.printf(
          Locale.ROOT,
          "%s: a change takes the writer %.2f us, and watchers %.2f%n",
          name,
          writing / scale,
          watching / scale);
    }
  }

  @Override
  public Written served() {
    return new Written(store.table(), Runnable::run);
  }

  @Override
  public String reason() {
    return "";
  }

  @Override
  public Clock clock() {
    return SystemClock.INSTANCE;
  }
}
