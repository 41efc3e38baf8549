package io.tidemark.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.Seed;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code -Draft.seeds=100000} is the gate. {@code -Dseed=N -Draft.seeds=1} replays a failure. */
class StormTest {
  private static Map<String, Long> run(long first, long seeds) {
    var counts = new ConcurrentSkipListMap<String, Long>();
    var storm = new Storm();
    try (var pool = new ForkJoinPool(Math.min(8, Runtime.getRuntime().availableProcessors()))) {
      pool.submit(() ->
              LongStream.range(first, first + seeds)
                  .parallel()
                  .mapToObj(storm)
                  .forEach(
                      run -> run.forEach((what, times) -> counts.merge(what, times, Long::sum))))
          .join();
    }
    return counts;
  }

  @Test
  void theInvariantsHoldAndProgressFollowsHealing() {
    long seeds = Long.getLong("raft.seeds", Boolean.getBoolean("soak") ? 100_000 : 100);
    Map<String, Long> counts = run(Seed.fresh(), seeds);
    counts.forEach((what, times) -> System.out.printf("%,15d %s%n", times, what));
    assertThat(counts.get("committed entries")).isGreaterThan(seeds);
    if (seeds >= 10_000) {
      assertReachesAll(counts);
    }
  }

  @Test
  void theSeedsReachEveryRareBranch() {
    assertReachesAll(run(0, 400));
  }

  private static void assertReachesAll(Map<String, Long> counts) {
    assertThat(counts.keySet())
        .containsAll(Arrays.stream(Event.values()).map(Event::name).toList())
        .contains(
            "a damaged journal",
            "a crash inside a write",
            "no room for a spare",
            "a disk forgot",
            "a disk of an abandoned history",
            "a removed member stopped",
            "a change among 1 voters",
            "a change among 2 voters",
            "a change among 4 voters",
            "a change among 6 voters");
  }

  @Test
  void aSeedRunsTheSameEachTime() {
    assertThat(run(7, 10)).isEqualTo(run(7, 10));
  }
}
