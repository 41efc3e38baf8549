package io.tidemark.publish.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.row.RowEditor;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.rows.EncodedRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One sampled row's changes, replayed to learn what its cells held after each. */
final class RowHistory {
  /** Names the cell that is the whole row. Tag names are read as Latin-1, which lacks this. */
  static final String WHOLE = "\u2200";

  /** Longer than any counter. */
  private static final int SHORT_VALUE_BYTES = 64;

  /** A cell took a value; null if it went missing. */
  private record Event(
      String name, @Nullable String value, @Nullable Logged change, boolean first) {}

  private final List<Logged> changes = new ArrayList<>();

  /** For each tag that only increments touch, their sum up to the live row's position. */
  private final Map<String, Long> increments = new HashMap<>();

  private final Set<String> overwritten = new HashSet<>();
  private final Map<String, String> counters = new HashMap<>();
  private final List<Event> events = new ArrayList<>();
  private final Map<String, Expiring> expiring = new HashMap<>();
  private boolean replaced;
  private int weight;

  /** A row's tags by name, with the whole row among them. */
  static Map<String, String> cells(byte[] tags, int offset, int length, Predicate<String> wanted) {
    var cells = new HashMap<String, String>();
    for (var tag = new TagCursor().reset(tags, offset, length); tag.next(); ) {
      String name = name(tag);
      if (wanted.test(name)) {
        cells.put(name, value(tag));
      }
    }
    cells.put(WHOLE, Long.toString(Shards.hash(tags, offset, length)));
    return cells;
  }

  static String name(TagCursor tag) {
    return new String(tag.array(), tag.nameOffset(), tag.nameLength(), ISO_8859_1);
  }

  /** A long value is only ever compared, so its hash stands for it. */
  static String value(TagCursor tag) {
    return isShort(tag)
        ? new String(tag.array(), tag.valueOffset(), tag.valueLength(), ISO_8859_1)
        : WHOLE + Shards.hash(tag.array(), tag.valueOffset(), tag.valueLength());
  }

  static boolean isShort(TagCursor tag) {
    return tag.valueLength() <= SHORT_VALUE_BYTES;
  }

  /** Whether {@link #anchor} needs this tag of the live row. */
  boolean counts(TagCursor tag) {
    return isShort(tag) && increments.containsKey(name(tag));
  }

  /** Adds a change of the sampled stretch, and returns how much it weighs in memory. */
  int add(Logged change) {
    changes.add(change);
    follow(change.change());
    int added = 1 + change.change().size() / 200;
    weight += added;
    return added;
  }

  int weight() {
    return weight;
  }

  boolean hasCounters() {
    return !replaced && !increments.isEmpty();
  }

  /** Notes a change between the start of the stretch and the live row. */
  void follow(Change change) {
    replaced |= replaces(change);
    for (TagCursor tag = change.tags().cursor(); tag.next(); ) {
      if (Expiring.mayBe(change, tag)) {
        expiring.computeIfAbsent(name(tag), _ -> new Expiring()).see(change, tag);
      }
    }
    for (TagCursor tag = change.tags().cursor(); !replaced && tag.next(); ) {
      if (change.op() == Change.Op.INCREMENT) {
        increments.merge(name(tag), change.by(), Long::sum);
      } else {
        overwritten.add(name(tag));
      }
    }
  }

  private static boolean replaces(Change change) {
    return change.op().replaces();
  }

  /** Counts back from the live row to what its counters held before the stretch. */
  void anchor(Tags live) {
    var now = cells(live.encoded(), 0, live.encoded().length, increments::containsKey);
    forEachExpiring(live.cursor(), (tag, deadline) -> tag.live = deadline);
    increments.forEach((name, sum) -> {
      String value = now.getOrDefault(name, "");
      if (!replaced && !overwritten.contains(name) && value.matches("-?[0-9]{1,18}")) {
        counters.put(name, Long.toString(Long.parseLong(value) - sum));
      }
    });
  }

  private void forEachExpiring(TagCursor tag, ObjLongConsumer<Expiring> withDeadline) {
    while (!expiring.isEmpty() && tag.next()) {
      Expiring own = expiring.get(name(tag));
      if (own != null) {
        withDeadline.accept(own, tag.deadline());
      }
    }
  }

  /** Replays the changes, and tells the odds of those that set a cell whose value was known. */
  void replay(Odds odds) {
    Set<String> tracked = new HashSet<>(Set.of(WHOLE));
    changes.stream()
        .filter(one -> !replaces(one.change()))
        .forEach(one -> tracked.addAll(names(one.change())));
    var known = new HashMap<String, @Nullable String>();
    var start = new Tags.Builder();
    counters.forEach((name, value) -> {
      start.put(name.getBytes(ISO_8859_1), value.getBytes(ISO_8859_1));
      known.put(name, value);
      events.add(new Event(name, value, null, false));
    });
    byte[] key = changes.getFirst().change().key();
    var row = new RowEditor().loadAbsent(key);
    row.apply(Change.put(key, start.build()));
    for (Logged logged : changes) {
      Change change = logged.change();
      row.apply(change);
      Set<String> touched = replaces(change) ? tracked : names(change);
      if (known.containsKey(WHOLE)) {
        touched.add(WHOLE);
      }
      Map<String, String> now =
          row.exists()
              ? cells(
                  row.array(), row.tagsOffset(), row.length() - row.tagsOffset(), touched::contains)
              : Map.of();
      for (String name : touched) {
        boolean first = !known.containsKey(name);
        if (first && change.op() == Change.Op.INCREMENT) {
          continue;
        }
        String value = now.get(name);
        boolean same = Objects.equals(known.put(name, value), value) && !first;
        if (!first
            && value != null
            && change.op() == (name.equals(WHOLE) ? Change.Op.PUT : Change.Op.SET_TAGS)) {
          odds.addRewrite(name, same);
        }
        if (!same) {
          events.add(new Event(name, value, logged, first));
        }
      }
    }
  }

  private static Set<String> names(Change change) {
    var names = new HashSet<String>();
    for (TagCursor tag = change.tags().cursor(); tag.next(); ) {
      names.add(name(tag));
    }
    return names;
  }

  /** What {@link #compare} needs of the build's row, once the changes have been replayed. */
  Map<String, String> cellsIn(EncodedRow built) {
    forEachExpiring(built.tags(), (tag, deadline) -> tag.built = deadline);
    Set<String> names = events.stream().map(Event::name).collect(Collectors.toSet());
    return cells(built.array(), built.tagsOffset(), built.tagsLength(), names::contains);
  }

  /**
   * Compares the replay with the build's row, and gives the cells by strand. A cell that changes
   * along two axes is left out, as it has no one place at which the build could stand.
   */
  Map<Strand, List<Cell>> compare(Map<String, String> built, Stamp stamp, Odds odds) {
    var byName = new TreeMap<String, List<Event>>();
    events.forEach(
        event -> byName.computeIfAbsent(event.name(), _ -> new ArrayList<>()).add(event));
    expiring.forEach((name, tag) -> {
      byName.remove(WHOLE);
      if (tag.provesNothing(replaced || overwritten.contains(name))) {
        byName.remove(name);
      }
    });

    var byStrand = new HashMap<Strand, List<Cell>>();
    byName.forEach((name, own) -> {
      var cell = new Cell(name);
      boolean counter = false;
      var axes = new HashSet<String>();
      for (Event event : own) {
        boolean agrees = Objects.equals(event.value(), built.get(name));
        double chance = odds.chance(name, event.value(), event.first());
        Logged logged = event.change();
        if (logged == null) {
          cell.steps.add(new Cell.Step(Cell.BEFORE, 0, agrees, chance));
        } else {
          axes.add(stamp.axis(logged));
          counter |= logged.change().op() == Change.Op.INCREMENT && !name.equals(WHOLE);
          cell.steps.add(new Cell.Step(stamp.place(logged), logged.position(), agrees, chance));
        }
      }
      if (axes.size() == 1) {
        byStrand
            .computeIfAbsent(new Strand(axes.iterator().next(), counter), _ -> new ArrayList<>())
            .add(cell);
      }
    });
    return byStrand;
  }
}
