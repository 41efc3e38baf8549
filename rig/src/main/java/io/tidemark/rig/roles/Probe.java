package io.tidemark.rig.roles;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.client.Listener;
import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.core.Change;
import io.tidemark.rig.check.Holding;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Contents;
import io.tidemark.rig.history.Event.Read;
import io.tidemark.rig.history.Event.Ready;
import io.tidemark.rig.history.Event.Switched;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.model.RowHash;
import io.tidemark.rig.workload.Workload;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Row;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads an embedded subscriber as a bid server would, and records what it gets. A listener's call
 * is only the cue to look: what counts as visible is what a view then shows.
 */
final class Probe implements Listener {
  private static final int KEYS_PER_VIEW = 10_000;

  private final Workload workload;
  private final Recorder recorder;
  private final VisibleLog visible;
  private final RandomGenerator random = new SplittableRandom();
  private volatile @Nullable Subscriber table;
  private long version;

  Probe(Workload workload, Recorder recorder, VisibleLog visible) {
    this.workload = workload;
    this.recorder = recorder;
    this.visible = visible;
  }

  /** Begins, once the subscriber is ready. */
  void watch(Subscriber ready) {
    table = ready;
    look();
    recorder.add(new Ready(Event.now()));
  }

  /**
   * Keeps looking, for a reader that has no listener. Its freshness errs high by up to the pause.
   */
  void poll(Duration pause) {
    for (; table != null; Waits.sleep(pause)) {
      try {
        look();
      } catch (NotReadyException | DivergedException e) {
        recorder.add(new Event.Refused(Event.now(), String.valueOf(e.getMessage())));
      }
    }
  }

  /** Stops looking, as the subscriber is about to close. */
  synchronized void unwatch() {
    table = null;
    visible.flush();
  }

  @Override
  public void onChanges(long changedVersion, long position, List<Change> changes) {
    look();
  }

  @Override
  public void onSwitch(long newVersion, long position) {
    look();
  }

  @Override
  public void onGap() {
    look();
  }

  private synchronized void look() {
    Subscriber watched = table;
    if (watched == null) {
      return;
    }
    try (View view = watched.view()) {
      long now = Event.now();
      visible.add(now, view.position());
      if (view.version() != version) {
        version = view.version();
        recorder.add(new Switched(now, version));
      }
    }
  }

  /** Records one row, and returns whether the run is over. */
  boolean read(Subscriber from) {
    look(); // No listener hears of a sweep, or of a change outside the slice.
    int key = workload.probeKey(random);
    long asked = Event.now();
    try (View view = from.view()) {
      long staleness = view.staleness().known() ? view.staleness().millis() : Event.UNKNOWN;
      long hash = answer(view, key);
      recordTime(asked, view);
      recorder.add(
          new Read(
              asked, Event.now() - asked, view.version(), view.position(), staleness, key, hash));
      return hashIfHeld(view, workload.endKey()) != 0;
    }
  }

  /** Records the whole table from one view, which must be small enough to read in its lifetime. */
  void scan(Subscriber from) {
    long asked = Event.now();
    try (View view = from.view()) {
      long sum = IntStream.range(0, workload.keys()).mapToLong(key -> hashIfHeld(view, key)).sum();
      recordTable(asked, view, sum);
    }
  }

  /** Records a table of any size once writes have ended. Rows under unknown keys spoil the hash. */
  void scanAtRest(Subscriber from, Holding held) {
    long asked = Event.now();
    long rows = from.status().rows();
    long sum =
        IntStream.range(0, Math.ceilDiv(workload.keys(), KEYS_PER_VIEW))
            .parallel()
            .mapToLong(block -> hashesLessRows(from, held, block * KEYS_PER_VIEW))
            .sum();
    try (View view = from.view()) {
      recordTable(asked, view, sum + rows);
    }
  }

  private long hashesLessRows(Subscriber from, Holding held, int first) {
    try (View view = from.view()) {
      return IntStream.range(first, Math.min(workload.keys(), first + KEYS_PER_VIEW))
          .filter(key -> held.has(workload.key(key)))
          .mapToLong(key -> hashIfHeld(view, key))
          .filter(hash -> hash != 0)
          .map(hash -> hash - 1)
          .sum();
    }
  }

  private void recordTime(long askedMicros, View view) {
    if (workload.expiring()) {
      recorder.add(new Event.ViewTime(askedMicros, view.time()));
    }
  }

  private void recordTable(long askedMicros, View view, long hash) {
    recordTime(askedMicros, view);
    recorder.add(
        new Contents(
            askedMicros, Event.now() - askedMicros, view.version(), view.position(), hash));
  }

  private long answer(View view, int key) {
    try {
      return RowHash.shortened(hash(view, key));
    } catch (NotHeldException _) {
      return Event.NOT_HELD;
    }
  }

  private long hashIfHeld(View view, int key) {
    try {
      return hash(view, key);
    } catch (NotHeldException _) {
      return 0;
    }
  }

  private long hash(View view, int number) {
    byte[] key = workload.key(number).getBytes(UTF_8);
    Row row = view.get(key);
    if (row == null) {
      return 0;
    }
    var hash = new RowHash();
    row.forEach(tag -> hash.tag(tag.name(), tag.value(), tag.deadline()));
    return hash.finish(key);
  }
}
