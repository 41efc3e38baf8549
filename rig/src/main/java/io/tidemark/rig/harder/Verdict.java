package io.tidemark.rig.harder;

import io.tidemark.core.TableName;
import io.tidemark.rig.check.Evidence;
import io.tidemark.rig.check.Freshness;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Outage;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.history.Trace;
import io.tidemark.rig.model.SavedLog;
import io.tidemark.rig.report.Report;
import io.tidemark.rig.report.Span;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Checks every table's history, and sets the run's times beside their targets. */
record Verdict(Duration roundTrip, PrintStream out) {
  private static final Duration QUIET_TARGET = Duration.ofMillis(250);
  private static final Duration NO_RELAYS_TARGET = Duration.ofSeconds(5);
  private static final Duration NO_REGION_TARGET = Duration.ofSeconds(2);

  /** Returns whether every promise held. A target that is missed is only reported. */
  boolean print(Path folder, List<Tables.Table> tables) throws IOException {
    History large = read(folder, TableName.DEFAULT);
    out.println("Table " + tables.getFirst().name());
    boolean kept = Report.print(large, folder, out);
    var all = new LinkedHashMap<TableName, History>(Map.of(tables.getFirst().name(), large));
    for (Tables.Table table : tables.subList(1, tables.size())) {
      History history = read(folder, table.name()).withOutagesOf(large);
      all.put(table.name(), history);
      out.printf("%nTable %s", table.name());
      kept &= Report.printChecks(Evidence.of(history), out);
    }
    out.printf("%nThe worst second's time to 99%% of each region's running hosts, ms%n");
    boolean met = true;
    for (var table : all.entrySet()) {
      met &= printTimes(table.getKey(), table.getValue());
    }
    printOverlap(large);
    long reloads = reloads(large);
    out.printf("Hosts loaded the large table %d times from the relays' loss on.%n", reloads);
    out.printf(
        "promises=%s targets=%s%n",
        kept ? "kept" : "broken", met && reloads == 0 ? "met" : "missed");
    return kept;
  }

  private static History read(Path folder, TableName table) throws IOException {
    Path traces = Recorder.folderOf(table, Path.of("traces"));
    return History.read(folder, file -> file.endsWith(traces.resolve(file.getFileName())));
  }

  /** Prints the phases that have a target, and all of the quiet table's. */
  boolean printTimes(TableName table, History history) {
    SavedLog log = new SavedLog(history.all(Event.Saved.class), history.all(Event.Logged.class));
    var byRegion = new LinkedHashMap<String, Freshness>();
    Plan.REGIONS.forEach(region -> byRegion.put(region, new Freshness(only(region, history), log)));
    List<Span> phases = Span.phases(history);
    boolean met = phases.stream().anyMatch(phase -> is(phase, Stage.NO_LEADERS_REGION));
    for (Span phase : phases) {
      var line = new StringBuilder("  %-10s %-18s".formatted(table, phase.name()));
      boolean shown = table.equals(Tables.QUIET);
      for (var region : byRegion.entrySet()) {
        OptionalLong worst =
            phase.of(region.getValue().windows()).stream()
                .mapToLong(it -> Math.ceilDiv(it.p99Micros(), 1000))
                .max();
        Duration target = target(table, phase, region.getKey());
        String verdict = "";
        if (target != null) {
          boolean within = worst.orElse(Long.MAX_VALUE) <= target.toMillis();
          verdict = (within ? "meets " : "MISSES ") + target.toMillis();
          met &= within;
          shown = true;
        }
        line.append(
            "  %s %6s %-11s"
                .formatted(
                    region.getKey(),
                    worst.isPresent() ? Long.toString(worst.getAsLong()) : "-",
                    verdict));
      }
      if (shown) {
        out.println(line.toString().stripTrailing());
      }
    }
    return met;
  }

  /** The distance is a round trip to save a change, and half of one more to reach a far region. */
  private @Nullable Duration target(TableName table, Span phase, String region) {
    boolean home = region.equals(Plan.HOME);
    if (is(phase, Stage.REWRITE) && table.equals(Tables.QUIET)) {
      return QUIET_TARGET.plus(roundTrip).plus(home ? Duration.ZERO : roundTrip.dividedBy(2));
    } else if (is(phase, Stage.NO_RELAYS)) {
      return NO_RELAYS_TARGET;
    }
    return is(phase, Stage.NO_LEADERS_REGION) && !home ? NO_REGION_TARGET : null;
  }

  private static boolean is(Span phase, Stage stage) {
    return phase.name().equals(stage.word());
  }

  private static History only(String region, History history) {
    return new History(
        history.traces().stream()
            .filter(trace ->
                !trace.started().role().equals(Trace.SUBSCRIBER) || Plan.isIn(region, trace.name()))
            .toList());
  }

  /** A small table can be everywhere before the faults come, and the run then shows less. */
  private void printOverlap(History large) {
    long struck =
        large.outages(Plan.DOOMED_RELAY).stream()
            .mapToLong(Outage::fromMicros)
            .min()
            .orElse(Long.MAX_VALUE);
    long early =
        large.all(Event.Switched.class).stream()
            .filter(it -> it.version() > 1 && it.micros() < struck)
            .count();
    out.printf(
        "%n%d of %d hosts had the rewrite before its faults came.%n",
        early, large.run().subscribers());
  }

  private static long reloads(History large) {
    long from =
        large.all(Event.Phase.class).stream()
            .filter(phase -> phase.name().equals(Stage.NO_RELAYS.word()))
            .mapToLong(Event::micros)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    return large.subscribers().stream()
        .mapToLong(trace -> loadsBy(Long.MAX_VALUE, trace) - loadsBy(from, trace))
        .sum();
  }

  private static long loadsBy(long micros, Trace trace) {
    return trace.all(Event.Usage.class).stream()
        .filter(usage -> usage.micros() <= micros)
        .mapToLong(Event.Usage::snapshotLoads)
        .max()
        .orElse(0);
  }
}
