package io.tidemark.replica;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Epoch;
import io.tidemark.core.EpochHistory;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReportedHistoryTest {
  @Test
  void aHostThatAwaitsAdoptionReportsAllItsEpochsAtOnceAndThenNowAndThen() {
    var whole =
        EpochHistory.ofChange(
            IntStream.range(1, 40).mapToObj(i -> new Epoch(i, i, i)).toList(), 99);
    var reported = new ReportedHistory();
    assertThat(
            IntStream.range(0, 25)
                .filter(second ->
                    reported.of(whole, second >= 5, SECONDS.toNanos(second)).equals(whole)))
        .containsExactly(5, 6, 20, 21);
  }
}
