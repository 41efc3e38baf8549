package io.tidemark.suite;

import io.tidemark.suite.Result.Outcome;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs each job in a JVM of its own.
 *
 * @param out the folder for each job's output and results
 * @param flags for every JVM
 */
record Fork(Path home, Path out, List<String> flags) {
  /** A worker's exit code once it has run all its tests. A test that calls exit gives another. */
  static final int FINISHED = 42;

  private static final Duration LIMIT = Duration.ofMinutes(20);
  private static final Path TOOLS = Path.of(System.getProperty("java.home"), "bin");

  Path log(Job job) {
    return out.resolve(job.name() + ".log");
  }

  List<Result> run(Job job) throws IOException, InterruptedException {
    Path file = Files.writeString(out.resolve(job.name() + ".tsv"), "");
    Process worker = start(job, command(job, file));
    boolean ended = worker.waitFor(LIMIT);
    if (!ended) {
      var dump = List.of(TOOLS.resolve("jstack").toString(), Long.toString(worker.pid()));
      start(job, dump).waitFor(Duration.ofMinutes(1));
      worker.descendants().forEach(ProcessHandle::destroyForcibly);
      worker.destroyForcibly().waitFor();
    }
    var results = new ArrayList<Result>();
    Files.readAllLines(file).forEach(line -> results.add(Result.parse(line)));
    Files.delete(file);
    if (worker.exitValue() != FINISHED) {
      String why = ended ? "exited with " + worker.exitValue() : "did not end within " + LIMIT;
      results.add(new Result(Outcome.FAILED, 0, job.classes().getFirst(), "its JVM", why));
    }
    return results;
  }

  private Process start(Job job, List<String> command) throws IOException {
    return new ProcessBuilder(command)
        .directory(job.module().folder().toFile())
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(log(job).toFile()))
        .start();
  }

  private List<String> command(Job job, Path results) throws IOException {
    // Linux shares the cores by session, so a job with many busy threads starves no other.
    var command = new ArrayList<>(List.of("setsid", TOOLS.resolve("java").toString()));
    command.add("@" + home.resolve("suite/jvm.options"));
    command.add("-Dtidemark.home=" + home);
    command.addAll(job.module().flags());
    command.addAll(flags);
    command.add("-cp");
    command.add(job.module().classPath() + ":" + System.getProperty("java.class.path"));
    // By name, as only the workers have JUnit.
    command.add("io.tidemark.suite.Worker");
    command.add(results.toString());
    command.add(Integer.toString(job.part()));
    command.add(Integer.toString(job.parts()));
    command.addAll(job.classes());
    return command;
  }
}
