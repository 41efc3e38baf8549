package io.tidemark.publish.audit;

import io.tidemark.api.publish.Partitions;
import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.publish.build.LiveRows;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.KeyFilter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The spots that can decide between a stamp and its rivals, traced through the log and looked up in
 * the build. They are picked by kind of change, so a few deletes or counters are not lost in a
 * sample of everything else.
 */
final class Witnesses {
  /** How many spots are kept of each kind of change and each way in which the stamps disagree. */
  private static final int OF_A_GROUP = 2_000;

  /** Of the spots that nobody disputes, the busiest are read wherever they lie in the build. */
  private static final int BUSIEST = 16;

  private record Group(Change.Op op, int lacking) {}

  final Edges edges;
  final Map<Spot, Trace> traces = new HashMap<>();

  /** The traces start just after this position. */
  final long after;

  private final SeamAudit audit;
  private final Stamp stamp;
  private final List<Rival> rivals;

  /** By key and then by name, as one row can have thousands. */
  private final Map<EncodedRow, Map<String, Trace>> byKey = new HashMap<>();

  /** Neither the stamp nor any rival holds a change past {@code last}. */
  Witnesses(SeamAudit audit, Seam seam, List<Rival> rivals, long logAfter, long last, long head) {
    this.audit = audit;
    this.rivals = rivals;
    stamp = seam.stamp();
    edges = new Edges(stamp);
    long first = rivals.stream().mapToLong(Rival::first).reduce(seam.first(), Math::min);
    after = Math.max(logAfter, first - SeamAudit.NEAR);
    pick(seam.last() + SeamAudit.NEAR, Math.min(head, last + SeamAudit.NEAR));
    trace(head);
    lookUp();
  }

  /** The stamp against each rival. */
  List<Duel> duels(boolean vouched) {
    return IntStream.range(0, rivals.size())
        .mapToObj(i -> new Duel(traces.values(), rivals.get(i), 1 + i, vouched))
        .toList();
  }

  private int lacking(Logged change) {
    int bits = stamp.lacks(change) ? 1 : 0;
    for (int i = 0; i < rivals.size(); i++) {
      bits |= rivals.get(i).lacks().test(change) ? 2 << i : 0;
    }
    return bits;
  }

  private void pick(long nearThrough, long through) {
    int all = (2 << rivals.size()) - 1;
    var groups = new HashMap<Group, LinkedHashMap<Spot, Integer>>();
    audit.read(
        after,
        through,
        audit.build().mayKnow(),
        change -> {
          edges.see(change);
          int lacking = lacking(change);
          Change.Op op = change.change().op();
          if (lacking != all || (op == Change.Op.INCREMENT && change.position() <= nearThrough)) {
            var latest =
                groups.computeIfAbsent(
                    new Group(op, lacking), _ -> new LinkedHashMap<>(16, 0.75f, true));
            Spot.of(change.change()).forEach(spot -> latest.merge(spot, 1, Integer::sum));
            while (latest.size() > OF_A_GROUP) {
              latest.pollFirstEntry();
            }
          }
        });
    edges.spots().forEach(this::add);
    int partitions = audit.partitions();
    groups.forEach((group, counts) -> {
      boolean disputed = group.lacking() != 0 && group.lacking() != all;
      counts.keySet().stream()
          .filter(spot -> disputed || Partitions.of(spot.key().hash()) < partitions)
          .forEach(this::add);
      counts.entrySet().stream()
          .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
          .limit(BUSIEST)
          .forEach(busy -> add(busy.getKey()));
    });
  }

  private void add(Spot spot) {
    if (!traces.containsKey(spot) && !audit.erased().test(spot.key().key())) {
      var trace = new Trace(spot, 1 + rivals.size());
      traces.put(spot, trace);
      byKey.computeIfAbsent(spot.key(), _ -> new HashMap<>()).put(spot.name(), trace);
    }
  }

  private void trace(long head) {
    var traced = new KeyFilter(byKey.size());
    byKey.keySet().forEach(key -> traced.add(key.hash()));
    LiveRows.State live =
        byKey.isEmpty()
            ? null
            : audit.live().read(byKey.keySet(), this::isTracedCounter, head, audit.job());
    audit.read(
        after,
        live == null ? head : live.position(),
        traced.predicate(),
        change -> {
          Map<String, Trace> own = byKey.get(EncodedRow.ofKey(change.change().key()));
          if (own != null) {
            int lacking = lacking(change);
            match(
                own,
                change.change().tags().cursor(),
                change.change().op().replaces(),
                (trace, tag) -> trace.follow(change, tag, stamp.axis(change), lacking));
          }
        });
    byKey.forEach((key, own) -> {
      Tags tags = live == null ? Tags.EMPTY : live.rows().getOrDefault(key, Tags.EMPTY);
      match(own, tags.cursor(), true, Trace::settle);
    });
  }

  /**
   * Gives a row's traces their tags, in one pass. That of the row itself gets null.
   *
   * @param all whether the others whose tags are missing get null too
   */
  private static void match(
      Map<String, Trace> own,
      TagCursor tag,
      boolean all,
      BiConsumer<Trace, @Nullable TagCursor> visitor) {
    var found = new HashSet<Trace>();
    while (tag.next()) {
      Trace trace = own.get(RowHistory.name(tag));
      if (trace != null && found.add(trace)) {
        visitor.accept(trace, tag);
      }
    }
    (all ? own.values().stream() : Stream.ofNullable(own.get(Spot.ROW)))
        .filter(trace -> !found.contains(trace))
        .forEach(trace -> visitor.accept(trace, null));
  }

  private boolean isTracedCounter(EncodedRow key, TagCursor tag) {
    return RowHistory.isShort(tag)
        && byKey.getOrDefault(key, Map.of()).containsKey(RowHistory.name(tag));
  }

  private void lookUp() {
    var odds = new Odds();
    audit
        .build()
        .look(
            byKey.keySet(),
            audit.partitions(),
            audit.workers(),
            audit.job(),
            seen -> {
              odds.addReferences(seen.references());
              seen.rows()
                  .forEach(row ->
                      match(byKey.getOrDefault(row, Map.of()), row.tags(), false, Trace::lookUp));
              seen.unknown()
                  .forEach(key ->
                      byKey
                          .getOrDefault(key, Map.of())
                          .values()
                          .forEach(trace -> traces.remove(trace.spot)));
            });
    traces.values().removeIf(Trace::isExpiring);
    for (Trace trace : traces.values()) {
      trace.common = trace.built == null ? 0 : odds.chance(trace.spot.name(), trace.built, false);
    }
  }
}
