package io.tidemark.experiments.replica;

import io.tidemark.core.Batch;
import io.tidemark.core.RowChunk;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Refreshes a table, applies the log, and rolls back, on one thread. */
public final class Rollbacks {
  /** Switches to a stage, and returns how to get the version before as a level stage. */
  private interface Design {
    Supplier<Stage> switchTo(Table table, Stage next, List<RowChunk> delta, List<Batch> log);
  }

  private Rollbacks() {}

  /** Takes the numbers of rows and of changes. */
  public static void main(String[] args) {
    var data = new Data(Integer.parseInt(args[0]), Integer.parseInt(args[1]), 40);
    Digest expected;
    try (Table table = data.load(_ -> true)) {
      follow(table, data.log);
      expected = table.digest();
    }
    System.out.println("churn design   switch s  log s  rollback s  table MB");
    for (double share : List.of(0.01, 0.1, 1.0)) {
      List<RowChunk> delta = data.delta(share);
      String label = "%4.0f%% ".formatted(100 * share);
      measure(label + "staged  ", Rollbacks::keepStaged, data, delta, expected);
      measure(label + "replaced", Rollbacks::keepReplacedRows, data, delta, expected);
    }
  }

  private static void measure(
      String label, Design design, Data data, List<RowChunk> delta, Digest expected) {
    try (Table table = data.load(_ -> true)) {
      Stage next = table.stage(2, 0);
      delta.forEach(next::overlay);
      var back = new ArrayList<Supplier<Stage>>();
      double switching =
          Data.seconds(() -> back.add(design.switchTo(table, next, delta, data.log)));
      while (table.work(10_000)) {}
      double following = Data.seconds(() -> follow(table, data.log));
      long bytes = table.memoryBytes();
      double rollingBack = Data.seconds(() -> back.getFirst().get().switchOver());
      if (!table.digest().equals(expected)) {
        throw new IllegalStateException(label + " gave the wrong table");
      }
      System.out.printf(
          "%s %8.2f %6.2f %11.3f %9d%n",
          label, switching, following, rollingBack, bytes / 1_000_000);
    }
  }

  private static void follow(Table table, List<Batch> log) {
    for (Batch batch : log) {
      table.apply(batch.changes(), batch.through());
      table.work(50);
    }
  }

  /** The product's design. */
  private static Supplier<Stage> keepStaged(
      Table table, Stage next, List<RowChunk> delta, List<Batch> log) {
    Stage before = next.switchOverKeepingServed();
    return () -> before;
  }

  /** Keeps only the rows that the delta replaces, packed, and rolls them forward on demand. */
  private static Supplier<Stage> keepReplacedRows(
      Table table, Stage next, List<RowChunk> delta, List<Batch> log) {
    List<byte[]> replaced;
    try (TableView view = table.newView().open()) {
      replaced = delta.stream().map(chunk -> replacedBy(chunk, view).pack()).toList();
    }
    long position = table.position();
    next.switchOver();
    return () -> {
      Stage before = table.stage(3, position);
      replaced.forEach(chunk -> before.overlay(RowChunk.unpack(chunk)));
      log.stream()
          .gather(Gatherers.windowFixed(100))
          .forEachOrdered(run ->
              before.replay(
                  run.stream().flatMap(batch -> batch.changes().stream()).toList(),
                  run.getLast().through()));
      return before;
    };
  }

  private static RowChunk replacedBy(RowChunk chunk, TableView view) {
    var entries = new Encoder();
    for (var at = chunk.cursor(); at.next(); ) {
      byte[] key =
          Arrays.copyOfRange(chunk.entries(), at.keyOffset(), at.keyOffset() + at.keyLength());
      Data.addRow(entries, key, Objects.requireNonNull(view.get(key)).tags());
    }
    return new RowChunk(chunk.firstShard(), chunk.endShard(), entries.toBytes());
  }
}
