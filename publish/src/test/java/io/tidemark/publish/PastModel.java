package io.tidemark.publish;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * What {@code history}, {@code --at-time} and {@code revert} must answer. It was written from their
 * rules alone, and shares no code with the product. Times are Unix seconds.
 *
 * <p>A version is one list: the log's changes, with each build's edits where it was published.
 * Every answer is a replay of such a list. Where the rules leave room, it reads them so:
 *
 * <ul>
 *   <li>A build's edits are how its version differs from the one before, when it is published.
 *   <li>A build that was rolled back has edited nothing, and nor has the rollback.
 *   <li>A {@code put} or {@code delete} touches every tag of its row.
 *   <li>No erasure is reverted. Nor is a row whose erasure stands, as it takes no build.
 *   <li>A revert is no later build. What it left out or overrode stays so, until it is rolled back.
 *   <li>A change that overwrites between a cut and its publish hides what the job gave. If it is
 *       left out, the build counts as having changed whatever its job may have.
 * </ul>
 */
final class PastModel {
  enum Op {
    PUT,
    SET,
    REMOVE,
    INCREMENT,
    DELETE,
    ERASE,
    UNERASE
  }

  /** A deadline of 0 is none. */
  record Tag(String value, long deadline) {}

  sealed interface Entry {
    String key();

    long time();
  }

  /**
   * An increment's one tag has its step and its new window's deadline. A removal has only names.
   */
  record Change(long time, String writer, Op op, String key, Map<String, Tag> tags)
      implements Entry {}

  /** What a build changed in a row. With {@code deletes}, a row that is left empty is absent. */
  record Edit(long time, String key, Map<String, Tag> set, Set<String> removed, boolean deletes)
      implements Entry {}

  /**
   * Follows a build's edits, for one key. {@code own} is what its job did; null if it did nothing.
   */
  record Published(
      long time, String key, long cut, boolean changedOnly, Edit own, Map<String, Tag> row)
      implements Entry {}

  /**
   * @param rows the whole table afterwards
   * @param contested as {@code key/tag}, those that {@code --over-builds} decides. All must be
   *     named
   * @param barred the keys that stay wrong because their erasure stands
   */
  record Revert(
      Map<String, Map<String, Tag>> rows,
      Set<String> contested,
      Set<String> barred,
      List<Entry> entries) {}

  /** The changes since the key's last erasure, that included, and the versions that altered it. */
  record History(List<Change> changes, List<Integer> versions) {}

  private record Version(long time, int logged, List<Entry> entries) {}

  private final List<Change> log = new ArrayList<>();
  private final List<Version> versions = new ArrayList<>(List.of(new Version(0, 0, List.of())));

  void write(Change change) {
    log.add(change);
  }

  /** The table as it was at the end of that second, less what any later erasure took. */
  Map<String, Map<String, Tag>> at(long time) {
    Version live = versions.stream().filter(one -> one.time <= time).toList().getLast();
    var rows = replay(entries(live, change -> change.time <= time), time);
    log.stream()
        .filter(change -> change.op == Op.ERASE && change.time > time)
        .forEach(change -> rows.remove(change.key));
    return rows;
  }

  /** Publishes a whole table that a job made from {@link #at} its cut. No version came between. */
  void publish(long time, long cut, Map<String, Map<String, Tag>> built, boolean changedOnly) {
    Version base = versions.getLast();
    List<Entry> rolled = entries(base, change -> change.time <= cut);
    var read = replay(rolled, cut);
    List<Edit> own = edits(cut, read, built).stream().filter(edit -> !isBarred(edit.key)).toList();
    rolled.addAll(own);
    log.stream().filter(change -> change.time > cut).forEach(rolled::add);
    List<Entry> entries = entries(base, _ -> true);
    var next = replay(rolled, time);
    entries.addAll(edits(time, replay(entries, time), next));
    for (String key :
        log.stream().filter(change -> change.time > cut).map(Change::key).distinct().toList()) {
      Edit edit = own.stream().filter(each -> each.key.equals(key)).findAny().orElse(null);
      entries.add(new Published(time, key, cut, changedOnly, edit, next.get(key)));
    }
    versions.add(new Version(time, log.size(), entries));
  }

  private static List<Edit> edits(
      long time, Map<String, Map<String, Tag>> from, Map<String, Map<String, Tag>> to) {
    var edits = new ArrayList<Edit>();
    for (String key : union(from.keySet(), to.keySet())) {
      if (!Objects.equals(from.get(key), to.get(key))) {
        var before = from.getOrDefault(key, Map.of());
        var set = new TreeMap<>(to.getOrDefault(key, Map.of()));
        var removed = new TreeSet<>(before.keySet());
        removed.removeAll(set.keySet());
        set.entrySet().removeAll(before.entrySet());
        edits.add(new Edit(time, key, set, removed, !to.containsKey(key)));
      }
    }
    return edits;
  }

  /** Goes back to the version before, as a new one. */
  void rollBack(long time) {
    versions.add(
        new Version(time, log.size(), entries(versions.get(versions.size() - 2), _ -> true)));
  }

  /** Works out a revert of a period that includes both its ends. {@link #commit} then takes it. */
  Revert revert(long now, String writer, long since, long until, boolean overBuilds) {
    Predicate<Change> bad =
        change ->
            change.writer.equals(writer)
                && change.time >= since
                && change.time <= until
                && change.op != Op.ERASE
                && change.op != Op.UNERASE;
    var live = at(now);
    var keeping = replay(without(bad, false), now);
    var overriding = replay(without(bad, true), now);
    var rows = overBuilds ? overriding : keeping;
    var contested = new TreeSet<String>();
    var barred = new TreeSet<String>();
    for (String key : union(live.keySet(), union(keeping.keySet(), overriding.keySet()))) {
      var kept = keeping.getOrDefault(key, Map.of());
      var overridden = overriding.getOrDefault(key, Map.of());
      if (!isBarred(key)) {
        union(kept.keySet(), overridden.keySet()).stream()
            .filter(name -> !Objects.equals(kept.get(name), overridden.get(name)))
            .forEach(name -> contested.add(key + "/" + name));
      } else if (!Objects.equals(live.get(key), rows.get(key))) {
        barred.add(key);
      }
    }
    barred.forEach(key -> rows.compute(key, (_, _) -> live.get(key)));
    var entries = without(bad, overBuilds);
    entries.removeIf(entry -> isBarred(entry.key()));
    entries(versions.getLast(), _ -> true).stream()
        .filter(entry -> isBarred(entry.key()))
        .forEach(entries::add);
    return new Revert(rows, contested, barred, entries);
  }

  void commit(long time, Revert revert) {
    versions.add(new Version(time, log.size(), revert.entries));
  }

  /**
   * Versions are counted from 0, the empty table. One that altered nothing visible may be listed
   * too.
   */
  History history(String key) {
    var changes = new ArrayList<Change>();
    for (Change change : log) {
      if (change.key.equals(key)) {
        if (change.op == Op.ERASE) {
          changes.clear();
        }
        changes.add(change);
      }
    }
    long erased =
        !changes.isEmpty() && changes.getFirst().op == Op.ERASE ? changes.getFirst().time : 0;
    var altering = new ArrayList<Integer>();
    for (int n = 1; n < versions.size(); n++) {
      long time = versions.get(n).time;
      if (time > erased && !Objects.equals(row(n - 1, key, time), row(n, key, time))) {
        altering.add(n);
      }
    }
    return new History(changes, altering);
  }

  boolean isBarred(String key) {
    return log.stream()
        .filter(
            change -> change.key.equals(key) && (change.op == Op.ERASE || change.op == Op.UNERASE))
        .reduce(false, (_, change) -> change.op == Op.ERASE, (_, later) -> later);
  }

  private Map<String, Tag> row(int version, String key, long time) {
    return replay(entries(versions.get(version), change -> change.time <= time), time).get(key);
  }

  private List<Entry> entries(Version version, Predicate<Change> wanted) {
    var entries = new ArrayList<>(version.entries);
    entries.addAll(log.subList(version.logged, log.size()));
    entries.removeIf(entry -> entry instanceof Change change && !wanted.test(change));
    return entries;
  }

  private List<Entry> without(Predicate<Change> bad, boolean overBuilds) {
    var touched = new HashSet<String>();
    var leftOut = new ArrayList<Change>();
    var kept = new ArrayList<Entry>();
    for (Entry entry : entries(versions.getLast(), _ -> true)) {
      String row = entry.key() + "/";
      switch (entry) {
        case Change change when bad.test(change) -> {
          leftOut.add(change);
          change.tags.keySet().forEach(name -> touched.add(row + name));
          if (change.op == Op.PUT || change.op == Op.DELETE) {
            touched.add(row);
          }
        }
        case Published build when !overBuilds -> {
          leftOut.stream()
              .filter(change ->
                  change.key.equals(build.key)
                      && change.time > build.cut
                      && change.op != Op.INCREMENT)
              .forEach(change -> kept.addAll(hidden(change, build)));
          kept.add(build);
        }
        case Edit edit when overBuilds -> {
          var set = new TreeMap<>(edit.set);
          var removed = new TreeSet<>(edit.removed);
          set.keySet().removeIf(name -> touched.contains(row + name));
          removed.removeIf(name -> touched.contains(row + name));
          if (!touched.contains(row) && (set.size() + removed.size() > 0 || edit.set.isEmpty())) {
            kept.add(new Edit(edit.time, edit.key, set, removed, edit.deletes));
          }
        }
        default -> {
          if (entry instanceof Change change && change.op == Op.ERASE) {
            touched.removeIf(name -> name.startsWith(row));
            leftOut.removeIf(earlier -> earlier.key.equals(change.key));
          }
          kept.add(entry);
        }
      }
    }
    return kept;
  }

  /**
   * Leaves as the build's version has it whatever this change may have hidden of the job's work.
   */
  private List<Edit> hidden(Change change, Published build) {
    boolean wholeRow = change.op == Op.PUT || change.op == Op.DELETE;
    var names = new TreeSet<>(change.tags.keySet());
    if (wholeRow) {
      for (Entry entry : entries(versions.getLast(), _ -> true)) {
        names.addAll(
            entry instanceof Change any
                ? any.tags.keySet()
                : entry instanceof Edit edit ? edit.set.keySet() : Set.of());
      }
    } else if (build.changedOnly && build.own != null && !build.own.deletes) {
      names.retainAll(union(build.own.set.keySet(), build.own.removed));
    }
    if (names.isEmpty() || (build.changedOnly && build.own == null)) {
      return List.of();
    }
    var set = new TreeMap<>(Objects.requireNonNullElse(build.row, Map.<String, Tag>of()));
    set.keySet().retainAll(names);
    names.removeAll(set.keySet());
    return List.of(new Edit(build.time, build.key, set, names, build.row == null));
  }

  private static Map<String, Map<String, Tag>> replay(List<Entry> entries, long time) {
    var rows = new TreeMap<String, Map<String, Tag>>();
    for (Entry entry : entries) {
      expire(rows, entry.key(), entry.time());
      apply(rows, entry);
    }
    List.copyOf(rows.keySet()).forEach(key -> expire(rows, key, time));
    return rows;
  }

  private static void expire(Map<String, Map<String, Tag>> rows, String key, long time) {
    Map<String, Tag> row = rows.get(key);
    if (row != null
        && row.values().removeIf(tag -> tag.deadline != 0 && tag.deadline <= time)
        && row.isEmpty()) {
      rows.remove(key);
    }
  }

  private static void apply(Map<String, Map<String, Tag>> rows, Entry entry) {
    boolean existed = rows.containsKey(entry.key());
    Map<String, Tag> row = rows.computeIfAbsent(entry.key(), _ -> new TreeMap<>());
    boolean exists =
        switch (entry) {
          case Edit edit -> {
            row.keySet().removeAll(edit.removed);
            row.putAll(edit.set);
            yield !edit.deletes || !row.isEmpty();
          }
          case Change change -> apply(row, change, existed);
          case Published _ -> existed;
        };
    if (!exists) {
      rows.remove(entry.key());
    }
  }

  /** Returns whether the row exists afterwards. */
  private static boolean apply(Map<String, Tag> row, Change change, boolean existed) {
    switch (change.op) {
      case PUT -> {
        row.clear();
        row.putAll(change.tags);
      }
      case SET -> row.putAll(change.tags);
      case REMOVE -> row.keySet().removeAll(change.tags.keySet());
      case INCREMENT -> change.tags.forEach((name, step) -> row.merge(name, step, PastModel::plus));
      default -> {}
    }
    return switch (change.op) {
      case PUT, SET, INCREMENT -> true;
      case REMOVE, UNERASE -> existed;
      case DELETE, ERASE -> false;
    };
  }

  private static Tag plus(Tag counter, Tag step) {
    return new Tag(
        "" + (Long.parseLong(counter.value) + Long.parseLong(step.value)), counter.deadline);
  }

  private static Set<String> union(Set<String> some, Set<String> others) {
    var all = new TreeSet<>(some);
    all.addAll(others);
    return all;
  }
}
