package io.tidemark.reads;

import io.tidemark.reads.stores.Contender;
import io.tidemark.reads.stores.Kind;
import io.tidemark.reads.stores.MapStore;
import io.tidemark.rig.workload.Churn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import org.openjdk.jmh.runner.Runner;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.OptionsBuilder;
import org.openjdk.jmh.runner.options.TimeValue;
import org.openjdk.jmh.runner.options.VerboseMode;
import org.openjdk.jmh.util.Statistics;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "lookups",
    description = "The rate of lookups from key bytes, with changes flowing.")
final class LookupsCommand extends Measurement {
  private static final int WARM_UPS = 2;
  private static final int ITERATIONS = 3;

  private enum Keys {
    UNIFORM,
    ZIPF
  }

  @Option(names = "--threads", split = ",", description = "Reader threads.")
  private List<Integer> threadCounts = List.of(1);

  @Option(names = "--keys", split = ",", description = "Any of: ${COMPLETION-CANDIDATES}.")
  private List<Keys> keys = List.of(Keys.values());

  @Option(names = "--reads", split = ",", description = "Any of: find, row, tag, match, batch.")
  private List<String> reads = List.of("find", "row", "tag", "match");

  @Option(names = "--rate", description = "Changes a second.")
  private int rate = 2000;

  @Option(names = "--iteration", description = "The length of each iteration. Three are measured.")
  private Duration iteration = Duration.ofSeconds(1);

  @Override
  List<String> defaultJvmFlags() {
    var flags = new ArrayList<>(super.defaultJvmFlags());
    // Or else the stores that allocate would pay for the first touch of each page.
    flags.add("-XX:+AlwaysPreTouch");
    // What JMH would pass to a JVM that it forked itself.
    flags.add("-XX:CompileCommand=quiet");
    flags.add("-XX:CompileCommand=dontinline,*::*_jmhStub");
    flags.add("-Djmh.ignoreLock=true");
    return flags;
  }

  @Override
  void measure(Kind kind, Contender store, Dataset data) throws Exception {
    var benchmarks = new ArrayList<>(reads);
    if (kind == Kind.MAP) {
      reads.stream()
          .filter(read -> read.equals("find") || read.equals("row"))
          .forEach(read -> benchmarks.add(read + "ByString"));
    }
    // The same for every store, so that all leave the same rows to the final check.
    long iterations =
        (WARM_UPS + ITERATIONS) * (reads.size() + 2L) * keys.size() * threadCounts.size();
    var traffic =
        new Traffic(
            data.workload, store, rate, iteration.multipliedBy(2 * iterations).plusMinutes(1));
    var subjects = new LinkedHashMap<Keys, Lookups.Subject>();
    for (Keys chosen : keys) {
      var requests = new Requests(data, chosen == Keys.ZIPF, traffic.changing);
      subjects.put(
          chosen,
          new Lookups.Subject(
              store, requests, kind == Kind.MAP ? strings(requests) : new String[0], data.wanted));
    }
    if (store.memoryBytes() > 0) {
      print(kind, "%,d MB", store.memoryBytes() / 1_000_000);
    }
    System.gc();
    traffic.start();
    for (var subject : subjects.entrySet()) {
      Lookups.subject = subject.getValue();
      for (int threads : threadCounts) {
        for (String benchmark : benchmarks) {
          print(
              kind,
              "%,11d rows  %-7s %3d threads  %-12s %s",
              data.workload.rows(),
              subject.getKey().name().toLowerCase(Locale.ROOT),
              threads,
              benchmark,
              run(benchmark, threads));
        }
      }
    }
    if (store.takesChanges()) {
      traffic.stopAndCheck(Churn.NONE);
    }
  }

  private static String[] strings(Requests requests) {
    var strings = new String[Requests.COUNT];
    Arrays.setAll(strings, i -> MapStore.text(requests.keys[i]));
    // Makes each string cache its hash.
    int _ = Arrays.hashCode(strings);
    return strings;
  }

  private Statistics ratesUnderJmh(String benchmark, int threads) throws RunnerException {
    var time = TimeValue.milliseconds(iteration.toMillis());
    var options =
        new OptionsBuilder()
            .include(Lookups.class.getName() + "." + benchmark + "$")
            .forks(0)
            .threads(threads)
            .warmupIterations(WARM_UPS)
            .warmupTime(time)
            .measurementIterations(ITERATIONS)
            .measurementTime(time)
            .shouldFailOnError(true)
            .verbosity(VerboseMode.SILENT)
            .build();
    return new Runner(options).runSingle().getPrimaryResult().getStatistics();
  }

  private String run(String benchmark, int threads) throws Exception {
    Statistics rates =
        threads > Runtime.getRuntime().availableProcessors()
            ? Crowd.rates(benchmark, threads, ITERATIONS, iteration)
            : ratesUnderJmh(benchmark, threads);
    return String.format(
        Locale.ROOT,
        "%7.2f M/s (%.2f to %.2f)  %6.1f B allocated  %5.0f ns of CPU",
        rates.getPercentile(50) / 1e6,
        rates.getMin() / 1e6,
        rates.getMax() / 1e6,
        Lookups.ALLOCATED_BYTES.doubleValue() / Lookups.LOOKUPS.doubleValue(),
        Lookups.CPU_NANOS.doubleValue() / Lookups.LOOKUPS.doubleValue());
  }
}
