package io.tidemark.origin.fleet;

import io.tidemark.core.Node;
import io.tidemark.core.Problem;
import io.tidemark.stream.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The processes that report under one name. Normally that is one, and a newcomer is its restart.
 * But a copied folder or a repeated flag makes twins, and each must be counted, or the one that
 * works would hide the one that does not.
 *
 * <p>A newcomer replaces a process that had its folder and machine, or one that is silent or has
 * left. Otherwise it is a twin. One that was replaced turns out to be a twin if it goes on
 * reporting. A single report does not show that, since a relay that thaws delivers old ones.
 *
 * <p>Twins are counted as {@code NAME}, {@code NAME~twin2} and so on, the silent ones last. So all
 * that the roster has to remember is how many there are.
 *
 * <p>A certificate may be shared, so a name belongs to the process that was heard first, for as
 * long as that reports. No other can reject a version for it, or take its place by leaving.
 */
public final class Namesakes {
  private static final String TWIN = "~twin";
  private static final int MAX = 16;

  /** Less than lies between two reports, and more than a backlog takes to arrive. */
  private static final long GOES_ON_NANOS = Duration.ofMillis(700).toNanos();

  /** Time for a process that still runs to send the two reports that show it. */
  private static final long CLAIM_NANOS = Duration.ofSeconds(3).toNanos();

  private final String name;
  private final List<Sighting> counted = new ArrayList<>();

  /** The last word of each replaced process, by incarnation, and when it came. */
  private final LinkedHashMap<Long, Replaced> replaced = new LinkedHashMap<>(2);

  /** {@code echo} is its first report since it was replaced, unless that is long ago. */
  private record Replaced(Sighting last, @Nullable Sighting echo) {}

  /** Departures that wait until it is known whether an earlier process runs, by incarnation. */
  private final Map<Long, Sighting> departing = new LinkedHashMap<>(2);

  /** The last report of each process whose veto waits likewise, as it may send no other. */
  private final Map<Long, Sighting> vetoing = new LinkedHashMap<>(2);

  private int shown;

  Namesakes(String name) {
    this.name = name;
  }

  /** Whether this is the name under which a second process is counted. */
  public static boolean isTwin(String name) {
    return name.contains(TWIN);
  }

  Node node() {
    return counted.getFirst().report().node();
  }

  boolean allSilent(long now) {
    return counted.stream().allMatch(sighting -> sighting.silent(now));
  }

  void hear(Report report, long now) {
    boolean alone = counted.size() == 1 && replaced.isEmpty() && isOf(counted.getFirst(), report);
    List<Sighting> earlier = alone ? List.of() : runningBefore(report, now - CLAIM_NANOS).toList();
    Report allowed = earlier.isEmpty() ? report : report.with(report.health().withoutRejection());
    if (!report.leaving()
        || earlier.stream().noneMatch(each -> each.report().place() == report.place())) {
      take(allowed, now);
    } else if (departing.size() < MAX) {
      departing.putIfAbsent(report.incarnation(), new Sighting(allowed, now));
    }
    if (allowed.health().rejected() != report.health().rejected() && vetoing.size() < MAX) {
      vetoing.merge(
          report.incarnation(),
          new Sighting(report, now),
          (old, next) -> report.supersedes(old.report()) ? next : old);
    }
  }

  boolean isUnsettled() {
    return !departing.isEmpty() || !vetoing.isEmpty();
  }

  void settle(long now) {
    settleDepartures(now);
    settleVetoes(now);
  }

  /** Gives a last report its veto back, if no earlier process has been heard since. */
  private void settleVetoes(long now) {
    for (Sighting word : List.copyOf(vetoing.values())) {
      Report report = word.report();
      if (now - word.heardNanos() >= CLAIM_NANOS) {
        vetoing.remove(report.incarnation());
        if (runningBefore(report, word.heardNanos()).findAny().isEmpty()) {
          counted.replaceAll(each ->
              isOf(each, report) && each.report().sequence() <= report.sequence()
                  ? updated(each, report, each.heardNanos())
                  : each);
        }
      }
    }
  }

  /** Takes the departures that have waited. One that was never counted replaces none that runs. */
  private void settleDepartures(long now) {
    for (Sighting word : List.copyOf(departing.values())) {
      Report report = word.report();
      if (now - word.heardNanos() >= CLAIM_NANOS) {
        departing.remove(report.incarnation());
        if (known().anyMatch(each -> isOf(each, report))
            || counted.stream().noneMatch(each -> each.heardNanos() > word.heardNanos())) {
          take(report, now);
        }
      }
    }
  }

  /** The processes that were here before this one, and have reported since a time. */
  private Stream<Sighting> runningBefore(Report report, long sinceNanos) {
    long first =
        known()
            .filter(each -> isOf(each, report))
            .mapToLong(Sighting::firstHeardNanos)
            .findAny()
            .orElse(Long.MAX_VALUE);
    return known()
        .filter(each -> each.firstHeardNanos() < first && each.heardNanos() > sinceNanos)
        .filter(each ->
            !each.report().leaving() && !departing.containsKey(each.report().incarnation()));
  }

  private Stream<Sighting> known() {
    return Stream.concat(counted.stream(), replaced.values().stream().map(Replaced::last));
  }

  private static boolean isOf(Sighting sighting, Report report) {
    return sighting.report().incarnation() == report.incarnation();
  }

  private void take(Report report, long now) {
    for (int i = 0; i < counted.size(); i++) {
      Report known = counted.get(i).report();
      if (known.incarnation() == report.incarnation()) {
        if (report.supersedes(known)) {
          counted.set(i, updated(counted.get(i), report, now));
        }
        return;
      }
    }
    Replaced former = replaced.get(report.incarnation());
    if (former == null) {
      Optional<Sighting> ended = predecessor(report, now);
      ended.ifPresent(this::replace);
      add(new Sighting(report, now, now, ended.map(old -> Restarts.after(old, now)).orElse(null)));
    } else if (report.sequence() > former.last().report().sequence() && !report.leaving()) {
      hearAgain(former.echo(), new Sighting(report, now, former.last().firstHeardNanos(), null));
    }
  }

  private static Sighting updated(Sighting old, Report report, long heardNanos) {
    return new Sighting(
        report.following(old.report()), heardNanos, old.firstHeardNanos(), old.restarts());
  }

  private Optional<Sighting> predecessor(Report report, long now) {
    Comparator<Sighting> longestUnheard = Comparator.comparingLong(Sighting::heardNanos);
    return counted.stream()
        .filter(old -> old.report().place() == report.place())
        .min(longestUnheard)
        .or(() ->
            counted.stream()
                .filter(old -> old.report().leaving() || old.silent(now))
                .min(longestUnheard));
  }

  private void replace(Sighting old) {
    counted.remove(old);
    replaced.put(old.report().incarnation(), new Replaced(old, null));
    if (replaced.size() > MAX) {
      replaced.pollFirstEntry();
    }
  }

  private void hearAgain(@Nullable Sighting echo, Sighting next) {
    Report report = next.report();
    long now = next.heardNanos();
    if (echo == null || echo.silent(now)) {
      replaced.put(report.incarnation(), new Replaced(next, next));
    } else if (now - echo.heardNanos() >= GOES_ON_NANOS) {
      replaced.remove(report.incarnation());
      // What replaced it may itself have been a late report, of a process that is long gone.
      counted.stream()
          .filter(other ->
              other.report().place() == report.place() && other.heardNanos() <= echo.heardNanos())
          .findAny()
          .ifPresent(this::replace);
      add(next);
    }
  }

  private void add(Sighting next) {
    if (counted.size() < MAX) {
      counted.add(next);
    }
  }

  /** Puts each process in the map, under the name by which it is counted. */
  void show(Map<String, Sighting> sightings, long now) {
    if (counted.size() > 1) {
      counted.sort(
          Comparator.comparing((Sighting each) -> each.report().leaving())
              .thenComparing(each -> each.silent(now)));
    }
    long running =
        counted.size() == 1
            ? 1
            : counted.stream()
                .filter(each -> !each.report().leaving() && !each.silent(now))
                .count();
    for (int i = 0; i < counted.size(); i++) {
      Sighting each = counted.get(i);
      sightings.put(key(i), running > 1 || i > 0 ? flagged(each, running) : each);
    }
    for (int i = counted.size(); i < shown; i++) {
      sightings.remove(key(i));
    }
    shown = counted.size();
  }

  private Sighting flagged(Sighting each, long running) {
    String reason =
        running > 1
            ? "%d processes use the name %s: give each its own".formatted(running, name)
            : "another process uses the name " + name;
    return new Sighting(
        each.report().with(Problem.Kind.NAME.of(reason)),
        each.heardNanos(),
        each.firstHeardNanos(),
        each.restarts());
  }

  /**
   * Lets go of those last heard before this time that do not count. Returns whether none is left.
   */
  boolean prune(Map<String, Sighting> sightings, Set<String> enrolled, long beforeNanos) {
    while (!counted.isEmpty()
        && counted.getLast().heardNanos() < beforeNanos
        && !enrolled.contains(key(counted.size() - 1))) {
      counted.removeLast();
      shown = counted.size();
      sightings.remove(key(shown));
    }
    return counted.isEmpty();
  }

  /** The names under which they are in the map. */
  void forEachName(Consumer<String> action) {
    for (int i = 0; i < shown; i++) {
      action.accept(key(i));
    }
  }

  /** Takes every one of them out of the map. */
  void hide(Map<String, Sighting> sightings) {
    for (int i = 0; i < shown; i++) {
      sightings.remove(key(i));
    }
  }

  private String key(int rank) {
    return rank == 0 ? name : name + TWIN + (rank + 1);
  }
}
