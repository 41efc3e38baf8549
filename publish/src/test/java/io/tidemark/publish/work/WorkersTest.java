package io.tidemark.publish.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.publish.Partitions;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkersTest {
  @ParameterizedTest
  @ValueSource(longs = {100_000_000, 1_000_000_000})
  void theRowsInMemoryDoNotGrowWithTheTable(long rows) {
    var held = new AtomicLong();
    var most = new AtomicLong();
    long each = rows / Partitions.COUNT;
    try (var workers = new Workers(12)) {
      workers.<Long>eachPartition(
          new Job(),
          "counting",
          Partitions.COUNT,
          new Weight(0, rows),
          _ -> {
            most.accumulateAndGet(held.getAndAdd(each), Math::max);
            return () -> -each;
          },
          held::addAndGet);
    }
    assertThat(most).hasValueLessThanOrEqualTo(3_000_000);
  }

  @Test
  void theJobsOfSeveralTablesShareOneAllowance() {
    var held = new AtomicLong();
    var most = new AtomicLong();
    long each = 200_000;
    var table = new Weight(0, each * Partitions.COUNT);
    try (var first = new Workers(12);
        var second = new Workers(12)) {
      Runnable job =
          () ->
              second.<Long>eachPartition(
                  new Job(),
                  "counting",
                  Partitions.COUNT,
                  table,
                  _ -> {
                    most.accumulateAndGet(held.getAndAdd(each), Math::max);
                    return () -> -each;
                  },
                  held::addAndGet);
      job.run();
      long alone = most.getAndSet(0);
      first.eachPartition(new Job(), "waiting", 1, table, _ -> () -> 0, _ -> job.run());
      assertThat(most).hasValueLessThan(alone);
    }
  }
}
