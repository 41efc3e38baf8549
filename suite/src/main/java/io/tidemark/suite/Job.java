package io.tidemark.suite;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/**
 * What one JVM runs: some short classes of a module, or a part of a long one.
 *
 * @param part it takes every {@code parts}-th method, starting with this one
 * @param seconds how long it is expected to take
 */
record Job(TestModule module, List<String> classes, int part, int parts, long seconds) {
  /** Classes that take less share a JVM, to save its start. */
  static final long SHORT_SECONDS = 10;

  private static final long PART_SECONDS = 60;
  private static final int SHORT_CLASSES_A_JOB = 6;

  /**
   * Jobs that cover every method once, longest first. A class with no time counts as short, unless
   * it is a long story.
   */
  static List<Job> plan(List<TestModule> modules, Map<String, Long> times) {
    var jobs = new ArrayList<Job>();
    for (TestModule module : modules) {
      var shortOnes = new ArrayList<String>();
      for (String name : module.classes()) {
        long seconds = times.getOrDefault(name, name.endsWith("NightsTest") ? PART_SECONDS : 0);
        if (seconds < SHORT_SECONDS) {
          shortOnes.add(name);
          continue;
        }
        int parts = Math.toIntExact(Math.ceilDiv(seconds, PART_SECONDS));
        for (int part = 0; part < parts; part++) {
          jobs.add(new Job(module, List.of(name), part, parts, seconds / parts));
        }
      }
      shortOnes.stream()
          .gather(Gatherers.windowFixed(SHORT_CLASSES_A_JOB))
          .forEach(some -> jobs.add(new Job(module, some, 0, 1, some.size() * SHORT_SECONDS / 2)));
    }
    // One method may take most of a class's time, so the parts of the longest class go first.
    jobs.sort(Comparator.comparingLong((Job job) -> job.seconds * job.parts).reversed());
    return jobs;
  }

  /** Unique among the jobs of a plan. */
  String name() {
    return classes.getFirst().replace("io.tidemark.", "")
        + (classes.size() > 1 ? "+" + (classes.size() - 1) : "")
        + (parts > 1 ? "-" + (part + 1) + "of" + parts : "");
  }
}
