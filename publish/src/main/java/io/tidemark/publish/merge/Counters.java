package io.tidemark.publish.merge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.row.Made;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.merge.Counter.Count;
import io.tidemark.publish.merge.Counter.Increment;
import io.tidemark.publish.merge.Readings.Reading;
import io.tidemark.publish.roll.Shortfall;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.Rows;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One partition's counters that a deadline may have split unseen by the build: see {@link Counter}.
 */
final class Counters {
  /** What the log has done to one row's tags. */
  private static final class Row {
    final Map<ByteBuffer, Counter> counters = new HashMap<>();

    /** By name, whether the build lacks its last overwrite since the last put or delete. */
    final Map<ByteBuffer, Boolean> lacksOverwrite = new HashMap<>();

    boolean lacksReplace;
  }

  private final Shortfall.Stretch stretch;
  private final Stamp stamp;
  private final Rows next;
  private final LiveTable table;
  private final Predicate<Logged> takenLive;
  private final Map<EncodedRow, Row> rows = new HashMap<>();
  private final int partition;

  /** {@code next} has yet to be rolled forward. */
  Counters(Shortfall.Stretch stretch, Stamp stamp, Rows next, LiveTable table, int partition) {
    takenLive = table.took(partition);
    this.partition = partition;
    this.stretch = stretch;
    this.stamp = stamp;
    this.next = next;
    this.table = table;
    stretch.forEachPiece(piece -> piece.forEach(this::survey));
    for (Row row : rows.values()) {
      row.counters.values().removeIf(counter -> !counter.isInDoubt(!table.isCopied()));
    }
    rows.values().removeIf(row -> row.counters.isEmpty());
  }

  private void survey(Logged logged) {
    Change change = logged.change();
    EncodedRow key = EncodedRow.ofKey(change.key());
    boolean lacking = stamp.lacks(logged);
    Row row = lacking ? rows.computeIfAbsent(key, _ -> new Row()) : rows.get(key);
    if (row == null) {
      return;
    } else if (change.op().effect().replaces()) {
      row.counters.clear();
      row.lacksOverwrite.clear();
      row.lacksReplace = lacking;
      return;
    }
    for (TagCursor tag = change.tags().cursor(); tag.next(); ) {
      var name = ByteBuffer.wrap(tag.name());
      Counter counter = row.counters.get(name);
      if (change.op() != Change.Op.INCREMENT) {
        row.counters.remove(name);
        row.lacksOverwrite.put(name, lacking);
        continue;
      }
      if (counter == null && lacking && !row.lacksOverwrite.getOrDefault(name, row.lacksReplace)) {
        Count built = Count.in(next.get(key), tag.name());
        // A tag that is no whole number was not left out.
        if (built != null || !LaterBuilds.tags(next.get(key)).containsKey(name)) {
          counter = new Counter(built, logged.position());
          row.counters.put(name, counter);
        }
      }
      if (counter != null) {
        counter.survey(increment(logged, tag), takenLive.test(logged));
      }
    }
  }

  private Increment increment(Logged logged, TagCursor tag) {
    Change change = logged.change();
    return new Increment(
        logged.position(),
        Made.windowTime(change),
        change.by(),
        tag.deadline(),
        !stamp.lacks(logged));
  }

  void addKeys(Keys keys) {
    rows.keySet().forEach(keys::add);
  }

  /**
   * Corrects the build, once it has been rolled to the position of these live rows.
   *
   * @param supplied whether a row's tag will come from elsewhere, whatever the build has
   * @return by key, why a counter of that row can be read in two ways
   */
  Map<EncodedRow, Ambiguity> settle(
      Rows live, long time, BiPredicate<EncodedRow, ByteBuffer> supplied) {
    rows.forEach((key, row) ->
        row.counters
            .entrySet()
            .removeIf(named -> {
              byte[] name = bytes(named.getKey());
              Count added = Count.at(Count.in(next.get(key), name), time);
              Count shown = Count.at(Count.in(live.get(key), name), time);
              named.getValue().compare(added, shown);
              return supplied.test(key, named.getKey())
                  || (named.getValue().isMoot()
                      && (table.exists() || !named.getValue().hasDeadline()));
            }));
    rows.values().removeIf(row -> row.counters.isEmpty());
    var ambiguous = new HashMap<EncodedRow, Ambiguity>();
    if (rows.isEmpty()) {
      return ambiguous;
    }
    stretch.forEachPiece(piece -> piece.forEach(this::trace));
    all().forEach(counter -> counter.open(table.jobTime(), table.jobReadRecords(), time));
    lookBack(table.earlier(), _ -> true);
    lookBack(table.earlierByLog(), counter -> table.logShowsAllBefore(counter.firstPosition()));
    rows.forEach((key, row) ->
        row.counters.forEach((name, counter) -> {
          Reading reading = counter.reading();
          Ambiguity ambiguity =
              counter.hasDeadline() && !table.isWitness() ? Ambiguity.PAST : reading.ambiguity();
          boolean keepsLive = ambiguity != null && table.settlesCounters();
          set(key, bytes(name), keepsLive ? counter.live() : reading.count(), live, time);
          if (ambiguity != null && !keepsLive) {
            ambiguous.put(key, ambiguity);
          }
        }));
    return ambiguous;
  }

  private Stream<Counter> all() {
    return rows.values().stream().flatMap(row -> row.counters.values().stream());
  }

  /** Asks a witness about those unsettled counters that it knows. */
  private void lookBack(EarlierRows witness, Predicate<Counter> known) {
    var keys = new Keys();
    var asking = new HashMap<Long, Counter>();
    rows.forEach((key, row) -> {
      for (Counter counter : row.counters.values()) {
        if (!counter.isSettled() && known.test(counter)) {
          keys.add(key);
          asking.put(counter.firstPosition(), counter);
        }
      }
    });
    witness.visit(
        partition,
        keys,
        stretch,
        asking.keySet(),
        (logged, row) -> {
          var earlier = LaterBuilds.tags(row).get(ByteBuffer.wrap(onlyTag(logged.change()).name()));
          Objects.requireNonNull(asking.get(logged.position()))
              .startsFrom(earlier == null ? 0 : earlier.deadline());
        });
  }

  private void set(EncodedRow key, byte[] name, @Nullable Count right, Rows live, long time) {
    Count added = Count.at(Count.in(next.get(key), name), time);
    if (!Objects.equals(right, added)) {
      // A row whose last tag has expired is absent, which removing the tag would not make it.
      Count set = Objects.requireNonNullElse(right, new Count(0, 1));
      byte[] value = Long.toString(set.value()).getBytes(ISO_8859_1);
      Tags tag = new Tags.Builder().put(name, value, set.deadline()).build();
      next.apply(List.of(Change.setTags(key.key(), tag).at(time)));
      if (right == null && next.at(key, time) == null) {
        new BuildExpiry(next, live, time).fit(key);
      }
    }
  }

  private void trace(Logged logged) {
    Change change = logged.change();
    Row row = change.op() == Change.Op.INCREMENT ? rows.get(EncodedRow.ofKey(change.key())) : null;
    if (row != null) {
      TagCursor tag = onlyTag(change);
      Counter counter = row.counters.get(ByteBuffer.wrap(tag.name()));
      if (counter != null) {
        counter.trace(increment(logged, tag));
      }
    }
  }

  private static TagCursor onlyTag(Change increment) {
    TagCursor tag = increment.tags().cursor();
    tag.next();
    return tag;
  }

  static byte[] bytes(ByteBuffer name) {
    var bytes = new byte[name.remaining()];
    name.get(0, bytes);
    return bytes;
  }
}
