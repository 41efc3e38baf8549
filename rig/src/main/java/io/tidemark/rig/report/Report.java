package io.tidemark.rig.report;

import io.tidemark.rig.check.Evidence;
import io.tidemark.rig.check.Promise;
import io.tidemark.rig.history.Event.ClockSample;
import io.tidemark.rig.history.Event.Contents;
import io.tidemark.rig.history.Event.Read;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Trace;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** The account of one run. */
public final class Report {
  private static final int VIOLATIONS_SHOWN = 8;

  private Report() {}

  /** Prints it, writes series and plots into the folder, and returns whether every promise held. */
  public static boolean print(Path folder, PrintStream out) throws IOException {
    return print(History.read(folder), folder, out);
  }

  /** The same for a history that has been read. */
  public static boolean print(History history, Path folder, PrintStream out) throws IOException {
    var evidence = Evidence.of(history);
    var figures = new Figures();
    figures.put("subscribers", history.run().subscribers());
    figures.put("changes", evidence.model().log().head());
    FreshnessSection.print(evidence, out, figures).write(folder, "freshness", history);
    StalenessSection.print(history, out);
    ShortageSection.print(evidence, out).write(folder, "waits", history);
    RefreshSection.print(history, out, figures).write(folder, "refresh", history);
    UsageSection.print(history, out, figures);
    for (var measure : UsageSection.Measure.values()) {
      UsageSection.chart(history, measure)
          .write(folder, measure.name().toLowerCase(Locale.ROOT), history);
    }
    printClocks(history, out, figures);
    boolean passed = printChecks(evidence, out, figures);
    out.println("\nTime series and plots are in " + folder);
    out.println(figures.line(passed));
    return passed;
  }

  /** Prints each promise's verdict, and returns whether all held. */
  public static boolean printChecks(Evidence evidence, PrintStream out) {
    return printChecks(evidence, out, new Figures());
  }

  private static boolean printChecks(Evidence evidence, PrintStream out, Figures figures) {
    int reads = evidence.history().all(Read.class).size();
    int tables = evidence.history().all(Contents.class).size();
    out.printf(
        "%nChecked %,d changes, %,d reads and %,d whole tables%n",
        evidence.model().log().head(), reads, tables);
    int total = 0;
    for (Promise promise : Promise.values()) {
      List<String> violations = promise.violations(evidence);
      out.printf(
          "  %-13s %s%n",
          promise.word(), violations.isEmpty() ? "ok" : "BROKEN " + violations.size() + " times");
      violations.stream()
          .limit(VIOLATIONS_SHOWN)
          .forEach(violation -> out.println("      " + violation));
      total += violations.size();
    }
    figures.put("reads", reads);
    figures.put("wrong_reads", evidence.mismatches().size());
    figures.put("violations", total);
    return total == 0;
  }

  private static void printClocks(History history, PrintStream out, Figures figures) {
    var walls =
        history.all(ClockSample.class).stream()
            .mapToLong(ClockSample::wallOffsetMillis)
            .summaryStatistics();
    if (walls.getCount() == 0) {
      return;
    }
    long[] errors = history.traces().stream().mapToLong(Trace::clockErrorMicros).sorted().toArray();
    double worstMillis = errors[errors.length - 1] / 1e3;
    out.printf(
        "%nThe driver's wall clock was %,d to %,d ms ahead of the others.%n",
        walls.getMin(), walls.getMax());
    out.printf(
        "Round trips place each process's times to within %.1f ms (median), %.1f ms (worst).%n",
        errors[errors.length / 2] / 1e3, worstMillis);
    figures.put("clock_error_ms", worstMillis);
  }
}
