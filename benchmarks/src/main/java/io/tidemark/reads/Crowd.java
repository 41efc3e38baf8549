package io.tidemark.reads;

import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.openjdk.jmh.util.ListStatistics;
import org.openjdk.jmh.util.Statistics;

/**
 * Runs a benchmark on more threads than there are processors. JMH's threads wake each other in
 * turn, which then takes seconds an iteration, and it adds up rates that were not simultaneous.
 */
final class Crowd {
  private static final int LOOKUPS_PER_CLOCK_READ = 256;

  /** Long enough for all the threads to start and fall asleep. */
  private static final Duration LEAD = Duration.ofMillis(200);

  private interface Read {
    void run(Lookups lookups) throws Exception;
  }

  private Crowd() {}

  /** Each iteration's lookups a second, from the common start until the last thread stops. */
  static Statistics rates(String benchmark, int threads, int iterations, Duration length)
      throws Exception {
    var rates = new ListStatistics();
    // The first iteration warms up.
    for (int i = 0; i <= iterations; i++) {
      double rate = rate(read(benchmark), threads, length);
      if (i > 0) {
        rates.addValue(rate);
      }
    }
    return rates;
  }

  private static Read read(String benchmark) {
    return switch (benchmark) {
      case "find" -> Lookups::find;
      case "row" -> Lookups::row;
      case "tag" -> Lookups::tag;
      case "findByString" -> Lookups::findByString;
      case "rowByString" -> Lookups::rowByString;
      default -> throw new IllegalArgumentException("no such read: " + benchmark);
    };
  }

  private static double rate(Read read, int threads, Duration length) throws Exception {
    Lookups.resetCounts();
    long start = System.nanoTime() + LEAD.toNanos();
    long end = start + length.toNanos();
    Callable<Long> reader = () -> readBetween(start, end, read);
    long last = end;
    try (var pool = Executors.newFixedThreadPool(threads)) {
      for (Future<Long> stopped : pool.invokeAll(Collections.nCopies(threads, reader))) {
        last = Math.max(last, stopped.get());
      }
    }
    return Lookups.LOOKUPS.sum() * 1e9 / (last - start);
  }

  private static long readBetween(long start, long end, Read read) throws Exception {
    var lookups = new Lookups();
    lookups.connect();
    Thread.sleep(Duration.ofNanos(start - System.nanoTime()));
    lookups.startCounting();
    long now = System.nanoTime();
    for (; now < end; now = System.nanoTime()) {
      for (int i = 0; i < LOOKUPS_PER_CLOCK_READ; i++) {
        read.run(lookups);
      }
    }
    lookups.stopCounting();
    return now;
  }
}
