package io.tidemark.publish;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
 *   <li>A {@code put} or {@code delete} touches the tags that it sets, and those that the row had.
 *   <li>A build that deletes a row deletes whatever else a revert would put in it.
 *   <li>No erasure is reverted. Nor is a row whose erasure stands, as it takes no build.
 *   <li>A revert is no later build. What it left out or overrode stays so, until it is rolled back
 *       or a later one covers the same change.
 *   <li>A revert starts from the rows as they were before the changes that it leaves out. So what a
 *       revert before that had to leave in an erased key's row is still there.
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

  /** What a revert changed in a row, which later reverts work out anew. */
  record Mended(Edit edit) implements Entry {
    @Override
    public String key() {
      return edit.key;
    }

    @Override
    public long time() {
      return edit.time;
    }
  }

  /**
   * Follows a build's edits, for one key. {@code own} is what its job did; null if it did nothing.
   */
  record Published(
      long time, String key, long cut, boolean changedOnly, Edit own, Map<String, Tag> row)
      implements Entry {}

  /**
   * @param rows the whole table afterwards
   * @param contested as {@code key/tag}, those that {@code --over-builds} decides. All must be
   *     named. A row in doubt with no such tag is {@code key/}
   * @param barred the keys that stay wrong because their erasure stands
   */
  record Revert(
      Map<String, Map<String, Tag>> rows, Set<String> contested, Set<String> barred, Order order) {}

  /** A revert as it was asked for. Its period includes both ends. */
  record Order(long time, String writer, long since, long until, boolean overBuilds) {
    boolean covers(Change change) {
      return change.writer.equals(writer)
          && change.time >= since
          && change.time <= until
          && change.op != Op.ERASE
          && change.op != Op.UNERASE;
    }
  }

  /** The changes since the key's last erasure, that included, and the versions that altered it. */
  record History(List<Change> changes, List<Integer> versions) {}

  private record Version(long time, int logged, List<Entry> entries, List<Order> reverts) {}

  private final List<Change> log = new ArrayList<>();
  private final List<Version> versions =
      new ArrayList<>(List.of(new Version(0, 0, List.of(), List.of())));

  void write(Change change) {
    log.add(change);
  }

  /** The table as it was at the end of that second, less what any later erasure took. */
  Map<String, Map<String, Tag>> at(long time) {
    var rows = replay(entries(liveAt(time), change -> change.time <= time), time);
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
    versions.add(new Version(time, log.size(), entries, base.reverts));
  }

  private List<Edit> edits(
      long time, Map<String, Map<String, Tag>> from, Map<String, Map<String, Tag>> to) {
    var edits = new ArrayList<Edit>();
    for (String key : union(from.keySet(), to.keySet())) {
      if (!Objects.equals(from.get(key), to.get(key))) {
        var before = from.getOrDefault(key, Map.of());
        var set = new TreeMap<>(to.getOrDefault(key, Map.of()));
        var removed = to.containsKey(key) ? new TreeSet<>(before.keySet()) : allNames();
        removed.removeAll(set.keySet());
        set.entrySet().removeAll(before.entrySet());
        edits.add(new Edit(time, key, set, removed, !to.containsKey(key)));
      }
    }
    return edits;
  }

  /** Goes back to the version before, as a new one. */
  void rollBack(long time) {
    Version before = versions.get(versions.size() - 2);
    versions.add(new Version(time, log.size(), entries(before, _ -> true), before.reverts));
  }

  /** Works out a revert of a period that includes both its ends. {@link #commit} then takes it. */
  Revert revert(long now, String writer, long since, long until, boolean overBuilds) {
    var order = new Order(now, writer, since, until, overBuilds);
    var live = at(now);
    var keeping = replay(without(new Order(now, writer, since, until, false)), now);
    var overriding = replay(without(new Order(now, writer, since, until, true)), now);
    var rows = overBuilds ? overriding : keeping;
    var logged = log.stream().map(Change::key).collect(Collectors.toSet());
    var contested = new TreeSet<String>();
    var barred = new TreeSet<String>();
    for (String key :
        union(logged, union(live.keySet(), union(keeping.keySet(), overriding.keySet())))) {
      var kept = keeping.getOrDefault(key, Map.of());
      var overridden = overriding.getOrDefault(key, Map.of());
      if (!isBarred(key)) {
        union(kept.keySet(), overridden.keySet()).stream()
            .filter(name -> !Objects.equals(kept.get(name), overridden.get(name)))
            .forEach(name -> contested.add(key + "/" + name));
        if (kept.equals(overridden)
            && (keeping.containsKey(key) != overriding.containsKey(key) || hides(order, key))) {
          contested.add(key + "/");
        }
      } else if (!Objects.equals(live.get(key), rows.get(key))) {
        barred.add(key);
      }
    }
    barred.forEach(key -> rows.compute(key, (_, _) -> live.get(key)));
    return new Revert(rows, contested, barred, order);
  }

  /** Whether a change of this order hid a job's word, and no change that stays has settled it. */
  private boolean hides(Order order, String key) {
    List<Entry> entries = entries(versions.getLast(), _ -> true);
    for (Change change : log) {
      for (Entry entry : entries) {
        if (order.covers(change)
            && change.key.equals(key)
            && change.op != Op.INCREMENT
            && entry instanceof Published build
            && build.key.equals(key)
            && build.cut < change.time
            && change.time < build.time
            && hidden(change, build).stream().anyMatch(edit -> !isSettled(edit, change, order))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isSettled(Edit hidden, Change by, Order order) {
    Set<String> names = union(hidden.set.keySet(), hidden.removed);
    for (Change later : log) {
      if (later.key.equals(by.key)
          && later.time > by.time
          && reverts(order).stream().noneMatch(each -> each.covers(later))) {
        switch (later.op) {
          case PUT, DELETE, ERASE -> {
            return true;
          }
          case SET, REMOVE -> names.removeAll(later.tags.keySet());
          default -> {}
        }
      }
    }
    return names.isEmpty() && by.op != Op.PUT && by.op != Op.DELETE;
  }

  /** Whether it covers a change that no revert of the newest version has. */
  boolean isNew(Order order) {
    return log.stream()
        .filter(order::covers)
        .anyMatch(
            change -> versions.getLast().reverts.stream().noneMatch(each -> each.covers(change)));
  }

  void commit(long time, Revert revert) {
    List<Entry> entries = entries(versions.getLast(), _ -> true);
    edits(time, at(time), revert.rows).forEach(edit -> entries.add(new Mended(edit)));
    versions.add(new Version(time, log.size(), entries, reverts(revert.order)));
  }

  private List<Order> reverts(Order next) {
    return Stream.concat(versions.getLast().reverts.stream(), Stream.of(next)).toList();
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
    return isBarred(key, Long.MAX_VALUE);
  }

  private boolean isBarred(String key, long time) {
    return log.stream()
        .filter(change -> change.time <= time)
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

  /** The newest version's entries, with the rows that this order touches worked out anew. */
  private List<Entry> without(Order order) {
    Set<String> keys =
        log.stream().filter(order::covers).map(Change::key).collect(Collectors.toSet());
    long start = startOf(order);
    var leftOut = new LinkedHashMap<Change, Order>();
    var kept = new ArrayList<Entry>();
    for (Entry entry : entries(versions.getLast(), _ -> true)) {
      // A build that came after a revert was made from rows that it had mended.
      var open = new LinkedHashMap<>(leftOut);
      open.entrySet()
          .removeIf(each ->
              !each.getKey().key.equals(entry.key()) || each.getValue().time < entry.time());
      switch (entry) {
        case Entry other when !keys.contains(other.key()) -> kept.add(other);
        case Change change -> {
          if (change.op == Op.ERASE) {
            leftOut.keySet().removeAll(open.keySet());
          }
          reverts(order).reversed().stream()
              .filter(each -> each.covers(change))
              .filter(each -> each.time >= start || !isBarred(change.key, each.time))
              .findFirst()
              .ifPresentOrElse(latest -> leftOut.put(change, latest), () -> kept.add(change));
        }
        case Published build ->
            open.forEach((change, by) -> {
              if (!by.overBuilds && change.time > build.cut && change.op != Op.INCREMENT) {
                kept.addAll(hidden(change, build));
              }
            });
        case Edit edit -> {
          open.values().removeIf(by -> !by.overBuilds);
          kept.addAll(overridden(edit, open.keySet()));
        }
        case Mended _ -> {}
      }
    }
    return kept;
  }

  /** The time of the first change that this order, or a revert since that change, leaves out. */
  private long startOf(Order order) {
    long start = order.time;
    for (Order each : reverts(order).reversed()) {
      if (each.time >= start) {
        start = log.stream().filter(each::covers).mapToLong(Change::time).reduce(start, Math::min);
      }
    }
    return start;
  }

  /** What is left of a build's edit without the tags that these changes touch. */
  private List<Edit> overridden(Edit edit, Set<Change> changes) {
    var set = new TreeMap<>(edit.set);
    var removed = new TreeSet<>(edit.removed);
    for (Change change : changes) {
      set.keySet().removeAll(touched(change));
      removed.removeAll(touched(change));
    }
    return set.isEmpty() && removed.isEmpty() && !edit.set.isEmpty()
        ? List.of()
        : List.of(new Edit(edit.time, edit.key, set, removed, edit.deletes));
  }

  private Set<String> touched(Change change) {
    if (change.op != Op.PUT && change.op != Op.DELETE) {
      return change.tags.keySet();
    }
    var before =
        replay(entries(liveAt(change.time), other -> other.time < change.time), change.time);
    return union(change.tags.keySet(), before.getOrDefault(change.key, Map.of()).keySet());
  }

  private Version liveAt(long time) {
    return versions.stream().filter(one -> one.time <= time).toList().getLast();
  }

  private Set<String> allNames() {
    var names = new TreeSet<String>();
    for (Entry entry : entries(versions.getLast(), _ -> true)) {
      if (entry instanceof Change change) {
        names.addAll(change.tags.keySet());
      } else if (entry instanceof Edit edit) {
        names.addAll(edit.set.keySet());
      }
    }
    return names;
  }

  /**
   * Leaves as the build's version has it whatever this change may have hidden of the job's work.
   */
  private List<Edit> hidden(Change change, Published build) {
    boolean wholeRow = change.op == Op.PUT || change.op == Op.DELETE;
    var names = new TreeSet<>(change.tags.keySet());
    if (wholeRow) {
      names.addAll(allNames());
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
      apply(rows, entry instanceof Mended(Edit edit) ? edit : entry);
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
          case Published _, Mended _ -> existed;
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
