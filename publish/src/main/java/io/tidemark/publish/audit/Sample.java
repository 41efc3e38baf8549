package io.tidemark.publish.audit;

import io.tidemark.api.publish.Partitions;
import io.tidemark.publish.build.LiveRows;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.KeyFilter;
import io.tidemark.publish.upload.BuiltRows;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Workers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * Every change, within a stretch of log, to the keys of the first few partitions. It thins itself
 * by giving up partitions, so that it stays small and few of the build's partitions need be read.
 */
final class Sample {
  private static final int MAX_WEIGHT = 150_000;

  /** A key this hot would crowd out thousands of others, for one vote. */
  private static final int MAX_ROW_WEIGHT = MAX_WEIGHT / 16;

  private final Map<EncodedRow, RowHistory> rows = new HashMap<>();
  private final Set<EncodedRow> tooHot = new HashSet<>();
  private final AtomicInteger partitions;
  private int weight;

  Sample(int partitions) {
    this.partitions = new AtomicInteger(partitions);
  }

  /** Whether it may still take the key with this hash. Safe on any thread. */
  boolean wants(long keyHash) {
    return Partitions.of(keyHash) < partitions.get();
  }

  void add(Logged change) {
    if (Partitions.of(change.change().key()) >= partitions.get()) {
      return;
    }
    EncodedRow key = EncodedRow.ofKey(change.change().key());
    if (tooHot.contains(key)) {
      return;
    }
    RowHistory row = rows.computeIfAbsent(key, _ -> new RowHistory());
    weight += row.add(change);
    if (row.weight() > MAX_ROW_WEIGHT) {
      weight -= row.weight();
      rows.remove(key);
      tooHot.add(key);
    }
    while (weight > MAX_WEIGHT) {
      partitions.set(partitions.get() * 3 / 4);
      rows.keySet().removeIf(other -> !wants(other.hash()));
      weight = rows.values().stream().mapToInt(RowHistory::weight).sum();
    }
  }

  void drop(Predicate<byte[]> keys) {
    rows.keySet().removeIf(row -> keys.test(row.key()));
  }

  /** Works out what the sampled counters held, from the live table and the log up to it. */
  void anchorCounters(SeamAudit audit, long through) {
    var counted = new HashMap<>(rows);
    counted.values().removeIf(row -> !row.hasCounters());
    LiveRows.State state =
        counted.isEmpty()
            ? null
            : audit
                .live()
                .read(
                    counted.keySet(),
                    (key, tag) -> Objects.requireNonNull(counted.get(key)).counts(tag),
                    through,
                    audit.job());
    if (state != null) {
      var keys = new KeyFilter(counted.size());
      counted.keySet().forEach(key -> keys.add(key.hash()));
      audit.readAll(
          new Log.Range(through, state.position(), keys.predicate()),
          logged -> {
            RowHistory row = counted.get(EncodedRow.ofKey(logged.change().key()));
            if (row != null) {
              row.follow(logged.change());
            }
          });
      state.rows().forEach((key, tags) -> Objects.requireNonNull(counted.get(key)).anchor(tags));
    }
  }

  /** Looks the sampled keys up in the build, and gives the evidence for each strand. */
  Map<Strand, Evidence> weigh(BuiltRows build, Stamp stamp, Workers workers, Job job) {
    var odds = new Odds();
    rows.values().forEach(row -> row.replay(odds));
    var built = new HashMap<EncodedRow, Map<String, String>>();
    build.look(
        List.copyOf(rows.keySet()),
        Partitions.COUNT,
        workers,
        job,
        seen -> {
          seen.unknown().forEach(rows::remove);
          seen.rows()
              .forEach(row ->
                  built.put(
                      EncodedRow.ofKey(row.key()),
                      Objects.requireNonNull(rows.get(row)).cellsIn(row)));
          odds.addReferences(seen.references());
        });
    var evidence = new HashMap<Strand, Evidence>();
    rows.forEach((key, row) ->
        row.compare(built.getOrDefault(key, Map.of()), stamp, odds)
            .forEach((strand, cells) ->
                evidence
                    .computeIfAbsent(
                        strand, _ -> new Evidence(stamp.end(strand.axis()), strand.counters()))
                    .add(cells)));
    return evidence;
  }
}
