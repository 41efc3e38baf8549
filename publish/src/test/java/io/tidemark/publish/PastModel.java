package io.tidemark.publish;

import java.util.ArrayList;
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
 *   <li>A {@code put} or {@code delete} touches every tag.
 *   <li>A build that deletes a row deletes whatever else a revert would put in it.
 *   <li>No erasure is reverted. Nor is a row whose erasure stands, as it takes no build.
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

  /** A build, with what its job did to each row. */
  private record Job(long cut, boolean changedOnly, List<Edit> own) {}

  /**
   * @param rows the whole table afterwards
   * @param contested as {@code key/tag}, those in doubt. All must be named. A row in doubt with no
   *     such tag is {@code key/}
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

  /** A rollback has no job, and its target as its base. Nor has a revert, whose order is last. */
  private record Version(
      long time, int logged, List<Entry> entries, List<Order> reverts, Version base, Job job) {
    Order order() {
      return base != null && reverts.size() > base.reverts.size() ? reverts.getLast() : null;
    }
  }

  /** Among names, it stands for any other, and for a row with no tags. */
  private static final String ROW = "";

  private static final List<String> NAMES = List.of(ROW, "a", "b", "n", "m");

  private final List<Change> log = new ArrayList<>();
  private final List<Version> versions =
      new ArrayList<>(List.of(new Version(0, 0, List.of(), List.of(), null, null)));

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
    var job = new Job(cut, changedOnly, own);
    versions.add(new Version(time, log.size(), entries, base.reverts, base, job));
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
    versions.add(
        new Version(time, log.size(), entries(before, _ -> true), before.reverts, before, null));
  }

  /** Works out a revert of a period that includes both its ends. {@link #commit} then takes it. */
  Revert revert(long now, String writer, long since, long until, boolean overBuilds) {
    var order = new Order(now, writer, since, until, overBuilds);
    var rows = at(now);
    var contested = new TreeSet<String>();
    var barred = new TreeSet<String>();
    for (String key : log.stream().filter(order::covers).map(Change::key).distinct().toList()) {
      var replay = new Replay(key, order);
      Map<String, Tag> mended = replay.mended(rows.get(key));
      Set<String> doubted = replay.doubted();
      if (!isBarred(key)) {
        rows.compute(key, (_, _) -> mended);
        doubted.forEach(name -> contested.add(key + "/" + name));
      } else if (!Objects.equals(rows.get(key), mended) || !doubted.isEmpty()) {
        barred.add(key);
      }
    }
    return new Revert(rows, contested, barred, order);
  }

  /** One row without void changes, from the first that any revert has. */
  private final class Replay {
    private final String key;
    private final List<Order> orders;
    private final Map<String, Map<String, Tag>> rows = new TreeMap<>();

    /** Since the last erasure. */
    private final List<Change> changes = new ArrayList<>();

    private final Set<String> doubted = new TreeSet<>();

    /** The names that it has had cause to tell from {@link #ROW}. */
    private final Set<String> seen = new TreeSet<>();

    Replay(String key, Order order) {
      this.key = key;
      orders = reverts(order);
      long start = log.stream().filter(this::isVoid).findFirst().orElseThrow().time;
      var way = new ArrayList<Version>();
      Version first = versions.getLast();
      for (;
          first.time >= start || (first.base != null && first.job == null && first.order() == null);
          first = first.base) {
        if (first.job != null || first.order() != null) {
          way.addFirst(first);
        }
      }
      rows.putAll(replay(entries(first, change -> change.time < start), start));
      for (Change change : log) {
        while (!way.isEmpty() && way.getFirst().time < change.time) {
          follow(way.removeFirst());
        }
        if (change.time >= start && change.key.equals(key)) {
          take(change);
        }
      }
      way.forEach(this::follow);
      expire(rows, key, order.time);
    }

    private boolean isVoid(Change change) {
      return orders.stream().anyMatch(order -> order.covers(change));
    }

    private static boolean replaces(Change change) {
      return change.op == Op.PUT || change.op == Op.DELETE || change.op == Op.ERASE;
    }

    private static boolean touches(Change change, String name) {
      return replaces(change) || change.tags.containsKey(name);
    }

    private void take(Change change) {
      if (change.op == Op.ERASE) {
        changes.clear();
        seen.clear();
      } else if (!replaces(change)) {
        seen.addAll(change.tags.keySet());
      }
      changes.add(change);
      if (!isVoid(change)) {
        expire(rows, key, change.time);
        apply(rows, change);
        doubted.removeIf(name -> change.op != Op.INCREMENT && touches(change, name));
      }
    }

    private void follow(Version version) {
      expire(rows, key, version.time);
      Predicate<Change> made = change -> change.time <= version.time;
      Map<String, Tag> old = replay(entries(version.base, made), version.time).get(key);
      Map<String, Tag> next = replay(entries(version, made), version.time).get(key);
      Map<String, Tag> own = rows.get(key);
      Edit edit =
          version.job == null || !version.job.changedOnly
              ? null
              : version.job.own.stream().filter(one -> one.key.equals(key)).findAny().orElse(null);
      Stream.of(old, next, own).filter(Objects::nonNull).forEach(row -> seen.addAll(row.keySet()));
      if (edit != null && !edit.deletes) {
        seen.addAll(union(edit.set.keySet(), edit.removed));
      }
      var tags = new TreeMap<>(Objects.requireNonNullElse(own, Map.<String, Tag>of()));
      var taken = new TreeSet<String>();
      for (String name : NAMES) {
        if (hears(version, name, old, next, edit)
            && !(orders.getLast().overBuilds && doubted.contains(name))) {
          tags.compute(name, (_, _) -> next == null ? null : next.get(name));
          taken.add(name);
        }
      }
      boolean bare = next != null && (own != null || (taken.contains(ROW) && next.isEmpty()));
      if (!taken.isEmpty()) {
        rows.compute(key, (_, _) -> !tags.isEmpty() || bare ? tags : null);
      }
    }

    /** Whether the version speaks for a tag, which is then in doubt if anything is pending. */
    private boolean hears(
        Version version, String name, Map<String, Tag> old, Map<String, Tag> next, Edit edit) {
      List<Change> touching = changes.stream().filter(change -> touches(change, name)).toList();
      long overwritten =
          touching.stream()
              .filter(change -> !isVoid(change) && change.op != Op.INCREMENT)
              .mapToLong(Change::time)
              .max()
              .orElse(0);
      List<Change> pending =
          touching.stream()
              .filter(change -> isVoid(change) && change.time > overwritten)
              .filter(change -> version.reverts.stream().noneMatch(one -> one.covers(change)))
              .toList();
      boolean comes = old == null && next != null && next.isEmpty();
      Job job = version.job;
      boolean speaks;
      if (job == null) {
        speaks =
            version.order().overBuilds
                && doubted.contains(name)
                && touching.stream().anyMatch(version.order()::covers);
      } else if (overwritten > job.cut) {
        speaks = false;
      } else if (job.changedOnly) {
        Set<String> names = edit == null ? Set.of() : union(edit.set.keySet(), edit.removed);
        speaks =
            edit != null
                && (edit.deletes
                    || names.contains(name)
                    || (!seen.contains(name) && (comes || names.isEmpty())));
      } else {
        speaks =
            (old != null && next == null)
                || (comes && !seen.contains(name))
                || !Objects.equals(
                    old == null ? null : old.get(name), next == null ? null : next.get(name))
                || pending.stream().anyMatch(one -> one.time > job.cut && one.op != Op.INCREMENT);
      }
      if (speaks && pending.isEmpty() && (job == null || !doubted.contains(name))) {
        doubted.remove(name);
      } else if (speaks) {
        doubted.add(name);
      }
      return speaks;
    }

    private boolean isOwn(String name) {
      return changes.stream().anyMatch(one -> orders.getLast().covers(one) && touches(one, name));
    }

    Map<String, Tag> mended(Map<String, Tag> live) {
      Map<String, Tag> right = rows.getOrDefault(key, Map.of());
      var tags = new TreeMap<>(Objects.requireNonNullElse(live, Map.<String, Tag>of()));
      seen.addAll(union(tags.keySet(), right.keySet()));
      NAMES.stream()
          .filter(this::isOwn)
          .forEach(name -> tags.compute(name, (_, _) -> right.get(name)));
      return tags.isEmpty() && !rows.containsKey(key) ? null : tags;
    }

    Set<String> doubted() {
      Set<String> own = doubted.stream().filter(this::isOwn).collect(Collectors.toSet());
      Set<String> tags = own.stream().filter(seen::contains).collect(Collectors.toSet());
      return tags.isEmpty() && own.contains(ROW) ? Set.of(ROW) : tags;
    }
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
    edits(time, at(time), revert.rows).forEach(entries::add);
    versions.add(
        new Version(time, log.size(), entries, reverts(revert.order), versions.getLast(), null));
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
