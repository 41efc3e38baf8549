package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.io.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HeapShortageTest {
  private long now;
  private final HeapShortage shortage =
      new HeapShortage(
          new Clock() {
            @Override
            public long nanos() {
              return now;
            }

            @Override
            public long wallMillis() {
              return 0;
            }
          });

  @Test
  void itLastsOnlyAfterAMinute() {
    for (int second = 0; second < 60; second += 10) {
      assertThat(lasts(2, second)).isFalse();
    }
    assertThat(lasts(2, 60)).isTrue();
  }

  @Test
  void slowTriesMustBeThree() {
    assertThat(lasts(2, 0)).isFalse();
    assertThat(lasts(2, 300)).isFalse();
    assertThat(lasts(2, 600)).isTrue();
  }

  @Test
  void anotherVersionOrAnAnswerStartsTheCountAgain() {
    assertThat(lasts(2, 0)).isFalse();
    assertThat(lasts(2, 100)).isFalse();
    assertThat(lasts(3, 200)).isFalse();
    assertThat(lasts(3, 300)).isFalse();
    shortage.end();
    assertThat(lasts(3, 400)).isFalse();
  }

  private boolean lasts(long version, int second) {
    now = Duration.ofSeconds(second).toNanos();
    return shortage.lastsAfterFailing(version);
  }
}
