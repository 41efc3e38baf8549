package io.tidemark.rig.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.Tick;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.rig.workload.TimedTags;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A snapshot or a delta, made straight from the model's rows. */
record Build(Manifest manifest, List<byte[]> chunks) {
  private static final int CHUNKS = 16;

  /** With a {@code base} of 0, a snapshot. */
  static Build of(
      Truth truth,
      Tick at,
      long version,
      Map<String, Map<String, String>> rows,
      long base,
      Cursors cursors) {
    Map<String, Map<String, String>> old = base == 0 ? Map.of() : truth.rows(base, at.position());
    var keys = new TreeSet<>(rows.keySet());
    keys.addAll(old.keySet());
    var byShard = new TreeMap<Integer, Encoder>();
    for (String key : keys) {
      addDifference(
          byShard.computeIfAbsent(shard(key), _ -> new Encoder()),
          key,
          old.get(key),
          rows.get(key));
    }
    var lines = new ArrayList<Manifest.Chunk>();
    var chunks = new ArrayList<byte[]>();
    for (int first = 0; first < Shards.COUNT; first += Shards.COUNT / CHUNKS) {
      int end = first + Shards.COUNT / CHUNKS;
      var entries = new Encoder();
      byShard.subMap(first, end).values().forEach(shard -> entries.raw(shard.toBytes()));
      var chunk = new RowChunk(first, end, entries.toBytes());
      chunks.add(chunk.pack());
      lines.add(chunk.describe(chunks.getLast()));
    }
    long rowBytes =
        rows.entrySet().stream()
            .mapToLong(row -> encode(row.getKey(), row.getValue()).length)
            .sum();
    var sums = new GroupDigests.Sums();
    rows.forEach((key, row) -> sums.add(shard(key), digest(Map.of(key, row))));
    var table =
        new Manifest.Table(
            truth.logId(),
            version,
            base,
            at.position(),
            at.chain(),
            digest(rows),
            rows.size(),
            rowBytes,
            sums.digests(),
            Groups.ALL);
    return new Build(new Manifest(table, lines, cursors), chunks);
  }

  /** A delta that changes no row. */
  static Build empty(Manifest.Table table, Cursors cursors) {
    var chunk = new RowChunk(0, Shards.COUNT, new byte[0]);
    return new Build(
        new Manifest(table, List.of(chunk.describe(chunk.pack())), cursors), List.of(chunk.pack()));
  }

  private static void addDifference(
      Encoder entries,
      String key,
      @Nullable Map<String, String> old,
      @Nullable Map<String, String> row) {
    if (row == null) {
      RowChunk.addTombstone(entries, key.getBytes(UTF_8));
    } else if (old == null || (!old.equals(row) && !isEdited(key))) {
      byte[] encoded = encode(key, row);
      RowChunk.addRow(entries, encoded, 0, encoded.length);
    } else if (!old.equals(row)) {
      var set = new TreeMap<>(row);
      set.entrySet().removeAll(old.entrySet());
      row.entrySet().stream()
          .filter(tag -> TimedTags.deadline(tag.getValue()) != Deadlines.NEVER)
          .min(Comparator.comparingLong(tag -> TimedTags.deadline(tag.getValue())))
          .ifPresent(first -> set.put(first.getKey(), first.getValue()));
      var removed = new TreeMap<>(old);
      removed.keySet().removeAll(row.keySet());
      removed.replaceAll((_, _) -> "");
      RowChunk.addEdit(entries, encode(key, set), Tags.of(removed).encoded());
    }
  }

  static Digest digest(Map<String, Map<String, String>> rows) {
    return rows.entrySet().stream()
        .map(row -> encode(row.getKey(), row.getValue()))
        .map(encoded -> Digest.ofRow(encoded, 0, encoded.length))
        .reduce(Digest.ZERO, Digest::plus);
  }

  /** Whether a delta gives this key's row as tag edits, and not whole. */
  static boolean isEdited(String key) {
    return shard(key) % 4 != 0;
  }

  static int shard(String key) {
    return Shards.of(key.getBytes(UTF_8));
  }

  private static byte[] encode(String key, Map<String, String> row) {
    return new Encoder().string(key).raw(RowRules.tags(row).encoded()).toBytes();
  }

  Build withChunksOf(Build other) {
    return new Build(
        new Manifest(manifest.table(), other.manifest.chunks(), manifest.cursors()), other.chunks);
  }

  Catalog.Transfer transfer() {
    Manifest.Table table = Objects.requireNonNull(manifest.table());
    return new Catalog.Transfer(
        ChunkId.of(manifest.toBytes()), table.base(), table.position(), manifest.bytes());
  }
}
