package io.tidemark.store;

import static io.tidemark.store.Model.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.row.Deadlines;
import java.util.Map;
import java.util.TreeMap;

/** Plain maps that drop each tag at its deadline, and a row with its last. It knows no sweeps. */
final class ExpiryModel {
  record Tag(String value, long deadline) {}

  final Map<String, Map<String, Tag>> rows = new TreeMap<>();

  /** A copy, as it is once this time has come. */
  ExpiryModel at(long time) {
    var later = new ExpiryModel();
    rows.forEach((key, row) -> later.rows.put(key, new TreeMap<>(row)));
    later.pass(time);
    return later;
  }

  private void pass(long time) {
    rows.values()
        .removeIf(row -> row.values().removeIf(tag -> tag.deadline <= time) && row.isEmpty());
  }

  void apply(Change change) {
    pass(change.time());
    String key = new String(change.key(), UTF_8);
    Map<String, Tag> given = of(change.tags());
    switch (change.op()) {
      case PUT -> rows.put(key, given);
      case DELETE, ERASE -> rows.remove(key);
      case UNERASE, SWEEP -> {}
      case SET_TAGS -> rows.computeIfAbsent(key, _ -> new TreeMap<>()).putAll(given);
      case REMOVE_TAGS ->
          rows.getOrDefault(key, new TreeMap<>()).keySet().removeAll(given.keySet());
      case INCREMENT ->
          given.forEach((name, fresh) -> {
            Map<String, Tag> row = rows.computeIfAbsent(key, _ -> new TreeMap<>());
            Tag old = row.getOrDefault(name, fresh);
            long count = old.value.matches("-?\\d+") ? Long.parseLong(old.value) : 0;
            row.put(name, new Tag("" + (count + change.by()), old.deadline));
          });
    }
    pass(change.time());
  }

  static Map<String, Tag> of(Tags tags) {
    var row = new TreeMap<String, Tag>();
    Map<String, Long> deadlines = tags.deadlines();
    tags.toMap()
        .forEach((name, value) ->
            row.put(name, new Tag(value, deadlines.getOrDefault(name, Deadlines.NEVER))));
    return row;
  }

  static Tags tags(Map<String, Tag> row) {
    var tags = new Tags.Builder();
    row.forEach((name, tag) -> tags.put(bytes(name), bytes(tag.value), tag.deadline));
    return tags.build();
  }
}
