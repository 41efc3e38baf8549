package io.tidemark.experiments.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Batch;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Encoder;
import io.tidemark.net.SystemClock;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.Workload;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The rig's table and its uneven traffic, as chunks and batches. */
final class Data {
  final List<Batch> log = new ArrayList<>();
  private final Workload workload;
  private final Map<Integer, List<Integer>> keysByShard;
  private final List<RowChunk> snapshot;

  Data(int rows, int changes, int batchChanges) {
    workload = new Workload(1, rows);
    keysByShard =
        IntStream.range(0, rows)
            .boxed()
            .collect(
                Collectors.groupingBy(number -> Shards.of(workload.key(number).getBytes(UTF_8))));
    snapshot = chunks((_, _) -> true);
    List<Write> writes =
        IntStream.range(0, changes / batchChanges)
            .parallel()
            .mapToObj(batch ->
                Write.of(
                    LongStream.range((long) batch * batchChanges, (batch + 1L) * batchChanges)
                        .mapToObj(number -> Changes.of(workload, number))
                        .toList()))
            .toList();
    for (Write write : writes) {
      long chain = log.isEmpty() ? Batch.FIRST_CHAIN : log.getLast().chain();
      log.add(Batch.of((long) log.size() * batchChanges, chain, 0, List.of(write)));
    }
  }

  /** The whole rows that a build changes. */
  List<RowChunk> delta(double share) {
    return chunks((number, tags) -> {
      var before = Map.copyOf(tags);
      workload.rebuild(number, tags, new Churn(1, share, false));
      return !tags.equals(before);
    });
  }

  /** The rows that pass a test, which may change them. */
  private List<RowChunk> chunks(BiPredicate<Integer, Map<String, String>> taken) {
    return IntStream.range(0, Shards.COUNT)
        .parallel()
        .mapToObj(shard -> {
          var entries = new Encoder();
          for (int number : keysByShard.getOrDefault(shard, List.of())) {
            Map<String, String> tags = Objects.requireNonNull(workload.initialRow(number));
            if (taken.test(number, tags)) {
              addRow(entries, workload.key(number).getBytes(UTF_8), Tags.of(tags));
            }
          }
          return new RowChunk(shard, shard + 1, entries.toBytes());
        })
        .toList();
  }

  static void addRow(Encoder entries, byte[] key, Tags tags) {
    Encoder row = new Encoder().bytes(key).raw(tags.encoded());
    RowChunk.addRow(entries, row.array(), 0, row.length());
  }

  /** A table of version 1 that has the rows of these shards. */
  Table load(IntPredicate shards) {
    var table = new Table(TableSettings.defaults(), SystemClock.INSTANCE);
    Stage stage = table.stage(1, 0);
    snapshot.stream()
        .gather(
            Gatherers.mapConcurrent(
                8,
                (RowChunk chunk) ->
                    table.prepare(
                        shards.test(chunk.firstShard())
                            ? chunk
                            : new RowChunk(chunk.firstShard(), chunk.endShard(), new byte[0]))))
        .forEachOrdered(prepared -> {
          stage.startReplacing(prepared);
          while (stage.fill(Integer.MAX_VALUE)) {}
        });
    stage.switchOver();
    return table;
  }

  static double seconds(Runnable work) {
    long start = System.nanoTime();
    work.run();
    return (double) (System.nanoTime() - start) / 1e9;
  }
}
