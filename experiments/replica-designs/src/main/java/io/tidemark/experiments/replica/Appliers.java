package io.tidemark.experiments.replica;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.digest.Digest;
import io.tidemark.store.Table;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies a backlog in steps of 1,000 changes, which are already unpacked, on up to four cores. */
public final class Appliers {
  private static final int CORES = 4;
  private static final int RUNS = 3;

  private Appliers() {}

  /** Takes the numbers of rows and of changes. */
  public static void main(String[] args) {
    var data = new Data(Integer.parseInt(args[0]), Integer.parseInt(args[1]), 1000);
    List<List<Change>> steps = data.log.parallelStream().map(Batch::changes).toList();
    var digests = new HashSet<Digest>();
    System.out.println("design          changes/s  CPU us a change");
    try (var pool = new ForkJoinPool(CORES - 1)) {
      for (int run = 0; run < RUNS; run++) {
        digests.add(oneWriter("one thread   ", data, steps, null));
        digests.add(oneWriter("with helpers ", data, steps, pool));
        digests.add(writerForEachGroup(data, steps, pool));
      }
    }
    if (digests.size() != 1) {
      throw new IllegalStateException("the designs gave different tables");
    }
  }

  /** The product's design. */
  private static Digest oneWriter(
      String label, Data data, List<List<Change>> steps, @Nullable Executor helpers) {
    try (Table table = data.load(_ -> true)) {
      if (helpers != null) {
        table.helpedBy(helpers);
      }
      time(label, steps, step -> table.apply(step, table.position() + step.size()));
      return table.digest();
    }
  }

  /**
   * Each group of shards has its own writer, allocator and dictionary. A step ends when all have
   * finished it. Showing it to views at once, which the product would need, is left out.
   */
  private static Digest writerForEachGroup(Data data, List<List<Change>> steps, Executor pool) {
    List<Table> tables =
        IntStream.range(0, CORES)
            .mapToObj(group -> data.load(shard -> shard % CORES == group))
            .toList();
    time(
        "four writers ",
        steps,
        step -> {
          Map<Integer, List<Change>> parts =
              step.stream()
                  .collect(Collectors.groupingBy(change -> Shards.of(change.key()) % CORES));
          long through = tables.getFirst().position() + step.size();
          IntConsumer write =
              group -> tables.get(group).apply(parts.getOrDefault(group, List.of()), through);
          var others =
              IntStream.range(1, CORES)
                  .mapToObj(group -> CompletableFuture.runAsync(() -> write.accept(group), pool))
                  .toList();
          write.accept(0);
          others.forEach(CompletableFuture::join);
        });
    Digest sum = tables.stream().map(Table::digest).reduce(Digest.ZERO, Digest::plus);
    tables.forEach(Table::close);
    return sum;
  }

  private static void time(String label, List<List<Change>> steps, Consumer<List<Change>> apply) {
    double changes = steps.stream().mapToDouble(List::size).sum();
    double before = cpuSeconds();
    double seconds = Data.seconds(() -> steps.forEach(apply));
    System.out.printf(
        "%s %11.0f %16.2f%n", label, changes / seconds, (cpuSeconds() - before) * 1e6 / changes);
  }

  private static double cpuSeconds() {
    return (double) ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
  }
}
