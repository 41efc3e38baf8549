package io.tidemark.rig.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Change;
import io.tidemark.rig.workload.TimedTags;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One log, and every row of every version at every position, kept with plain maps. */
final class Truth {
  /** A version at a position. Two histories have equal ones only up to where they part. */
  record State(Object build, Object lastWrite) {}

  /** A row by both of the {@link RowRules}. */
  private record Held(
      @Nullable Map<String, String> promised, @Nullable Map<String, String> stored) {}

  private final Map<Long, Object> builds = new TreeMap<>();
  private final Map<Long, Object> writeEnds = new TreeMap<>(Map.of(0L, new Object()));
  private final NavigableMap<Long, List<Change>> writes = new TreeMap<>();
  private final NavigableMap<Long, Long> savedAtNanos = new TreeMap<>();
  private final Map<Long, Map<String, NavigableMap<Long, Held>>> versions = new TreeMap<>();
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

  /** The keys that this history's writes have changed in this way. */
  Set<String> keysOf(Change.Op op) {
    return writes.values().stream()
        .flatMap(List::stream)
        .filter(change -> change.op() == op)
        .map(change -> new String(change.key(), UTF_8))
        .collect(Collectors.toSet());
  }

  private void apply(long version, long after, List<Change> changes) {
    long through = after + changes.size();
    for (Change change : changes) {
      if (change.op() == Change.Op.SWEEP) {
        for (String key : swept(history(version).keySet(), change)) {
          Held row = held(version, key, through);
          set(
              version,
              key,
              through,
              new Held(row.promised, TimedTags.at(row.stored, change.time())));
        }
      } else {
        String key = new String(change.key(), UTF_8);
        Held row = held(version, key, through);
        set(
            version,
            key,
            through,
            new Held(RowRules.promised(row.promised, change), RowRules.stored(row.stored, change)));
      }
    }
  }

  private static List<String> swept(Set<String> keys, Change sweep) {
    return keys.stream()
        .filter(
            key -> Build.shard(key) >= sweep.firstShard() && Build.shard(key) < sweep.endShard())
        .toList();
  }

  /** What some rows at one position become by a later one. */
  Map<String, Map<String, String>> rolled(
      Map<String, Map<String, String>> rows, long from, long to) {
    var later = new TreeMap<>(rows);
    for (Change change : writes.subMap(from, to).values().stream().flatMap(List::stream).toList()) {
      if (change.op() == Change.Op.SWEEP) {
        swept(later.keySet(), change)
            .forEach(key -> later.compute(key, (_, row) -> TimedTags.at(row, change.time())));
      } else {
        later.compute(new String(change.key(), UTF_8), (_, row) -> RowRules.stored(row, change));
      }
    }
    return later;
  }

  /** Adds a version that had these rows at this position. */
  void addVersion(long version, long position, Map<String, Map<String, String>> rows) {
    versions.put(version, new TreeMap<>());
    builds.put(version, new Object());
    rows.forEach((key, row) -> set(version, key, position, new Held(row, row)));
    writes.tailMap(position).forEach((after, changes) -> apply(version, after, changes));
  }

  /** Adds a version that has an earlier one's rows at every position. */
  void addRollback(long version, long restored) {
    var rows = new TreeMap<>(history(restored));
    rows.replaceAll((_, row) -> new TreeMap<>(row));
    versions.put(version, rows);
    builds.put(version, new Object());
  }

  private void set(long version, String key, long position, Held row) {
    history(version).computeIfAbsent(key, _ -> new TreeMap<>()).put(position, row);
  }

  private Map<String, NavigableMap<Long, Held>> history(long version) {
    return Objects.requireNonNull(
        versions.get(version), () -> "version " + version + " was never published");
  }

  /** What a view with this time must show. */
  Optional<Map<String, String>> row(long version, String key, long position, long time) {
    return Optional.ofNullable(TimedTags.at(held(version, key, position).promised, time));
  }

  private Held held(long version, String key, long position) {
    var entry =
        history(version).getOrDefault(key, Collections.emptyNavigableMap()).floorEntry(position);
    return entry == null ? new Held(null, null) : entry.getValue();
  }

  /** A version's rows at the head, as memory holds them. */
  Map<String, Map<String, String>> rows(long version) {
    return rows(version, head);
  }

  Map<String, Map<String, String>> rows(long version, long position) {
    var rows = new TreeMap<String, Map<String, String>>();
    for (String key : history(version).keySet()) {
      Optional.ofNullable(held(version, key, position).stored).ifPresent(row -> rows.put(key, row));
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
