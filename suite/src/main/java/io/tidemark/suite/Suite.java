package io.tidemark.suite;

import io.tidemark.suite.Result.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs every test. Its arguments are the checkout, how many JVMs run at once, and their flags. */
public final class Suite {
  private static final int SLOWEST_SHOWN = 15;

  private final Fork fork;
  private final List<Job> jobs;
  private final AtomicInteger done = new AtomicInteger();

  private Suite(Fork fork, List<Job> jobs) {
    this.fork = fork;
    this.jobs = jobs;
  }

  public static void main(String[] arguments)
      throws IOException, InterruptedException, ExecutionException {
    Path home = Path.of(arguments[0]);
    Path out = Files.createDirectories(home.resolve(System.getProperty("out", "out/tests")));
    var times = Times.parse(Files.readAllLines(home.resolve("suite/times.tsv")));
    var fork = new Fork(home, out, List.of(arguments).subList(2, arguments.length));
    Runnable stop =
        () -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    var results = new ArrayList<Result>();
    String only = System.getProperty("only", ".*");
    var modules = TestModule.all(home).stream().map(module -> module.only(only)).toList();
    var suite = new Suite(fork, Job.plan(modules, times));
    try (var lanes = Executors.newFixedThreadPool(Integer.parseInt(arguments[1]))) {
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(() -> {
                lanes.shutdownNow();
                stop.run();
              }));
      for (var job : suite.jobs.stream().map(job -> lanes.submit(() -> suite.run(job))).toList()) {
        results.addAll(job.get());
      }
    }
    Files.write(out.resolve("results.tsv"), results.stream().map(Result::line).toList());
    Files.write(out.resolve("times.tsv"), Times.of(results));
    summarize(results);
    System.exit(count(results, Outcome.FAILED) == 0 && count(results, Outcome.PASSED) > 0 ? 0 : 1);
  }

  private List<Result> run(Job job) throws IOException, InterruptedException {
    long began = System.nanoTime();
    List<Result> results = fork.run(job);
    System.out.printf(
        "%3d/%d %4d s  %s%s%n",
        done.incrementAndGet(),
        jobs.size(),
        (System.nanoTime() - began) / 1_000_000_000,
        job.name(),
        count(results, Outcome.FAILED) == 0 ? "" : " FAILED, see " + fork.log(job));
    return results;
  }

  private static void summarize(List<Result> results) {
    System.out.println("\nThe slowest classes, in seconds:");
    Times.of(results).stream().limit(SLOWEST_SHOWN).forEach(System.out::println);
    System.out.println();
    for (Result result : results) {
      if (result.outcome() == Outcome.FAILED) {
        System.out.printf(
            "FAILED %s %s: %.600s%n", result.className(), result.test(), result.detail());
      }
    }
    System.out.printf(
        "%d passed, %d failed, %d skipped%n",
        count(results, Outcome.PASSED),
        count(results, Outcome.FAILED),
        count(results, Outcome.SKIPPED));
  }

  private static long count(List<Result> results, Outcome outcome) {
    return results.stream().filter(result -> result.outcome() == outcome).count();
  }
}
