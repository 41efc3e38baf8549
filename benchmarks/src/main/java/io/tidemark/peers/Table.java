package io.tidemark.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Change;
import io.tidemark.core.RowEditor;
import io.tidemark.core.Tags;
import io.tidemark.rig.workload.Workload;
import java.util.Arrays;
import java.util.HashMap;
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
    byte[] row = rows.get(key);
    Tags tags = row == null ? null : editor.load(row, 0, row.length).tags();
    return tags == null ? new HashMap<>() : tags.toMap();
  }

  boolean sameRows(Table other) {
    return rows.size() == other.rows.size()
        && rows.entrySet().stream()
            .allMatch(row -> Arrays.equals(row.getValue(), other.rows.get(row.getKey())));
  }
}
