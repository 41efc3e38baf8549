package io.tidemark.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A table as plain maps of text, with its own idea of what each change does. */
final class Model {
  final Map<String, Map<String, String>> rows = new TreeMap<>();

  Model copy() {
    var copy = new Model();
    copy.rows.putAll(rows);
    return copy;
  }

  Model apply(List<Change> changes) {
    for (Change change : changes) {
      String key = new String(change.key(), UTF_8);
      var row = new TreeMap<>(rows.getOrDefault(key, Map.of()));
      Map<String, String> given = change.tags().toMap();
      switch (change.op()) {
        case PUT -> rows.put(key, given);
        case DELETE, ERASE -> rows.remove(key);
        case UNERASE, SWEEP -> {}
        case SET_TAGS -> {
          row.putAll(given);
          rows.put(key, row);
        }
        case REMOVE_TAGS -> {
          row.keySet().removeAll(given.keySet());
          rows.replace(key, row);
        }
        case INCREMENT -> {
          String name = given.keySet().iterator().next();
          String old = row.getOrDefault(name, "0");
          row.put(name, "" + ((old.matches("-?\\d+") ? Long.parseLong(old) : 0) + change.by()));
          rows.put(key, row);
        }
      }
    }
    return this;
  }

  static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  static byte[] encode(String key, Map<String, String> tags) {
    return new Encoder().string(key).raw(Tags.of(tags).encoded()).toBytes();
  }

  Digest digest() {
    Digest sum = Digest.ZERO;
    for (var row : rows.entrySet()) {
      byte[] encoded = encode(row.getKey(), row.getValue());
      sum = sum.plus(Digest.ofRow(encoded, 0, encoded.length));
    }
    return sum;
  }

  RowChunk snapshot(int firstShard, int endShard) {
    return deltaFrom(new Model(), firstShard, endShard, () -> false);
  }

  /** What leads from the base to this table. A row in both may go as an edit. */
  RowChunk deltaFrom(Model base, int firstShard, int endShard, BooleanSupplier asEdit) {
    var keys = new TreeSet<>(rows.keySet());
    keys.addAll(base.rows.keySet());
    keys.removeIf(key -> shard(key) < firstShard || shard(key) >= endShard);
    var out = new Encoder();
    for (String key : keys.stream().sorted(Comparator.comparingInt(Model::shard)).toList()) {
      Map<String, String> was = base.rows.get(key);
      Map<String, String> now = rows.get(key);
      if (now == null) {
        RowChunk.addTombstone(out, bytes(key));
      } else if (was == null || (!now.equals(was) && !asEdit.getAsBoolean())) {
        byte[] row = encode(key, now);
        RowChunk.addRow(out, row, 0, row.length);
      } else if (!now.equals(was)) {
        var set = new TreeMap<>(now);
        set.entrySet().removeAll(was.entrySet());
        var removed = new TreeMap<String, String>();
        was.keySet().stream()
            .filter(name -> !now.containsKey(name))
            .forEach(name -> removed.put(name, ""));
        RowChunk.addEdit(out, encode(key, set), Tags.of(removed).encoded());
      }
    }
    return new RowChunk(firstShard, endShard, out.toBytes());
  }

  static int shard(String key) {
    return Shards.of(bytes(key));
  }

  /** Adds a scanned chunk's rows, each of which must be new. */
  void add(RowChunk chunk) {
    byte[] entries = chunk.entries();
    for (var at = chunk.cursor(); at.next(); ) {
      String key = new String(entries, at.keyOffset(), at.keyLength(), UTF_8);
      byte[] tags = Arrays.copyOfRange(entries, at.tagsOffset(), at.tagsOffset() + at.tagsLength());
      assertThat(shard(key)).isBetween(chunk.firstShard(), chunk.endShard() - 1);
      assertThat(rows.put(key, Tags.fromEncoded(tags).toMap())).isNull();
    }
  }

  static @Nullable Map<String, String> read(TableView view, String key) {
    Row row = view.get(bytes(key));
    return row == null ? null : row.tags().toMap();
  }
}
