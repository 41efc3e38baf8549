package io.tidemark.rig.sim;

import io.tidemark.core.Failures;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rig sim}. */
@Command(
    name = "sim",
    description = "Runs origins, relays and subscribers under seeded faults, in simulated time.")
public final class SimCommand implements Callable<Integer> {
  @Option(names = "--seed", description = "The first seed.")
  private long first = 1;

  @Option(
      names = "--seeds",
      description = "How many seeds to run, on all cores. A single one tells its story.")
  private long seeds = 1;

  @Option(
      names = "--old-copies",
      description = "Also copy the origins' disks, and bring them back singly or all at once.")
  private boolean oldCopies;

  @Option(
      names = "--rollouts",
      description = "Instead, also queue, pause, halt and roll back builds.")
  private boolean rollouts;

  @Option(names = "--members", description = "Instead, also add and remove origins.")
  private boolean members;

  @Option(names = "--tables", description = "Instead, also create and drop tables.")
  private boolean tables;

  @Option(names = "--placed", description = "With --tables: place them on table servers.")
  private boolean placed;

  @Option(names = "--placing", description = "The same, but only once they are in use.")
  private boolean placing;

  @Option(
      names = "--chains",
      description = "With any of those: store versions as chains. Alone, it also publishes often.")
  private boolean chains;

  @Option(
      names = "--slices",
      description = "With any of those: hosts hold slices, and change them.")
  private boolean slices;

  @Option(
      names = "--attached",
      description = "With any of those: hosts are agents with attached readers.")
  private boolean attached;

  @Option(names = "--watch", description = "With any of those: each host has a watcher.")
  private boolean watch;

  @Option(
      names = "--expiry",
      description = "With any of those: let tags expire. Alone, it also publishes often.")
  private boolean expiry;

  @Option(
      names = "--erasure",
      description = "With any of those: erase rows, and search every disk for them.")
  private boolean erasure;

  @Override
  public Integer call() {
    long failed = LongStream.range(first, first + seeds).parallel().filter(this::fails).count();
    System.out.printf("%d passed, %d failed%n", seeds - failed, failed);
    return failed == 0 ? 0 : 1;
  }

  private Run.Mix mix() {
    if (tables) {
      return Run.Mix.TABLES;
    } else if (members) {
      return Run.Mix.MEMBERS;
    }
    Run.Mix usual = chains ? Run.Mix.CHAINS : expiry ? Run.Mix.EXPIRY : Run.Mix.USUAL;
    return rollouts ? Run.Mix.ROLLOUTS : oldCopies ? Run.Mix.OLD_COPIES : usual;
  }

  private boolean fails(long seed) {
    Run.Mix mix = mix();
    try {
      var run = new Run(seed, mix, seeds == 1 ? System.out::println : _ -> {});
      run = placing ? run.placing() : placed ? run.placed() : run;
      run = chains ? run.chained() : run;
      run = expiry ? run.expiring() : run;
      run = erasure ? run.erasing() : run;
      run = attached ? run.attached() : run;
      run = watch ? run.watched() : run;
      (slices ? run.sliced() : run).execute();
      return false;
    } catch (AssertionError | RuntimeException e) {
      System.out.printf(
          "FAILED %s%n  replay: bin/rig sim --seed %d%s%s%n",
          Failures.describe(e),
          seed,
          (slices ? " --slices" : "")
              + (placed ? " --placed" : "")
              + (placing ? " --placing" : "")
              + (attached ? " --attached" : "")
              + (erasure ? " --erasure" : "")
              + (expiry && mix != Run.Mix.EXPIRY ? " --expiry" : "")
              + (chains && mix != Run.Mix.CHAINS ? " --chains" : "")
              + (watch ? " --watch" : ""),
          mix == Run.Mix.USUAL
              ? ""
              : " --" + mix.name().toLowerCase(Locale.ROOT).replace('_', '-'));
      if (seeds == 1) {
        e.printStackTrace(System.out);
      }
      return true;
    }
  }
}
