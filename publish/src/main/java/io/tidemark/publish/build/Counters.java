package io.tidemark.publish.build;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.publish.build.Counter.Count;
import io.tidemark.publish.build.Counter.Increment;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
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

  /** {@code next} has yet to be rolled forward. */
  Counters(Shortfall.Stretch stretch, Stamp stamp, Rows next, LiveTable table, int partition) {
    takenLive = table.took(partition);
    this.stretch = stretch;
    this.stamp = stamp;
    this.next = next;
    this.table = table;
    stretch.forEachPiece(piece -> piece.forEach(this::survey));
    for (Row row : rows.values()) {
      row.counters.values().removeIf(counter -> !counter.isInDoubt());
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
      } else if (counter != null) {
        counter.survey(increment(logged, tag));
      } else if (lacking && !row.lacksOverwrite.getOrDefault(name, row.lacksReplace)) {
        Count built = Count.in(next.get(key), tag.name());
        row.counters.put(name, new Counter(built, increment(logged, tag), takenLive.test(logged)));
      }
    }
  }

  private Increment increment(Logged logged, TagCursor tag) {
    Change change = logged.change();
    return new Increment(
        logged.position(), change.time(), change.by(), tag.deadline(), !stamp.lacks(logged));
  }

  void addKeys(Keys keys) {
    rows.keySet().forEach(keys::add);
  }

  /** The key of a row in which one of them took an increment with a deadline; or null. */
  byte @Nullable [] anyWithDeadline() {
    return rows.entrySet().stream()
        .filter(row -> row.getValue().counters.values().stream().anyMatch(Counter::hasDeadline))
        .map(row -> row.getKey().key())
        .findAny()
        .orElse(null);
  }

  /** Corrects the build, once it has been rolled to the position of these live rows. */
  void settle(Rows live, long time) {
    if (rows.isEmpty()) {
      return;
    }
    rows.forEach((key, row) ->
        row.counters.forEach((name, counter) ->
            counter.compareWith(Count.at(Count.in(live.get(key), bytes(name)), time))));
    stretch.forEachPiece(piece -> piece.forEach(logged -> trace(logged, time)));
    rows.forEach((key, row) ->
        row.counters.forEach((name, counter) -> settle(key, bytes(name), counter, time)));
  }

  private void settle(EncodedRow key, byte[] name, Counter counter, long time) {
    Count added = Count.at(Count.in(next.get(key), name), time);
    Count right = counter.settle(added, table.exists(), Math.max(time, table.now()));
    if (!Objects.equals(right, added)) {
      // A row whose last tag has expired is absent, which removing the tag would not make it.
      Count set = Objects.requireNonNullElse(right, new Count(0, 1));
      byte[] value = Long.toString(set.value()).getBytes(ISO_8859_1);
      Tags tag = new Tags.Builder().put(name, value, set.deadline()).build();
      next.apply(List.of(Change.setTags(key.key(), tag).at(time)));
    }
  }

  private void trace(Logged logged, long time) {
    Change change = logged.change();
    Row row = change.op() == Change.Op.INCREMENT ? rows.get(EncodedRow.ofKey(change.key())) : null;
    if (row != null) {
      TagCursor tag = change.tags().cursor();
      tag.next();
      Counter counter = row.counters.get(ByteBuffer.wrap(tag.name()));
      if (counter != null) {
        counter.trace(increment(logged, tag), time);
      }
    }
  }

  static byte[] bytes(ByteBuffer name) {
    var bytes = new byte[name.remaining()];
    name.get(0, bytes);
    return bytes;
  }
}
