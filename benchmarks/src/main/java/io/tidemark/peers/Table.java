package io.tidemark.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.RowEditor;
import io.tidemark.rig.model.RowHash;
import io.tidemark.rig.workload.Workload;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Encoded rows in a map, changed by Tidemark's own editor. It belongs to one thread at a time. */
final class Table {
  private final Map<String, byte[]> rows = new HashMap<>();
  private final RowEditor editor = new RowEditor();

  static Table initial(Workload workload) {
    var table = new Table();
    for (int key = 0; key < workload.rows(); key++) {
      table.apply(Change.put(workload.key(key), Objects.requireNonNull(workload.initialRow(key))));
    }
    return table;
  }

  static String key(Change change) {
    return new String(change.key(), UTF_8);
  }

  /** A copy, which shares each row until one of the two changes it. */
  Table copy() {
    var copy = new Table();
    copy.rows.putAll(rows);
    return copy;
  }

  void apply(Change change) {
    rows.compute(
        key(change),
        (_, row) -> {
          (row == null ? editor.loadAbsent(change.key()) : editor.load(row, 0, row.length))
              .apply(change);
          return editor.exists() ? Arrays.copyOf(editor.array(), editor.length()) : null;
        });
  }

  boolean has(String key) {
    return rows.containsKey(key);
  }

  /** A row's tags, or none if it does not exist. The caller may change the map. */
  Map<String, String> tags(String key) {
    return encoded(key).toMap();
  }

  private Tags encoded(String key) {
    byte[] row = rows.get(key);
    return row == null
        ? Tags.EMPTY
        : Objects.requireNonNull(editor.load(row, 0, row.length).tags());
  }

  /** A put for each row that has no tags. */
  List<Change> bareRows() {
    return rows.keySet().stream()
        .filter(key -> encoded(key).equals(Tags.EMPTY))
        .map(key -> Change.put(key, Map.of()))
        .toList();
  }

  /** As the rig hashes a table. */
  long hash() {
    return rows.keySet().stream().mapToLong(key -> RowHash.of(key, tags(key))).sum();
  }

  void encode(Encoder out) {
    out.list(rows.entrySet(), (row, to) -> to.string(row.getKey()).bytes(row.getValue()));
  }

  static Table decode(Decoder in) {
    var table = new Table();
    in.list(row -> Map.entry(row.string(), row.bytes()))
        .forEach(row -> table.rows.put(row.getKey(), row.getValue()));
    return table;
  }
}
