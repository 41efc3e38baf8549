package io.tidemark.rig.sim;

import static io.tidemark.rig.workload.TimedTags.at;
import static io.tidemark.rig.workload.TimedTags.deadline;
import static io.tidemark.rig.workload.TimedTags.tag;
import static io.tidemark.rig.workload.TimedTags.value;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a change does to a row, with plain maps and none of the product's logic. Null is no row. */
final class RowRules {
  private RowRules() {}

  /** The promise: a tag is dropped at its deadline, and there are no sweeps. */
  static @Nullable Map<String, String> promised(@Nullable Map<String, String> row, Change change) {
    return at(apply(at(row, change.time()), change), change.time());
  }

  /** What memory holds, by docs/internals/store.md. Digests and deltas go by this. */
  static @Nullable Map<String, String> stored(@Nullable Map<String, String> row, Change change) {
    Map<String, String> given = of(change.tags());
    boolean tidies =
        change.op() == Change.Op.REMOVE_TAGS
            || (change.op() == Change.Op.SET_TAGS && given.isEmpty())
            || !given.equals(at(given, change.time()));
    return tidies ? promised(row, change) : apply(row, change);
  }

  private static @Nullable Map<String, String> apply(
      @Nullable Map<String, String> before, Change change) {
    var row =
        new TreeMap<String, String>(
            before == null || change.op() == Change.Op.PUT ? Map.of() : before);
    Map<String, String> tags = of(change.tags());
    switch (change.op()) {
      case PUT, SET_TAGS -> row.putAll(tags);
      case REMOVE_TAGS -> row.keySet().removeAll(tags.keySet());
      case INCREMENT ->
          tags.forEach((name, given) -> {
            String old = row.get(name);
            String from = old == null || deadline(old) <= change.time() ? "0" + given : old;
            row.put(
                name,
                tag(Long.toString(Long.parseLong(value(from)) + change.by()), deadline(from)));
          });
      case DELETE, ERASE -> row.clear();
      case UNERASE, SWEEP -> {}
    }
    Change.Op op = change.op().effect();
    boolean gone = op == Change.Op.DELETE || (op == Change.Op.REMOVE_TAGS && before == null);
    return gone ? null : row;
  }

  static Map<String, String> of(Tags tags) {
    Map<String, String> row = tags.toMap();
    tags.deadlines()
        .forEach(
            (name, deadline) -> row.computeIfPresent(name, (_, value) -> tag(value, deadline)));
    return row;
  }

  static Tags tags(Map<String, String> row) {
    var tags = new Tags.Builder();
    row.forEach(
        (name, tag) -> tags.put(name.getBytes(UTF_8), value(tag).getBytes(UTF_8), deadline(tag)));
    return tags.build();
  }
}
