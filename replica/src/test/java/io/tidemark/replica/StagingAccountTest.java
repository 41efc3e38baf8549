package io.tidemark.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.Simulation;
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

  @Test
  void aFirstLoadWaitsUntilAnotherHasEndedOrHasHadItsTime() {
    for (int load = 0; load < StagingAccount.FIRST_LOADS; load++) {
      assertThat(account.startFirstLoad(load, 0)).isTrue();
    }
    assertThat(account.startFirstLoad(0, seconds(1))).as("it has its turn").isTrue();
    assertThat(account.startFirstLoad("next", seconds(1))).isFalse();

    account.endTurn(0);
    assertThat(account.startFirstLoad("next", seconds(1))).isTrue();
    assertThat(account.startFirstLoad("last", seconds(1))).isFalse();
    assertThat(account.startFirstLoad("last", seconds(3))).isTrue();
  }

  @Test
  void aHostWhoseTurnsAreTakenLoadsOnlyOnceOneIsFree() {
    var sim = new Simulation(1);
    try (var host = new Host(sim, new Versions(sim.host("origin"), sim.random()))) {
      for (int load = 0; load < StagingAccount.FIRST_LOADS; load++) {
        account.startFirstLoad(load, sim.host("origin").env().clock().nanos());
      }
      host.launch(account);
      sim.runFor(Duration.ofSeconds(1));
      assertThat(host.replica.table().loaded()).isFalse();

      account.endTurn(0);
      sim.runUntil(host.replica::ready, Duration.ofMillis(500));
    }
  }

  private static long seconds(int count) {
    return Duration.ofSeconds(count).toNanos();
  }
}
