package io.tidemark.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Change;
import io.tidemark.rig.workload.Workload;
import java.util.HashMap;
import java.util.Map;

/** A table of plain maps. As in Valkey, a row with no tags does not exist. */
final class MapTable {
  private final Map<String, Map<String, String>> initial;
  private final Map<String, Map<String, String>> rows;

  /** Shares the initial rows with other tables until it changes them. */
  MapTable(Map<String, Map<String, String>> initial) {
    this.initial = initial;
    rows = new HashMap<>(initial);
  }

  static Map<String, Map<String, String>> initial(Workload workload) {
    var rows = new HashMap<String, Map<String, String>>();
    for (int key = 0; key < workload.rows(); key++) {
      rows.put(workload.key(key), workload.initialRow(key));
    }
    return rows;
  }

  @SuppressWarnings("ReferenceEquality")
  void apply(Change change) {
    String key = new String(change.key(), UTF_8);
    Map<String, String> before = rows.get(key);
    Map<String, String> row =
        before == null
            ? new HashMap<>()
            : before == initial.get(key) ? new HashMap<>(before) : before;
    Map<String, String> tags = change.tags().toMap();
    switch (change.op()) {
      case PUT, DELETE -> {
        row.clear();
        row.putAll(tags);
      }
      case SET_TAGS -> row.putAll(tags);
      case REMOVE_TAGS -> row.keySet().removeAll(tags.keySet());
      case INCREMENT -> {
        String name = tags.keySet().iterator().next();
        row.put(name, Long.toString(Long.parseLong(row.getOrDefault(name, "0")) + change.by()));
      }
    }
    rows.compute(key, (_, _) -> row.isEmpty() ? null : row);
  }

  Map<String, Map<String, String>> rows() {
    return rows;
  }
}
