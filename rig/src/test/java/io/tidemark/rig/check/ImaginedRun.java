package io.tidemark.rig.check;

import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.row.RowEditor;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Built;
import io.tidemark.rig.history.Event.Contents;
import io.tidemark.rig.history.Event.Read;
import io.tidemark.rig.history.Event.Ready;
import io.tidemark.rig.history.Event.Run;
import io.tidemark.rig.history.Event.Saved;
import io.tidemark.rig.history.Event.Started;
import io.tidemark.rig.history.Event.Visible;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Trace;
import io.tidemark.rig.model.RowHash;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.Operation;
import io.tidemark.rig.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The history of one subscriber through a refresh, with a field for each fault to plant. Its table
 * is kept by the product's {@link RowEditor}, so a faultless run also shows that the two agree.
 */
final class ImaginedRun {
  static final int CUT = 400;
  static final int SWITCH = 600;
  private static final int HEAD = 1000;
  private static final Churn CHURN = new Churn(1, 0.5, false);

  final Workload workload = new Workload(3, 200);
  final List<Event> driverAlsoSaw = new ArrayList<>();
  final List<Event> subscriberAlsoSaw = new ArrayList<>();
  IntUnaryOperator timesApplied = _ -> 1;
  IntPredicate shows = position -> position % 2 == 0;
  LongUnaryOperator reportedStaleness = truth -> truth;
  int replayedAfter = CUT;
  int halfLoadedUntil;
  IntPredicate keeps = _ -> true;
  long answerForOthers = Event.NOT_HELD;
  long delayMicros = 5000;

  static long due(long position) {
    return position * 1000;
  }

  int firstLedgerIncrementAfter(int position) {
    return IntStream.range(position + 1, HEAD)
        .filter(at -> workload.operation(at - 1).key() >= workload.rows())
        .filter(at -> workload.operation(at - 1).kind() == Operation.Kind.INCREMENT)
        .findFirst()
        .orElseThrow();
  }

  List<Promise> broken() {
    Evidence evidence = evidence();
    return Stream.of(Promise.values())
        .filter(promise -> !promise.violations(evidence).isEmpty())
        .toList();
  }

  Evidence evidence() {
    return Evidence.of(new History(List.of(driver(), subscriber())));
  }

  private Trace driver() {
    var events =
        new ArrayList<Event>(
            List.of(
                new Started(0, "driver", "driver"),
                new Run(0, workload.seed(), workload.rows(), workload.shape().name(), 1, 0)));
    events.add(new Built(0, 0, 1, 0, 0, 0, 0, 0, 0, 0));
    events.add(new Built(due(SWITCH), due(CUT), 2, 1, CUT, CHURN.night(), 500_000, 0, 0, 0));
    for (int last = 2; last <= HEAD; last += 2) {
      events.add(new Saved(due(last) + 500, last - 2, 2, last - 1, last, due(last - 1), due(last)));
    }
    events.addAll(driverAlsoSaw);
    return new Trace(events, 0);
  }

  private Trace subscriber() {
    var events = new ArrayList<Event>(List.of(new Started(0, Trace.SUBSCRIBER, "s"), new Ready(0)));
    var random = new SplittableRandom(5);
    Tags[] old = table(workload::initialRow);
    Tags[] rebuilt = old;
    for (int position = 1; position <= HEAD; position++) {
      apply(old, position);
      if (position == CUT) {
        rebuilt = table(key -> rebuild(key, old[key]));
      } else if (position > replayedAfter) {
        apply(rebuilt, position);
      }
      if (!shows.test(position)) {
        continue;
      }
      long now = due(position) + delayMicros;
      int version = position < SWITCH ? 1 : 2;
      int key = workload.probeKey(random);
      Tags[] served = version == 1 || (position < halfLoadedUntil && key % 2 == 0) ? old : rebuilt;
      long staleness = reportedStaleness.applyAsLong(delayMicros / 1000);
      events.add(new Visible(now, position));
      events.add(
          new Read(
              now,
              0,
              version,
              position,
              staleness,
              key,
              keeps.test(key) ? RowHash.shortened(hash(served, key)) : answerForOthers));
      if (position == HEAD) {
        events.add(
            new Contents(
                now,
                0,
                version,
                position,
                IntStream.range(0, served.length)
                    .filter(keeps)
                    .mapToLong(each -> hash(served, each))
                    .sum()));
      }
    }
    events.addAll(subscriberAlsoSaw);
    return new Trace(events, 0);
  }

  private Tags[] table(IntFunction<Map<String, String>> rows) {
    return IntStream.range(0, workload.keys())
        .mapToObj(rows)
        .map(row -> row == null ? null : Tags.of(row))
        .toArray(Tags[]::new);
  }

  private Map<String, String> rebuild(int key, Tags tags) {
    Map<String, String> row = text(tags);
    if (row != null) {
      workload.rebuild(key, row, CHURN);
    }
    return row;
  }

  private long hash(Tags[] table, int key) {
    return RowHash.of(workload.key(key), text(table[key]));
  }

  private void apply(Tags[] table, int position) {
    int key = workload.operation(position - 1).key();
    Change change = Changes.of(workload, position - 1);
    var editor = new RowEditor().loadAbsent(change.key());
    if (table[key] != null) {
      editor.apply(Change.put(change.key(), table[key]));
    }
    for (int times = timesApplied.applyAsInt(position); times > 0; times--) {
      editor.apply(change);
    }
    table[key] = editor.tags();
  }

  private static Map<String, String> text(Tags tags) {
    return tags == null ? null : new HashMap<>(tags.toMap());
  }
}
