package io.tidemark.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class StagingAccountTest {
  private final StagingAccount account = new StagingAccount(2);

  @Test
  void aSecondTableWaitsUnlessThereIsRoomForBothOrItIsSmall() {
    assertThat(account.takeTurn("first", 1000, 1100, 0)).isTrue();

    assertThat(account.takeTurn("second", 900, 1100, 0)).isFalse();
    assertThat(account.takeTurn("second", 900, 1900, 0)).isTrue();
    assertThat(account.takeTurn("third", 900, 1900, 0)).isFalse();
    assertThat(account.takeTurn("small", 100, 150, 0)).isTrue();

    account.endTurn("small");
    account.endTurn("second");
    assertThat(account.takeTurn("second", 900, 1100, 0)).isFalse();
    account.endTurn("first");
    assertThat(account.takeTurn("second", 900, 1100, 0)).isTrue();
  }

  @Test
  void theTurnOfATableThatHasFailedEndsByItself() {
    account.takeTurn("first", 1000, 1100, 0);
    account.renewTurn("first", seconds(10));

    assertThat(account.takeTurn("second", 900, 1100, seconds(20))).isFalse();
    assertThat(account.takeTurn("second", 900, 1100, seconds(30))).isTrue();
  }

  private static long seconds(int count) {
    return Duration.ofSeconds(count).toNanos();
  }
}
