package io.tidemark.rig.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Slice;
import io.tidemark.replica.Replica;
import io.tidemark.replica.Staleness;
import io.tidemark.rig.check.Holding;
import io.tidemark.simkit.SimHost;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.Row;
import io.tidemark.store.Table;
import io.tidemark.store.TableView;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  private final Slice slice;
  private final Table table;
  private final TableView view;
  private final Traffic traffic;
  private final Verdicts verdicts;

  /** For each row that was spoiled, how much longer the running process may take to notice. */
  private final Map<String, Long> spoiled = new TreeMap<>();

  /** Whether its disk may be of another slice, so that it has rows to load beside a checkpoint. */
  boolean gainsGroups;

  /** Whether a row was made to rot, which a table that is taken over keeps. */
  boolean everSpoiled;

  private boolean started;
  private @Nullable UUID logId;

  /** What it last showed. There are several only if two histories happened to have equal rows. */
  private Set<Truth.State> states = Set.of();

  private long version;
  private long position = Health.NONE;
  private long freshAsOfNanos;
  private long checkedAtNanos;
  private long time;
  private boolean overtaken;
  private long forcedLoads;

  Reader(Fleet fleet, SimHost host, Replica replica, Slice slice, Verdicts verdicts) {
    this.slice = slice;
    this.verdicts = verdicts;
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
    if (!table.loaded()
        || (logId == null && replica.health().logId() == null && !replica.ready())) {
      return;
    }
    try (TableView open = view.open()) {
      boolean moved = open.version() != version || open.position() != position;
      if (moved
          || starts()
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

  /** Which history a state is of is told by its rows, and never by what the subscriber says. */
  private void inspect(boolean moved, long now) {
    UUID served = Objects.requireNonNull(replica.health().logId());
    List<Era> before =
        logId == null
            ? List.of()
            : fleet.erasOf(logId).stream().filter(this::heldLastState).toList();
    List<Era> showing = erasWithTheseRows(served);
    // No host has read the table yet, so it may leave an undone version for the live one.
    boolean mayGoBack =
        !started
            && before.stream()
                .anyMatch(era ->
                    era.isUndone(version, replica.catalog())
                        || era.isUndone(version, era.catalog()));
    boolean forward = (view.version() >= version || mayGoBack) && view.position() >= position;
    List<Era> continued = showing.stream().filter(era -> forward && before.contains(era)).toList();
    boolean sameHistory = !continued.isEmpty();
    List<Era> eras =
        sameHistory ? continued : before.isEmpty() ? showing : adopted(before, showing);
    Truth truth = eras.getLast().truth;
    long reported = Staleness.of(view.freshAsOfNanos(), host.clock()).nanos();
    long real =
        eras.stream()
            .mapToLong(era -> era.truth.stalenessNanos(view.position(), now))
            .min()
            .orElseThrow();
    require(reported >= real, "HONEST_STALENESS: it reports " + reported + " ns of " + real);
    if (!sameHistory || view.version() != version) {
      requireAllRows(truth, false);
      require(
          verdicts.accepted(served, view.version()),
          "ACCEPTED: its host vetoed this version, or was not asked");
      require(
          sameHistory || !replica.ready() || logId == null || real < ROLLED_FORWARD_NANOS,
          "ROLLED_FORWARD: it adopted a state that is " + real + " ns old");
    }
    if (starts() || (started && (!sameHistory || view.version() != version))) {
      require(
          !isKnownAsUndone(served, eras),
          "NOT_UNDONE: it knew that this version had been stopped or rolled back");
      started = true;
    }
    for (int i = 0; moved && i < SAMPLED_KEYS; i++) {
      requireRow(truth, traffic.hotKey(), false);
    }
    if (!sameHistory) {
      time = 0; // An adopted history brings its own.
    }
    if (view.freshAsOfNanos() != Table.UNKNOWN) {
      require(view.time() >= time, "TIME_NEVER_FALLS: it had " + time);
      time = view.time();
    }
    boolean wasOvertaken = overtaken;
    overtaken =
        fleet.control().erasures().last() > 0 && view.position() < fleet.control().logAfter();
    forcedLoads += overtaken && !wasOvertaken ? 1 : 0;
    logId = served;
    states = eras.stream().map(this::stateIn).collect(Collectors.toSet());
    version = view.version();
    position = view.position();
    freshAsOfNanos = view.freshAsOfNanos();
  }

  private boolean starts() {
    return !started && replica.ready();
  }

  private boolean heldLastState(Era era) {
    Truth.State state = era.truth.state(version, position);
    return state != null && states.contains(state);
  }

  private Truth.State stateIn(Era era) {
    return Objects.requireNonNull(era.truth.state(view.version(), view.position()));
  }

  private List<Era> erasWithTheseRows(UUID served) {
    List<Era> eras =
        fleet.erasOf(served).stream()
            .filter(era -> era.truth.state(view.version(), view.position()) != null)
            .toList();
    require(
        !eras.isEmpty(), "WHOLE_WRITES: no history has this version with a write that ends here");
    if (eras.stream().map(this::stateIn).distinct().count() == 1) {
      return eras;
    }
    List<Era> matching =
        eras.stream()
            .filter(era -> keys().allMatch(key -> flaw(era.truth, key, false) == null))
            .toList();
    require(!matching.isEmpty(), "RIGHT_ROWS: they are those of no one history");
    return matching;
  }

  private List<Era> adopted(List<Era> before, List<Era> showing) {
    List<Era> others = showing.stream().filter(era -> !before.contains(era)).toList();
    require(!others.isEmpty(), "NEVER_BACK: it was at " + version + "/" + position);
    List<Era> agreed =
        others.stream().filter(era -> before.stream().anyMatch(era.replaces::contains)).toList();
    require(
        !agreed.isEmpty(),
        "ONE_LOG: it gave up "
            + version
            + "/"
            + position
            + " for another history without an adopt");
    return agreed;
  }

  /** Another history's catalog speaks of other versions under the same numbers. */
  private boolean isKnownAsUndone(UUID served, List<Era> eras) {
    Catalog known = replica.catalog();
    boolean forked = fleet.erasOf(served).size() > 1;
    return eras.stream()
        .anyMatch(era -> (!forked || era.made(known)) && era.isUndone(view.version(), known));
  }

  private static Stream<String> keys() {
    return IntStream.range(0, Traffic.KEYS).mapToObj(Traffic::key);
  }

  private void requireAllRows(Truth truth, boolean strict) {
    keys().forEach(key -> requireRow(truth, key, strict));
  }

  private void requireRow(Truth truth, String key, boolean strict) {
    String flaw = flaw(truth, key, strict);
    if (flaw != null) {
      require(false, flaw);
    }
  }

  private @Nullable String flaw(Truth truth, String key, boolean strict) {
    try {
      Row row = view.get(key.getBytes(UTF_8));
      if (!holds(key)) {
        return "NOT_HELD: it answers for " + key + ", which is outside " + slice;
      }

      var seen = Optional.ofNullable(row).map(it -> RowRules.of(it.tags()));
      var right = truth.row(view.version(), key, view.position(), view.time());
      boolean excused = !strict && spoiled.getOrDefault(key, 0L) > 0;
      return seen.equals(right) || excused
          ? null
          : "RIGHT_ROWS: " + key + " is " + seen + ", not " + right;
    } catch (NotHeldException e) {
      return holds(key) ? "NOT_HELD: it disowns " + key + ", which is in " + slice : null;
    } catch (DivergedException e) {
      boolean excused = everSpoiled || (gainsGroups && !replica.ready());
      return excused && !strict ? null : "NO_FALSE_ALARM: it refuses to read " + key;
    }
  }

  private boolean holds(String key) {
    return new Holding(slice.index(), slice.count()).has(key);
  }

  /** Checks every row, with no excuse for spoiled ones. */
  void requireExact() {
    try (var _ = view.open()) {
      requireAllRows(fleet.truth(), true);
      long rows =
          fleet.truth().rows(view.version(), view.position()).keySet().stream()
              .filter(this::holds)
              .count();
      require(view.rows() == rows, "RIGHT_ROWS: it has " + view.rows() + ", not " + rows);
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

  /** How often an erasure has made the origins drop log that it still needed. */
  long forcedLoads() {
    return forcedLoads;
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

  Table table() {
    return table;
  }
}
