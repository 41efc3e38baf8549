package io.tidemark.reads;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.reads.stores.Wanted;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.Workload;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The workload's table as chunks, and a fingerprint of each answer that a reader should get. */
final class Dataset {
  /** The tag that single-tag reads ask for. It sorts about three fifths of the way into a row. */
  static final String TAG = "seen";

  private static final int CHUNKS_AHEAD = 64;
  private static final int WANTED_NAMES = 20;

  final Workload workload;

  /** By key number, filled as the chunks are made. */
  final int[] rowPrints;

  final int[] tagPrints;
  final int[] matchPrints;
  final Wanted wanted;
  final int[] nextRowPrints;
  private final boolean deadlines;
  private final int[][] keysByShard = new int[Shards.COUNT][];

  Dataset(Workload workload) {
    this(workload, false);
  }

  Dataset(Workload workload, boolean deadlines) {
    this.deadlines = deadlines;
    this.workload = workload;
    rowPrints = new int[workload.rows()];
    tagPrints = new int[workload.rows()];
    matchPrints = new int[workload.rows()];
    wanted = wanted(workload);
    nextRowPrints = new int[workload.rows()];
    int[] shards =
        IntStream.range(0, workload.rows()).parallel().map(key -> Shards.of(key(key))).toArray();
    var counts = new int[Shards.COUNT];
    Arrays.stream(shards).forEach(shard -> counts[shard]++);
    Arrays.setAll(keysByShard, shard -> new int[counts[shard]]);
    for (int key = 0; key < shards.length; key++) {
      keysByShard[shards[key]][--counts[shards[key]]] = key;
    }
  }

  /** The two counters, which every row has, and names drawn as often as rows have them. */
  private static Wanted wanted(Workload workload) {
    var random = new SplittableRandom(workload.seed());
    var names = new TreeSet<>(List.of(TAG, "clicks"));
    // Small rows have fewer names.
    for (int draws = 0; draws < 1000 && names.size() < WANTED_NAMES; draws++) {
      var row = Objects.requireNonNull(workload.initialRow(random.nextInt(workload.rows())));
      names.add(List.copyOf(row.keySet()).get(random.nextInt(row.size())));
    }
    return new Wanted(List.copyOf(names));
  }

  /** Never 0. */
  static int fingerprint(long match) {
    return (int) match << 1 | 1;
  }

  byte[] key(int number) {
    return workload.key(number).getBytes(UTF_8);
  }

  /** Cheap enough for a timed loop: the length, and bytes from the end and the middle. Never 0. */
  static int fingerprint(byte[] bytes, int length) {
    return length <= 0
        ? length - 1
        : length << 16 | (bytes[length - 1] & 0xFF) << 8 | (bytes[length / 2] & 0xFF);
  }

  private static int fingerprint(byte[] bytes) {
    return fingerprint(bytes, bytes.length);
  }

  Iterator<RowChunk> snapshot() {
    return chunks(
            (key, entries) -> {
              Map<String, String> row = Objects.requireNonNull(workload.initialRow(key));
              rowPrints[key] = addRow(entries, key, row);
              matchPrints[key] = fingerprint(wanted.match(Tags.of(row).cursor()));
              tagPrints[key] = fingerprint(Objects.requireNonNull(row.get(TAG)).getBytes(UTF_8));
            })
        .iterator();
  }

  /** A nightly build's whole table. */
  Iterator<RowChunk> rebuilt(Churn churn) {
    return chunks(
            (key, entries) -> {
              Map<String, String> row = Objects.requireNonNull(workload.initialRow(key));
              workload.rebuild(key, row, churn);
              addRow(entries, key, row);
            })
        .iterator();
  }

  /** The rows that a nightly build changes, as of position 0. Comes after the snapshot. */
  List<RowChunk> delta(Churn churn) {
    return chunks(
            (key, entries) -> {
              Map<String, String> row = Objects.requireNonNull(workload.initialRow(key));
              var before = new HashMap<>(row);
              workload.rebuild(key, row, churn);
              nextRowPrints[key] = row.equals(before) ? rowPrints[key] : addRow(entries, key, row);
            })
        .toList();
  }

  private int addRow(Encoder entries, int key, Map<String, String> row) {
    byte[] tags = (deadlines ? withDeadlines(key, row) : Tags.of(row)).encoded();
    Encoder encoded = new Encoder(tags.length + 32).bytes(key(key)).raw(tags);
    RowChunk.addRow(entries, encoded.array(), 0, encoded.length());
    return fingerprint(tags);
  }

  /** Each tag expires in some second of a month that is far ahead. */
  private static Tags withDeadlines(int key, Map<String, String> row) {
    var random = new SplittableRandom(key);
    var tags = new Tags.Builder();
    row.forEach((name, value) ->
        tags.put(
            name.getBytes(UTF_8),
            value.getBytes(UTF_8),
            4_000_000_000L + random.nextInt(30 * 86_400)));
    return tags.build();
  }

  private Stream<RowChunk> chunks(BiConsumer<Integer, Encoder> writer) {
    return IntStream.range(0, Shards.COUNT)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                CHUNKS_AHEAD,
                shard -> {
                  var entries = new Encoder();
                  Arrays.stream(keysByShard[shard]).forEach(key -> writer.accept(key, entries));
                  return new RowChunk(shard, shard + 1, entries.toBytes());
                }));
  }
}
