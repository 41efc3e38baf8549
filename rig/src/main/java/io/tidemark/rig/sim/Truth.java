package io.tidemark.rig.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Change;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One log, and every row of every version at every position, kept with plain maps. */
final class Truth {
  /** A version at a position. Two histories have equal ones only up to where they part. */
  record State(Object build, Object lastWrite) {}

  private final Map<Long, Object> builds = new TreeMap<>();
  private final Map<Long, Object> writeEnds = new TreeMap<>(Map.of(0L, new Object()));
  private final NavigableMap<Long, List<Change>> writes = new TreeMap<>();
  private final NavigableMap<Long, Long> savedAtNanos = new TreeMap<>();
  private final Map<Long, Map<String, NavigableMap<Long, Optional<Map<String, String>>>>> versions =
      new TreeMap<>();
  private @Nullable UUID logId;
  private long head;

  /** A history that is the same so far. */
  Truth fork() {
    var fork = new Truth();
    fork.builds.putAll(builds);
    fork.writeEnds.putAll(writeEnds);
    fork.writes.putAll(writes);
    fork.savedAtNanos.putAll(savedAtNanos);
    versions.forEach((version, rows) -> {
      var copy = new TreeMap<>(rows);
      copy.replaceAll((_, row) -> new TreeMap<>(row));
      fork.versions.put(version, copy);
    });
    fork.logId = logId;
    fork.head = head;
    return fork;
  }

  /** The origins have drawn the log's id. */
  void name(UUID id) {
    logId = id;
  }

  void save(List<Change> changes, long nanos) {
    writes.put(head, changes);
    savedAtNanos.put(head, nanos);
    for (long version : versions.keySet()) {
      apply(version, head, changes);
    }
    head += changes.size();
    writeEnds.put(head, new Object());
  }

  private void apply(long version, long after, List<Change> changes) {
    long through = after + changes.size();
    for (Change change : changes) {
      String key = new String(change.key(), UTF_8);
      set(version, key, through, apply(row(version, key, through).orElse(null), change));
    }
  }

  private static @Nullable Map<String, String> apply(
      @Nullable Map<String, String> before, Change change) {
    var row =
        new TreeMap<String, String>(
            before == null || change.op() == Change.Op.PUT ? Map.of() : before);
    Map<String, String> tags = change.tags().toMap();
    switch (change.op()) {
      case PUT, SET_TAGS -> row.putAll(tags);
      case REMOVE_TAGS -> row.keySet().removeAll(tags.keySet());
      case INCREMENT ->
          tags.keySet()
              .forEach(name ->
                  row.put(
                      name,
                      Long.toString(Long.parseLong(row.getOrDefault(name, "0")) + change.by())));
      case DELETE, ERASE -> row.clear();
      case UNERASE -> {}
    }
    Change.Op op = change.op().effect();
    boolean gone = op == Change.Op.DELETE || (op == Change.Op.REMOVE_TAGS && before == null);
    return gone ? null : row;
  }

  /** What some rows at one position become by a later one. */
  Map<String, Map<String, String>> rolled(
      Map<String, Map<String, String>> rows, long from, long to) {
    var later = new TreeMap<>(rows);
    writes.subMap(from, to).values().stream()
        .flatMap(List::stream)
        .forEach(change ->
            later.compute(new String(change.key(), UTF_8), (_, row) -> apply(row, change)));
    return later;
  }

  /** Adds a version that had these rows at this position. */
  void addVersion(long version, long position, Map<String, Map<String, String>> rows) {
    versions.put(version, new TreeMap<>());
    builds.put(version, new Object());
    rows.forEach((key, row) -> set(version, key, position, row));
    writes.tailMap(position).forEach((after, changes) -> apply(version, after, changes));
  }

  /** Adds a version that has an earlier one's rows at every position. */
  void addRollback(long version, long restored) {
    var rows = new TreeMap<>(history(restored));
    rows.replaceAll((_, row) -> new TreeMap<>(row));
    versions.put(version, rows);
    builds.put(version, new Object());
  }

  private void set(long version, String key, long position, @Nullable Map<String, String> row) {
    history(version)
        .computeIfAbsent(key, _ -> new TreeMap<>())
        .put(position, Optional.ofNullable(row));
  }

  private Map<String, NavigableMap<Long, Optional<Map<String, String>>>> history(long version) {
    return Objects.requireNonNull(
        versions.get(version), () -> "version " + version + " was never published");
  }

  Optional<Map<String, String>> row(long version, String key, long position) {
    var entry =
        history(version).getOrDefault(key, Collections.emptyNavigableMap()).floorEntry(position);
    return entry == null ? Optional.empty() : entry.getValue();
  }

  /** A version's rows at the head. */
  Map<String, Map<String, String>> rows(long version) {
    return rows(version, head);
  }

  Map<String, Map<String, String>> rows(long version, long position) {
    var rows = new TreeMap<String, Map<String, String>>();
    for (String key : history(version).keySet()) {
      row(version, key, position).ifPresent(row -> rows.put(key, row));
    }
    return rows;
  }

  /** Notes that another log has taken this one's place, so that its head is no longer current. */
  void supersede(long nanos) {
    savedAtNanos.put(head, nanos);
  }

  /** How long ago the position stopped being the head. */
  long stalenessNanos(long position, long nanos) {
    return nanos - savedAtNanos.getOrDefault(position, nanos);
  }

  boolean isBatchEnd(long position) {
    return writeEnds.containsKey(position);
  }

  /** Null if there is no such version, or no write ends there. */
  @Nullable State state(long version, long position) {
    Object build = builds.get(version);
    Object lastWrite = writeEnds.get(position);
    return build == null || lastWrite == null ? null : new State(build, lastWrite);
  }

  boolean isNamed(UUID id) {
    return id.equals(logId);
  }

  UUID logId() {
    return Objects.requireNonNull(logId, "the cluster has not formed");
  }

  long head() {
    return head;
  }
}
