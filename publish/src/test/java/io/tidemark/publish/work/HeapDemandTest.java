package io.tidemark.publish.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapDemandTest {
  private static final long USUAL = 512L << 20;
  private static final long BUSY = 2L << 30;

  private final HeapDemand demand = new HeapDemand();

  @Test
  void aLogThatWasLargeAtTheStartOrGrowsSlowlyIsNoFlood() {
    for (long megabytes : new long[] {9000, 9001, 9002, 100}) {
      demand.onSecond(megabytes << 20);
      assertThat(demand.bytes()).isEqualTo(USUAL);
    }
  }

  @Test
  void aFloodRaisesItUntilHalfAMinuteHasBeenCalm() {
    demand.onSecond(0);
    for (int second = 0; second < 30; second++) {
      demand.onSecond(3 << 20);
      assertThat(demand.bytes()).isEqualTo(BUSY);
    }
    demand.onSecond(3 << 20);
    assertThat(demand.bytes()).isEqualTo(USUAL);
  }

  @Test
  void itStaysRaisedUntilTheLastJobEnds() {
    demand.addJobs(2);
    demand.addJobs(-1);
    assertThat(demand.bytes()).isEqualTo(BUSY);
    demand.addJobs(-1);
    assertThat(demand.bytes()).isEqualTo(USUAL);
  }
}
