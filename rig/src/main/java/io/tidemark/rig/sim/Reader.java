package io.tidemark.rig.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Health;
import io.tidemark.replica.Replica;
import io.tidemark.replica.Staleness;
import io.tidemark.simkit.SimHost;
import io.tidemark.store.DivergedException;
import io.tidemark.store.Row;
import io.tidemark.store.Table;
import io.tidemark.store.TableView;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads one subscriber process's table as its host would, and holds it to the invariants. */
final class Reader {
  private static final int SAMPLED_KEYS = 2;

  /** One pass of the scrub over a small table, and a little more. */
  private static final long NOTICE_NANOS = Duration.ofSeconds(10).toNanos();

  /** The age of a tick that still counts as recent. */
  private static final long ROLLED_FORWARD_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long STALENESS_CHECK_NANOS = Duration.ofMillis(50).toNanos();

  private final Fleet fleet;
  private final SimHost host;
  private final Replica replica;
  private final Table table;
  private final TableView view;
  private final Traffic traffic;
  private final Verdicts verdicts;

  /** The versions that this host has held, also in earlier processes. */
  private final Set<String> shown;

  /** For each row that was spoiled, how much longer the running process may take to notice. */
  private final Map<String, Long> spoiled = new TreeMap<>();

  private boolean everSpoiled;
  private @Nullable UUID logId;
  private long version;
  private long position = Health.NONE;
  private long freshAsOfNanos;
  private long checkedAtNanos;

  Reader(Fleet fleet, SimHost host, Replica replica, Verdicts verdicts, Set<String> shown) {
    this.verdicts = verdicts;
    this.shown = shown;
    this.fleet = fleet;
    this.host = host;
    this.replica = replica;
    this.table = replica.table();
    this.view = table.newView();
    this.traffic = new Traffic(new SplittableRandom(host.name().hashCode()));
  }

  /** Called after every event. */
  void check() {
    long now = fleet.sim().nanos();
    if (!table.loaded()) {
      return;
    }
    try (TableView open = view.open()) {
      boolean moved = open.version() != version || open.position() != position;
      if (moved
          || open.freshAsOfNanos() != freshAsOfNanos
          || now - checkedAtNanos > STALENESS_CHECK_NANOS) {
        long ranNanos =
            host.isPaused() ? 0 : Math.min(now - checkedAtNanos, 2 * STALENESS_CHECK_NANOS);
        spoiled.replaceAll((_, left) -> left - ranNanos);
        checkedAtNanos = now;
        inspect(moved, now);
      }
    }
  }

  private void inspect(boolean moved, long now) {
    UUID served = Objects.requireNonNull(replica.health().logId());
    Truth truth = fleet.eraOf(served).truth;
    boolean sameLog = served.equals(logId);
    require(
        sameLog || logId == null || fleet.eraOf(served).adopted,
        "ONE_LOG: it changed logs without an adopt");
    require(
        sameLog || logId == null || fleet.generationOf(served) > fleet.generationOf(logId),
        "ONE_LOG: it went back to a former log");
    require(
        !sameLog || (view.version() >= version && view.position() >= position),
        "NEVER_BACK: it was at " + version + "/" + position);
    require(truth.isBatchEnd(view.position()), "WHOLE_WRITES: it shows part of a batch");
    long reported = Staleness.of(view.freshAsOfNanos(), host.clock()).nanos();
    long real = truth.stalenessNanos(view.position(), now);
    require(reported >= real, "HONEST_STALENESS: it reports " + reported + " ns of " + real);
    if (!sameLog || view.version() != version) {
      requireAllRows(truth, false);
      require(
          verdicts.accepted(served, view.version()),
          "ACCEPTED: its host vetoed this version, or was not asked");
      require(
          !shown.add(served + "/" + view.version())
              || !fleet.eraOf(served).isUndone(view.version(), replica.catalog())
              || !replica.ready(),
          "NOT_UNDONE: it knew that this version had been stopped or rolled back");
      require(
          sameLog || !replica.ready() || logId == null || real < ROLLED_FORWARD_NANOS,
          "ROLLED_FORWARD: it adopted a state that is " + real + " ns old");
    }
    for (int i = 0; moved && i < SAMPLED_KEYS; i++) {
      requireRow(truth, traffic.hotKey(), false);
    }
    logId = served;
    version = view.version();
    position = view.position();
    freshAsOfNanos = view.freshAsOfNanos();
  }

  private void requireAllRows(Truth truth, boolean strict) {
    for (int number = 0; number < Traffic.KEYS; number++) {
      requireRow(truth, Traffic.key(number), strict);
    }
  }

  private void requireRow(Truth truth, String key, boolean strict) {
    try {
      Row row = view.get(key.getBytes(UTF_8));
      var seen = Optional.ofNullable(row).map(it -> it.tags().toMap());
      var right = truth.row(view.version(), key, view.position());
      boolean excused = !strict && spoiled.getOrDefault(key, 0L) > 0;
      require(
          seen.equals(right) || excused, "RIGHT_ROWS: " + key + " is " + seen + ", not " + right);
    } catch (DivergedException e) {
      require(everSpoiled && !strict, "NO_FALSE_ALARM: it refuses to read " + key);
    }
  }

  /** Checks every row, with no excuse for spoiled ones. */
  void requireExact() {
    try (var _ = view.open()) {
      requireAllRows(fleet.truth(), true);
    }
  }

  /** Changes a byte of a row in memory, if the row is there. */
  void rot(String key) {
    if (!table.loaded()
        || replica.health().state() == Health.State.DIVERGED
        || spoiled.containsKey(key)) {
      return;
    }
    try {
      table.flipByte(key.getBytes(UTF_8));
    } catch (IllegalArgumentException | DivergedException e) {
      return;
    }
    everSpoiled = true;
    spoiled.put(key, NOTICE_NANOS);
  }

  boolean wasSpoiled() {
    return everSpoiled;
  }

  long snapshotLoads() {
    return replica.counts().snapshotLoads();
  }

  private void require(boolean holds, String broken) {
    if (!holds) {
      throw new AssertionError(
          "%s at %d/%d breaks %s".formatted(host, view.version(), view.position(), broken));
    }
  }
}
