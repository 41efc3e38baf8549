package io.tidemark.rig.model;

import io.tidemark.core.row.Deadlines;
import io.tidemark.rig.history.Event.Built;
import io.tidemark.rig.history.Event.Logged;
import io.tidemark.rig.history.Event.Saved;
import io.tidemark.rig.history.History;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.Operation;
import io.tidemark.rig.workload.Shape;
import io.tidemark.rig.workload.TimedTags;
import io.tidemark.rig.workload.Workload;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The table at every version and position of a run. It holds no rows, only each key's list of
 * positions, and recomputes a row from the workload when asked.
 */
public final class Model {
  private final Workload workload;
  private final SavedLog log;
  private final NavigableMap<Long, Built> builds = new TreeMap<>();
  private final long[] operations;
  private final int[] firstChange;
  private final int[] nextChange;

  public Model(
      Workload workload,
      Collection<Saved> writes,
      Collection<Built> builds,
      Collection<Logged> logged) {
    this.workload = workload;
    builds.forEach(build -> this.builds.put(build.version(), build));
    log = new SavedLog(writes, logged);
    operations = log.operations();
    firstChange = new int[workload.keys()];
    nextChange = new int[operations.length];
    var keys = new int[operations.length];
    Arrays.parallelSetAll(keys, position -> workload.operation(operations[position]).key());
    for (int position = operations.length - 1; position > 0; position--) {
      if (log.isSweep(position)) {
        continue;
      }
      int key = keys[position];
      nextChange[position] = firstChange[key];
      firstChange[key] = position;
    }
  }

  /** The model that a history's writes and publishes call for. */
  public static Model of(History history) {
    var run = history.run();
    List<Logged> logged = history.all(Logged.class);
    var workload =
        new Workload(run.seed(), (int) run.rows(), Shape.valueOf(run.shape()), !logged.isEmpty());
    return new Model(workload, history.all(Saved.class), history.all(Built.class), logged);
  }

  public Workload workload() {
    return workload;
  }

  public SavedLog log() {
    return log;
  }

  /** The newest version at the head. */
  public State last() {
    return new State(builds.isEmpty() ? 0 : builds.lastKey(), log.head());
  }

  /** Whether a subscriber may show this state: a published version, between two saved writes. */
  public boolean exists(State state) {
    Built build = builds.get(state.version());
    return build != null && state.position() >= build.cut() && log.endsWrite(state.position());
  }

  /** A key's row in a state that exists, or null. The caller may change the map. */
  public @Nullable Map<String, String> row(int key, State state) {
    return TimedTags.at(new Replay(key).rowAt(state), log.logged(state.position()).time());
  }

  /** A key's {@link RowHash} in each of these views, whose states exist and are in order. */
  public long[] hashes(int key, List<TimedState> views) {
    var replay = new Replay(key);
    return views.stream().mapToLong(replay::hashAt).toArray();
  }

  /** The hash of all held keys in each of these views, whose states exist and are in order. */
  public long[] tableHashes(List<TimedState> states, IntPredicate held) {
    return IntStream.range(0, states.isEmpty() ? 0 : workload.keys())
        .parallel()
        .filter(held)
        .mapToObj(key -> hashes(key, states))
        .collect(() -> new long[states.size()], Model::add, Model::add);
  }

  private static void add(long[] sums, long[] more) {
    Arrays.setAll(sums, i -> sums[i] + more[i]);
  }

  private static @Nullable Map<String, String> apply(
      Operation operation, long deadline, @Nullable Map<String, String> before) {
    var tags = new HashMap<>(operation.tags());
    tags.replaceAll((_, value) -> TimedTags.tag(value, deadline));
    Map<String, String> row = before == null ? new HashMap<>() : before;
    Set<String> names = operation.tags().keySet();
    return switch (operation.kind()) {
      case PUT -> tags;
      case DELETE -> null;
      case SET_TAGS -> {
        row.putAll(tags);
        yield row;
      }
      case REMOVE_TAGS -> {
        row.keySet().removeAll(names);
        yield before;
      }
      case INCREMENT -> {
        String name = names.iterator().next();
        String old = row.getOrDefault(name, TimedTags.tag("0", deadline));
        long sum = Long.parseLong(TimedTags.value(old)) + operation.by();
        row.put(name, TimedTags.tag(Long.toString(sum), TimedTags.deadline(old)));
        yield row;
      }
    };
  }

  /** One key's row in one version, moving forward through the log. */
  private final class Cursor {
    private @Nullable Map<String, String> row;
    private int next;

    Cursor(@Nullable Map<String, String> row, int next) {
      this.row = row == null ? null : new HashMap<>(row);
      this.next = next;
    }

    /** Returns whether any change was applied. */
    boolean advance(long position) {
      int from = next;
      for (; next != 0 && next <= position; next = nextChange[next]) {
        Logged logged = log.logged(next);
        long earliest = logged.time() + workload.ttl(operations[next]);
        // The log is believed only on whether the ttl was rounded up.
        long deadline =
            earliest == logged.time()
                ? Deadlines.NEVER
                : Math.clamp(logged.deadline(), earliest, earliest + 1);
        row =
            apply(workload.operation(operations[next]), deadline, TimedTags.at(row, logged.time()));
      }
      return next != from;
    }
  }

  /** One key through a rising series of states. */
  private final class Replay {
    private final int key;
    private final Map<Long, Cursor> asBuilt = new HashMap<>();
    private Cursor cursor;
    private long version;
    private long hash;

    Replay(int key) {
      this.key = key;
      cursor = new Cursor(workload.initialRow(key), firstChange[key]);
      asBuilt.put(0L, cursor);
    }

    @Nullable Map<String, String> rowAt(State state) {
      moveTo(state);
      return cursor.row;
    }

    long hashAt(TimedState view) {
      if (moveTo(view.state()) || workload.expiring()) {
        hash = RowHash.of(workload.key(key), TimedTags.at(cursor.row, view.time()));
      }
      return hash;
    }

    private boolean moveTo(State state) {
      boolean switched = version != state.version();
      if (switched) {
        version = state.version();
        cursor = start(version);
      }
      return cursor.advance(state.position()) || switched;
    }

    /** A new cursor at the version's cut: its base as the pipeline read it, then rebuilt. */
    private Cursor start(long number) {
      Cursor built = asBuilt.get(number);
      if (built == null) {
        Built build = Objects.requireNonNull(builds.get(number));
        built = start(build.base());
        built.advance(build.cut());
        built.row = TimedTags.at(built.row, log.logged(build.cut()).time());
        if (built.row != null) {
          var churn = new Churn(build.night(), build.churnPerMillion() / 1e6, build.whole() == 1);
          workload.rebuild(key, built.row, churn);
        }
        asBuilt.put(number, built);
      }
      return new Cursor(built.row, built.next);
    }
  }
}
