package io.tidemark.rig.roles;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Visible;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class VisibleLogTest {
  private final List<Event> trace = new ArrayList<>();

  @Test
  void unthinnedItRecordsEachAdvanceOnce() {
    var log = new VisibleLog(trace::add, 1, 1000);
    log.add(10, 5);
    log.add(20, 5);
    log.add(30, 9);
    assertThat(trace).containsExactly(new Visible(10, 5), new Visible(30, 9));
  }

  @Test
  void thinnedItKeepsTheLongestWaitOfEachStride() {
    var log = new VisibleLog(trace::add, 100, 1000);
    // Change n is due at n ms. All wait 2 ms, but for a stall from 150 until 260 ms.
    for (long position = 1; position <= 400; position++) {
      if (position < 150 || position >= 258) {
        log.add(position * 1000 + 2000, position);
      }
    }
    assertThat(trace)
        .containsExactly(
            new Visible(1000 + 2000, 100),
            new Visible(101_000 + 110_000, 200),
            new Visible(201_000 + 59_000, 300),
            new Visible(301_000 + 2000, 400));
  }

  @Test
  void atAnUnsteadyRateNoChangeIsDatedOverATenthOfASecondLate() {
    var log = new VisibleLog(trace::add, 100, HeldTable.UNSTEADY);
    log.add(0, 1);
    log.add(100_000, 2);
    log.add(100_001, 3);
    log.add(5_000_000, 3);
    log.add(20_000_000, 4);
    log.flush();
    assertThat(trace)
        .containsExactly(
            new Visible(100_000, 2), new Visible(100_001, 3), new Visible(20_000_000, 4));
  }
}
